#include "bench/sizing/estimate.h"

#include "base/parity.h"
#include "bench/replay/plan.h"
#include "bench/sizing/tiers.h"
#include "bench/stats.h"
#include "bench/tape.h"
#include "node/ssd/promoter.h"
#include "pack/format.h"

namespace kvtarn::bench {
namespace {

// What one metadata server carries, with plain keys (journal/results/metadata.md).
constexpr double kReadsPerServer = 20'000;
constexpr double kPutsPerServer = 2'500;
constexpr uint32_t kFewestServers = 3;
constexpr double kFill = 0.99;

// Of a chunk as it is read.
uint32_t ObjectBytes(const PoolSize& pool, const Request& request) {
  return static_cast<uint32_t>(std::ceil(request.chunk_bytes * (pool.packed ? pack::kPackedShare : 1)));
}

uint32_t StoredBytes(const PoolSize& pool, uint32_t chunk_bytes) {
  const uint32_t pieces =
      pool.replicas > 0 ? 1
                        : DataPiecesFor(chunk_bytes / kLeastPieceBytes, pool.nodes, pool.nodes, pool.shape);
  return PieceBytes(chunk_bytes, pieces) * (pool.replicas > 0 ? pool.replicas : pieces + pool.shape.parities);
}

uint64_t UsableMemory(const PoolSize& pool) {
  if (pool.ssd_bytes > 0) return pool.memory_bytes - node::DemotionHeadroom(pool.memory_bytes);
  return static_cast<uint64_t>(kFill * static_cast<double>(pool.memory_bytes));
}

// The same id at another size is another model's chunk.
std::vector<uint64_t> IdsOf(const Request& request) {
  std::vector<uint64_t> ids = request.ids;
  for (uint64_t& id : ids) id = Mix(Mix(id) + request.chunk_bytes);
  return ids;
}

class Playback {
 public:
  Playback(const PoolSize& pool, Duration length)
      : pool_(pool),
        length_s_(ToSeconds(length)),
        tiers_(UsableMemory(pool) * pool.nodes, pool.ssd_bytes * pool.nodes, pool.drive_writes_per_day) {}

  size_t Restore(const Request& request) {
    const size_t count = tiers_.Restore(Instant{} + request.arrival, IdsOf(request));
    const double chunks = static_cast<double>(count) * WeightOf(request);
    totals_.reads_per_s += chunks;
    totals_.network_bytes_per_s += chunks * ObjectBytes(pool_, request);
    restored_bytes_per_s_ += chunks * request.chunk_bytes;
    offered_bytes_per_s_ += static_cast<double>(request.size_bytes()) * WeightOf(request);
    return count;
  }

  void Publish(const Request& request, size_t first) {
    const uint32_t stored_bytes = StoredBytes(pool_, ObjectBytes(pool_, request));
    const size_t added =
        tiers_.Publish(Instant{} + request.arrival + kPublishDelay, IdsOf(request), first, stored_bytes);
    const double chunks = static_cast<double>(added) * WeightOf(request);
    totals_.puts_per_s += chunks;
    totals_.network_bytes_per_s += chunks * stored_bytes;
    const uint64_t before = std::exchange(written_bytes_, tiers_.bytes_written_to_ssd());
    totals_.ssd_bytes_per_s += static_cast<double>(written_bytes_ - before) * WeightOf(request);
  }

  Estimate Totals() const {
    Estimate totals = totals_;
    totals.hit_rate = Ratio(restored_bytes_per_s_, offered_bytes_per_s_);
    const double servers = std::max(totals.reads_per_s / kReadsPerServer, totals.puts_per_s / kPutsPerServer);
    totals.metadata_servers =
        static_cast<uint32_t>(std::clamp<double>(std::ceil(servers), kFewestServers, UINT32_MAX));
    return totals;
  }

 private:
  // What turns a count into a rate. It is zero during the warm-up.
  double WeightOf(const Request& request) const {
    return ToSeconds(request.arrival) < length_s_ * kWarmUpShare ? 0 : 1 / (length_s_ * (1 - kWarmUpShare));
  }

  const PoolSize pool_;
  const double length_s_;
  Tiers tiers_;
  Estimate totals_;
  double restored_bytes_per_s_ = 0;
  double offered_bytes_per_s_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace

Estimate EstimatePool(const Trace& trace, const PoolSize& pool) {
  Playback playback(pool, trace.back().arrival);
  PlayInOrder(trace, std::bind_front(&Playback::Restore, &playback),
              std::bind_front(&Playback::Publish, &playback));
  return playback.Totals();
}

}  // namespace kvtarn::bench
