#include "meta/control/recovery.h"

#include <thread>

#include "net/clock.h"

namespace kvtarn::meta {
namespace {

// A swap every second for half a year.
constexpr uint64_t kLeap = 1 << 24;

constexpr size_t kRecoveriesKept = 16;

// A running server reads the record about once a second.
constexpr Duration kSignOfLife = 3s;

uint64_t Beyond(uint64_t number, uint64_t floor) { return floor > number ? floor : number + kLeap; }

// Asks every server for a sign of life, as its peers would (membership.h).
PoolRecord Challenged(PoolRecord record) {
  ++record.version;
  for (ServerRecord& server : record.servers) server.challenged_in = record.version;
  return record;
}

}  // namespace

// 128 a second outruns any shard's epochs, and stays below 2^40 until the year 2242. A clock that has not
// been set counts for nothing.
uint64_t RecoveryFloor() {
  const double seconds = ToSeconds(std::chrono::system_clock::now().time_since_epoch());
  return seconds < 1.7e9 ? 0 : std::min(static_cast<uint64_t>(seconds * kTicksPerSecond), uint64_t{1} << 39);
}

PoolRecord Recovered(PoolRecord record, uint64_t floor) {
  record.version = Beyond(std::max(record.version, record.version_seen_by_nodes), floor);
  record.leaps.clear();
  record.servers.clear();
  // The lost history may have cancelled a drain.
  absl::erase_if(record.orders, [](const auto& each) { return each.second.kind == NodeOrder::Kind::kDrain; });
  for (ShardRecord& shard : record.shards) shard = {.epoch = Epoch{Beyond(Raw(shard.epoch), floor)}};
  if (record.shards.empty()) return record;
  if (record.recoveries.size() >= kRecoveriesKept) record.recoveries.erase(record.recoveries.begin());
  record.recoveries.push_back(
      {record.version, std::ranges::min(record.shards, {}, &ShardRecord::epoch).epoch});
  return record;
}

bool FollowsRecovery(const PoolRecord& record, const PoolRecord& previous) {
  const auto emptied = [](const ShardRecord& now, const ShardRecord& before) {
    return now.leader == Incarnation{} || now.emptied_in > before.epoch;
  };
  return record.version >= previous.version + kTicksPerSecond &&
         std::ranges::equal(record.shards, previous.shards, emptied);
}

absl::StatusOr<bool> RecoverPool(const EtcdAccess& etcd, Servers servers) {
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
    if (current->empty()) return false;
    if (*current == recovered) return true;  // The swap that seemed to fail has landed.
    const auto record = ParseRecord(*current);
    if (!record) return absl::DataLossError("the key kvtarn/pool in etcd does not hold a pool's record");
    if (servers == Servers::kMayBeRunning && !record->servers.empty()) {
      if (unanswered_by == kNever) {
        challenge = Serialize(Challenged(*record));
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
    recovered = Serialize(Recovered(*record, RecoveryFloor()));
    const auto result = gateway.Swap(*current, recovered, 2s);
    if (result.ok() && *result == recovered) return true;
    if (!result.ok()) failure = result.status();
  }
  return failure;
}

}  // namespace kvtarn::meta
