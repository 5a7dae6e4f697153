#include "meta/control/membership.h"

#include <absl/strings/str_cat.h>

#include "base/log.h"
#include "base/probe.h"
#include "meta/control/recovery.h"

namespace kvtarn::meta {

void Membership::Follow(const PoolRecord& previous, const PoolRecord& record) {
  if (!std::ranges::equal(previous.servers, record.servers, {}, &ServerRecord::id, &ServerRecord::id)) {
    changed_at_ = peers_.awake();
  }
  absl::erase_if(challenged_, [&](const auto& entry) { return record.Server(entry.first) == nullptr; });
  absl::erase_if(known_since_, [&](const auto& entry) { return record.Server(entry.first) == nullptr; });
  for (const ServerRecord& server : record.servers) {
    known_since_.try_emplace(server.id, peers_.awake());
    if (server.challenged_in == 0) continue;
    Challenged& seen = challenged_[server.id];
    if (seen.in_version != server.challenged_in) seen = {server.challenged_in, peers_.awake()};
  }

  if (record.Server(peers_.self()) != nullptr) {
    enrolled_ = true;
  } else if (enrolled_ && FollowsRecovery(record, previous)) {
    dismissal_ = absl::FailedPreconditionError(
        "the pool has been recovered while this server was running; start it again");
  } else if (enrolled_ && std::ranges::count(record.servers, config_.name, &ServerRecord::name) > 0) {
    dismissal_ = absl::FailedPreconditionError(
        absl::StrCat("another metadata server has taken the name ", config_.name));
  } else if (enrolled_) {
    KVTARN_LOG(kInfo, "this server has been retired from the pool");
    dismissal_ = absl::OkStatus();
  }
}

void Membership::EtcdFailed() {
  for (auto& [id, seen] : challenged_) seen.since = peers_.awake();
}

bool Membership::Listening(const PoolRecord& record, bool hears_its_nodes) const {
  if (HasListened() || record.servers.size() == 1 || KVTARN_MUTANT("doubted_copy_serves_at_once"))
    return false;
  if (!hears_its_nodes && !KVTARN_MUTANT("deaf_servers_vouch")) return true;
  return std::ranges::none_of(known_since_, [&](const auto& entry) {
    return entry.first != peers_.self() && peers_.awake() - entry.second >= config_.timing.node_absent &&
           peers_.Has(entry.first, record, Eras::BaseOf(record.version));
  });
}

void Membership::Plan(PoolRecord& next) {
  if (!enrolled_) return Enrol(next);
  next.Server(peers_.self())->challenged_in = 0;
  // A server that follows this record has found no lost version in its own memory.
  next.unfenced.erase(peers_.self());
  std::erase_if(next.servers, [&](const ServerRecord& server) {
    return server.retiring && !next.unfenced.contains(server.id) &&
           std::ranges::none_of(next.shards, [&](const auto& shard) { return shard.Has(server.id); });
  });
  if (ServerRecord* self = next.Server(peers_.self())) self->sole = next.servers.size() == 1;
}

// It proposes to give up the mark only from a record that lists another server, and a swap from an earlier
// record can no longer land.
bool Membership::Sole(const PoolRecord& record) const {
  return record.servers.size() == 1 && record.servers[0].id == peers_.self() && record.servers[0].sole;
}

bool Membership::Holds(const Address& address) const {
  return address == config_.address || std::ranges::count(held_addresses_, address) > 0;
}

void Membership::Enrol(PoolRecord& next) {
  if (next.id == PoolId{}) {
    next.id = random_.NewId<PoolId>();
    next.default_replicas = config_.replicas;
    next.shape = config_.shape;
    next.shards.resize(config_.shards);
  }
  // If a server shares only the name, that may be a mistake.
  for (const ServerRecord& server : next.servers) {
    if (server.name != config_.name || Holds(server.address)) continue;
    if (server.challenged_in == 0 && challenged_.contains(server.id)) {
      dismissal_ = absl::InvalidArgumentError(absl::StrCat("the metadata server at ", server.address,
                                                           " is already called ", config_.name,
                                                           "; give this one another --name"));
      return;
    }
    if (!Challenge(server.id, next)) return;
  }
  // Dropping a predecessor fences its shards (R10), so it must really have stopped. It has if this process
  // holds its address. A silent namesake may only be cut off, so it gives up its name and stays, to retire.
  std::erase_if(next.servers, [&](const ServerRecord& server) {
    return Holds(server.address) || (server.name == config_.name && KVTARN_MUTANT("name_fences"));
  });
  for (ServerRecord& server : next.servers) {
    if (server.name != config_.name) continue;
    absl::StrAppend(&server.name, "@", server.address);
    server.retiring = true;
  }
  next.servers.push_back({config_.name, config_.address, peers_.self()});
  std::ranges::sort(next.servers, {}, &ServerRecord::name);
}

bool Membership::Challenge(Incarnation id, PoolRecord& next) {
  ServerRecord& server = *next.Server(id);
  const auto seen = challenged_.find(id);
  const bool long_ago =
      seen != challenged_.end() && peers_.awake() - seen->second.since >= 10 * config_.timing.copy_silence;
  if (server.challenged_in != 0) return long_ago && seen->second.in_version == server.challenged_in;
  // One that keeps answering is asked again only now and then.
  if (seen == challenged_.end() || long_ago) {
    KVTARN_REACHED("server_challenged");
    server.challenged_in = next.version + 1;
  }
  return false;
}

}  // namespace kvtarn::meta
