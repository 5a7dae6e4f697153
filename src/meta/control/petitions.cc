#include "meta/control/petitions.h"

#include <absl/strings/str_cat.h>

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxHeld = 256;
constexpr Duration kHeldFor = 5s;

bool HasRoomFor(const PoolRecord& record, NamespaceId name_space) {
  return record.namespaces.size() < kMaxClearedNamespaces || record.namespaces.contains(name_space);
}

}  // namespace

void Petitions::Clear(const Address& from, const wire::ClearNamespace& request) {
  const NamespaceId name_space{request.name_space()};
  const bool first = request.horizon() == 0;
  const Generation horizon{KVTARN_MUTANT("clear_acts_twice") && !first ? record_.version : request.horizon()};
  const auto repeated = [&](const Clearing& held) {
    return held.from == from && held.tag == request.tag() && held.first == first;
  };
  if (std::ranges::any_of(clearings_, repeated)) return;
  if (!HasRoomFor(record_, name_space)) {
    KVTARN_LOG(kError, "too many different namespaces have been cleared", {"limit", kMaxClearedNamespaces});
  } else if (clearings_.size() < kMaxHeld) {
    clearings_.push_back({from, request.tag(), name_space, peers_.awake() + kHeldFor, first, horizon});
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
  PlanClears(next);
  for (const Retiring& retiring : retirings_) {
    if (ServerRecord* server = next.Server(retiring.server)) server->retiring = true;
    if (retiring.dead)
      std::erase_if(next.servers, [&](const auto& server) { return server.id == retiring.server; });
  }
}

void Petitions::PlanClears(PoolRecord& next) {
  for (Clearing& clearing : clearings_) {
    // A horizon that is beyond the record waits: either this server is behind, or the client made it up.
    if (clearing.recorded_by != 0 || Raw(clearing.horizon) > next.version) continue;
    if (!HasRoomFor(next, clearing.name_space)) continue;
    NamespaceRecord& name_space = next.namespaces[clearing.name_space];
    if (clearing.first) {
      if (next.clear_nonce == record_.clear_nonce) next.clear_nonce = random_.NewId<uint64_t>();
      clearing.nonce = next.clear_nonce;
      name_space.generation = Generation{next.version + 1};
    } else {
      name_space.cleared_before = std::max(name_space.cleared_before, clearing.horizon);
      // This changes it only if etcd has been recovered, since the first request, from a disk that lacks it.
      name_space.generation = std::max(name_space.generation, clearing.horizon);
    }
  }
}

bool Petitions::AnswerClear(Clearing& clearing) {
  if (clearing.recorded_by == 0) {
    const auto found = record_.namespaces.find(clearing.name_space);
    if (found == record_.namespaces.end()) return false;
    if (clearing.first) {
      if (clearing.nonce == 0 || clearing.nonce != record_.clear_nonce) return false;
      clearing.horizon = found->second.generation;
    } else if (found->second.cleared_before < clearing.horizon) {
      return false;
    }
    clearing.recorded_by = record_.version;
  }
  if (clearing.first) {
    if (!LeadersHave(clearing.recorded_by) && !KVTARN_MUTANT("clear_horizon_given_early")) return false;
    wire::Horizon& answer = *outbox_.To(clearing.from).add_horizons();
    answer.set_tag(clearing.tag);
    answer.set_generation(Raw(clearing.horizon));
  } else {
    if (!LeadersHave(clearing.recorded_by) && !KVTARN_MUTANT("clear_confirmed_early")) return false;
    outbox_.To(clearing.from).add_dones()->set_tag(clearing.tag);
  }
  return true;
}

std::vector<Address> Petitions::Answer() {
  for (auto it = clearings_.begin(); it != clearings_.end();) {
    it = AnswerClear(*it) || peers_.awake() > it->expiry ? clearings_.erase(it) : it + 1;
  }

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
