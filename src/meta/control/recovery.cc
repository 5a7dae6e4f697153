#include "meta/control/recovery.h"

#include <thread>

#include "base/random.h"
#include "meta/control/give_back.h"
#include "meta/control/record.pb.h"
#include "net/clock.h"

namespace kvtarn::meta {
namespace {

// A running server reads the record about once a second.
constexpr Duration kSignOfLife = 3s;

// Asks every server for a sign of life, as its peers would (membership.h). A record of format 1 stays so,
// since the servers that wrote it would exit on any other, and so give no sign.
std::string Challenged(const PoolRecord& restored, const std::string& bytes) {
  if (stored::Pool pool; !bytes.empty() && pool.ParseFromString(bytes) && pool.format() == 0) {
    pool.set_version(pool.version() + 1);
    for (stored::Pool::Server& server : *pool.mutable_servers()) server.set_challenged_in(pool.version());
    return pool.SerializeAsString();
  }
  PoolRecord record = restored;
  record.BeginEra(FreshSeed());
  for (ServerRecord& server : record.servers) server.challenged_in = record.version + 1;
  record.Succeed(restored);
  return Serialize(record);
}

}  // namespace

PoolRecord Recovered(const PoolRecord& restored, uint64_t random) {
  PoolRecord record = restored;
  record.BeginEra(random);
  HoldBefore(record.version, record);
  record.servers.clear();
  for (ShardRecord& shard : record.shards) shard = {.epoch = Epoch{record.version + 1}};
  record.Succeed(restored);
  return record;
}

bool FollowsRecovery(const PoolRecord& record, const PoolRecord& previous) {
  const auto emptied = [](const ShardRecord& now, const ShardRecord& before) {
    return now.leader == Incarnation{} || now.emptied_in > before.epoch;
  };
  return record.held_before > previous.version && std::ranges::equal(record.shards, previous.shards, emptied);
}

absl::StatusOr<std::optional<PoolRecord>> RecoverPool(const EtcdAccess& etcd, Servers servers,
                                                      const std::optional<PoolRecord>& notebook) {
  Gateway gateway(etcd);
  absl::Status failure =
      absl::UnavailableError("the pool's record keeps changing: stop every metadata server");
  std::string challenge;  // Any server that is running changes this.
  Instant unanswered_by = kNever;
  std::string recovered;
  for (const Instant deadline = Now() + 15s + kSignOfLife; Now() < deadline;
       std::this_thread::sleep_for(100ms)) {
    const auto current = gateway.Read(2s);
    if (!current.ok()) {
      failure = current.status();
      if (unanswered_by != kNever) unanswered_by = Now() + kSignOfLife;  // They could not have answered.
      continue;
    }
    if (current->empty() && !notebook) return std::nullopt;
    // The swap that seemed to fail has landed.
    if (!recovered.empty() && *current == recovered) return ParseRecord(recovered);
    auto record = current->empty() ? notebook : ParseRecord(*current);
    if (!record) return WhyNotARecord(*current);
    if (notebook && notebook->id != record->id) {
      return absl::FailedPreconditionError(
          "this etcd holds another pool than that SSD, so nothing was recovered. A metadata server makes a "
          "new "
          "pool in an empty etcd; if that has happened, stop them all, and empty etcd again");
    }
    if (servers == Servers::kMayBeRunning && !record->servers.empty()) {
      if (unanswered_by == kNever) {
        challenge = Challenged(*record, *current);
        const auto result = gateway.Swap(*current, challenge, 2s);
        if (!result.ok()) failure = result.status();
        if (result.ok() && *result == challenge) unanswered_by = Now() + kSignOfLife;
        continue;
      }
      if (*current != challenge) {
        return absl::FailedPreconditionError(
            "a metadata server of this pool is running, so nothing was recovered; stop them all first");
      }
      if (Now() < unanswered_by) continue;
    }
    if (current->empty()) record->newest_lost = record->version;
    PoolRecord next = Recovered(*record, FreshSeed());
    // The challenge began the first era after the restore.
    if (!challenge.empty() && !record->eras.by_rank().empty())
      next.known_restores.insert(Eras::BaseOf(record->version));
    recovered = Serialize(next);
    const auto result = gateway.Swap(*current, recovered, 2s);
    if (result.ok() && *result == recovered) return next;
    if (!result.ok()) failure = result.status();
  }
  return failure;
}

}  // namespace kvtarn::meta
