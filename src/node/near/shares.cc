#include "node/near/shares.h"

#include <numeric>

#include "base/fan_out_room.h"

namespace kvtarn::node {
namespace {

// A restore of a copy that has lately left earns one part in so many of its size, times the square of the
// depth.
constexpr uint64_t kGainShare = 4;
constexpr uint64_t kMostDepth = 6;
// A miss in the pool costs so many times as much as a read over the link.
constexpr uint64_t kPriceOfAMiss = 8;
// A near hit saves as much as it costs to read so many times its size from SSD in place of memory.
constexpr uint64_t kSsdReadsForAHit = 2;
// A burst of Puts may be so large a share of the memory before it takes any from copies that are being read.
constexpr uint64_t kSlackShare = 16;
// Near copies earn at most one part in so many of the memory, and one in so many of the drives.
constexpr uint64_t kMemoryShare = 16;
constexpr uint64_t kDrivesShare = 4;

// Raises `shares` toward `wanted` evenly, by so much in all. Returns what is left of that.
uint64_t Level(uint64_t pages, const std::vector<uint64_t>& wanted, std::vector<uint64_t>& shares) {
  std::vector<size_t> order(shares.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return wanted[i] - shares[i]; });
  size_t others = order.size();
  for (const size_t i : order) {
    const uint64_t more = std::min(wanted[i] - shares[i], pages / others--);
    shares[i] += more;
    pages -= more;
  }
  return pages;
}

}  // namespace

uint64_t MostToEarn(Scope::Level level, bool pool_has_quotas, uint64_t memory_bytes) {
  if (level == Scope::Level::kPool) return memory_bytes;
  if (pool_has_quotas) return 0;
  return level == Scope::Level::kWrite ? memory_bytes : FanOutRoom(memory_bytes, /*tenant=*/1);
}

uint64_t MostToEarnInAll(uint64_t depth, uint64_t memory_bytes) {
  return memory_bytes / kMemoryShare + (depth - 1) * memory_bytes / kDrivesShare;
}

void Earnings::SetDepth(uint64_t depth) { depth_ = std::clamp<uint64_t>(depth, 1, kMostDepth); }

uint64_t Earnings::Step(uint64_t bytes) const { return bytes * depth_ * depth_ / kGainShare; }

void Earnings::Hit(Instant now, uint64_t bytes) {
  read_at_ = now;
  credit_ = std::min(credit_ + std::min(bytes, memory_bytes_), worth_ + memory_bytes_ / kSlackShare);
}

void Earnings::Missed(Instant now, const Key& key, uint64_t bytes, uint64_t usable_bytes) {
  if (!left_.Has(key)) return;
  const uint64_t gain = Step(bytes);
  worth_ = std::max(worth_, std::min(worth_ + gain, usable_bytes));
  Hit(now, std::max(bytes, gain));
}

void Earnings::Charge(const NearLoan::Evidence& evidence) {
  worth_ -= std::min(worth_, Step(evidence.returned_bytes * kPriceOfAMiss));
  credit_ -= std::min(credit_, evidence.arrived_bytes + evidence.ssd_read_bytes / kSsdReadsForAHit);
}

std::vector<uint64_t> Divide(NearLoan::Pages given, std::span<const NearLoan::Pages> wanted) {
  std::vector<uint64_t> shares(wanted.size()), earned, all;
  for (const NearLoan::Pages& each : wanted) {
    earned.push_back(std::min(each.earned, each.all));
    all.push_back(each.all);
  }
  const uint64_t first = std::min(given.earned, given.all);
  Level(given.all - first + Level(first, earned, shares), all, shares);
  return shares;
}

}  // namespace kvtarn::node
