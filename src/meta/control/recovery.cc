#include "meta/control/recovery.h"

#include <thread>

#include "net/clock.h"

namespace kvtarn::meta {
namespace {

// A swap every second for half a year.
constexpr uint64_t kLeap = 1 << 24;

}  // namespace

PoolRecord Recovered(PoolRecord record, uint64_t floor) {
  record.version = std::max(record.version + kLeap, floor);
  record.servers.clear();
  for (ShardRecord& shard : record.shards)
    shard = {.epoch = Epoch{std::max(Raw(shard.epoch) + kLeap, floor)}};
  return record;
}

absl::StatusOr<bool> RecoverPool(const EtcdAccess& etcd) {
  // 128 a second outruns any pool's epochs, and stays below 2^40 until the year 2242. A wrong clock leaves
  // the leap.
  const auto since_1970 = std::chrono::system_clock::now().time_since_epoch();
  const uint64_t floor =
      std::min(static_cast<uint64_t>(std::max(ToSeconds(since_1970), 0.0) * 128), uint64_t{1} << 39);

  Gateway gateway(etcd);
  absl::Status failure =
      absl::UnavailableError("the pool's record keeps changing: stop every metadata server");
  for (const Instant deadline = Now() + 15s; Now() < deadline; std::this_thread::sleep_for(100ms)) {
    const auto current = gateway.Read(2s);
    if (!current.ok()) {
      failure = current.status();
      continue;
    }
    if (current->empty()) return false;
    const auto record = ParseRecord(*current);
    if (!record) return absl::DataLossError("the key kvtarn/pool in etcd does not hold a pool's record");
    const std::string desired = Serialize(Recovered(*record, floor));
    const auto result = gateway.Swap(*current, desired, 2s);
    if (result.ok() && *result == desired) return true;
    if (!result.ok()) failure = result.status();
  }
  return failure;
}

}  // namespace kvtarn::meta
