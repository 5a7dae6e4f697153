#include "meta/control/petitions.h"

#include <absl/strings/str_cat.h>

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxHeld = 256;
constexpr Duration kHeldFor = 5s;

bool HasClear(const PoolRecord& record, NamespaceId name_space, uint64_t clear_id) {
  const auto it = record.namespaces.find(name_space);
  return it != record.namespaces.end() && std::ranges::count(it->second.clears, clear_id) > 0;
}

bool HasRoomFor(const PoolRecord& record, NamespaceId name_space) {
  return record.namespaces.size() < kMaxClearedNamespaces || record.namespaces.contains(name_space);
}

}  // namespace

void Petitions::Clear(const Address& from, const wire::ClearNamespace& request) {
  const NamespaceId name_space{request.name_space()};
  const auto repeated = [&](const Clearing& held) { return held.from == from && held.tag == request.tag(); };
  if (std::ranges::any_of(clearings_, repeated)) return;
  if (!HasRoomFor(record_, name_space)) {
    KVTARN_LOG(kError, "too many different namespaces have been cleared", {"limit", kMaxClearedNamespaces});
  } else if (clearings_.size() < kMaxHeld) {
    // An id is never zero, which marks a free place in the record.
    clearings_.push_back({from, request.tag(), name_space, std::max<uint64_t>(request.clear_id(), 1),
                          peers_.awake() + kHeldFor});
    return;
  }
  wire::Deferral& deferral = *outbox_.To(from).add_deferrals();
  deferral.set_tag(request.tag());
  deferral.set_reason(wire::Deferral::OVERLOADED);
}

std::string Petitions::Retire(const Address& from, const wire::Retire& request) {
  const auto server = std::ranges::find(record_.servers, request.server(), &ServerRecord::name);
  if (server == record_.servers.end()) return absl::StrCat("no metadata server is called ", request.server());
  if (request.dead() && peers_.Responsive(server->id)) return absl::StrCat(server->name, " is still running");
  const auto remains = [&](const ServerRecord& other) {
    return other.id != server->id && !other.retiring && peers_.Responsive(other.id);
  };
  if (std::ranges::none_of(record_.servers, remains)) return "no other metadata server could take its shards";
  if (retirings_.size() == kMaxHeld) return "too many requests are waiting for etcd";
  retirings_.push_back({from, server->id, request.dead(), peers_.awake() + kHeldFor});
  return "";
}

void Petitions::Plan(PoolRecord& next) {
  for (const Clearing& clearing : clearings_) {
    if (clearing.recorded_by != 0 || HasClear(next, clearing.name_space, clearing.clear_id)) continue;
    if (!HasRoomFor(next, clearing.name_space)) continue;
    // The generation is drawn here, so that not even a very late repeat can bring an old one back.
    NamespaceRecord& name_space = next.namespaces[clearing.name_space];
    name_space.generation = random_.NewId<Generation>();
    std::shift_right(name_space.clears.begin(), name_space.clears.end(), 1);
    name_space.clears.front() = clearing.clear_id;
  }
  for (const Retiring& retiring : retirings_) {
    if (ServerRecord* server = next.Server(retiring.server)) server->retiring = true;
    if (retiring.dead)
      std::erase_if(next.servers, [&](const auto& server) { return server.id == retiring.server; });
  }
}

std::vector<Address> Petitions::Answer() {
  for (Clearing& clearing : clearings_) {
    if (clearing.recorded_by == 0 && HasClear(record_, clearing.name_space, clearing.clear_id)) {
      clearing.recorded_by = record_.version;
    }
  }
  std::erase_if(clearings_, [&](const Clearing& clearing) {
    const bool done = clearing.recorded_by != 0 &&
                      (LeadersHave(clearing.recorded_by) || KVTARN_MUTANT("clear_confirmed_early"));
    if (done) outbox_.To(clearing.from).add_dones()->set_tag(clearing.tag);
    return done || peers_.awake() > clearing.expiry;
  });

  std::vector<Address> recorded;
  std::erase_if(retirings_, [&](const Retiring& retiring) {
    const ServerRecord* server = record_.Server(retiring.server);
    const bool done = server == nullptr || (server->retiring && !retiring.dead);
    if (done) recorded.push_back(retiring.from);
    return done || peers_.awake() > retiring.expiry;
  });
  return recorded;
}

// Earlier leaders are fenced, and later ones will learn that they lead from a later record.
bool Petitions::LeadersHave(uint64_t version) const {
  return std::ranges::all_of(record_.shards, [&](const ShardRecord& shard) {
    return shard.leader == peers_.self() || peers_.Gone(shard.leader) ||
           peers_.RecordVersion(shard.leader) >= version;
  });
}

}  // namespace kvtarn::meta
