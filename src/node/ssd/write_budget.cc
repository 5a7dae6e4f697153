#include "node/ssd/write_budget.h"

#include <cmath>

namespace kvtarn::node {
namespace {

// Below this level, only what has been read is admitted. Above the next, everything is.
constexpr double kUnreadFloor = 0.3;
constexpr double kUnreadCeiling = 0.9;
// Between the two, the deepest chunk admitted doubles this many times.
constexpr double kDepthDoublings = 8;

}  // namespace

bool IsLikely(uint32_t depth, bool was_read, double level) {
  if (was_read || level >= kUnreadCeiling) return true;
  return std::log2(depth + 1.0) < kDepthDoublings * (level - kUnreadFloor) / (kUnreadCeiling - kUnreadFloor);
}

WriteBudget::WriteBudget(SsdPolicy policy, uint64_t capacity_bytes, Instant now)
    : admission_(policy.admission),
      bucket_bytes_(std::max(static_cast<double>(capacity_bytes) / 16, 1.0)),
      bytes_per_s_(policy.drive_writes_per_day * static_cast<double>(capacity_bytes) / ToSeconds(24h)),
      level_at_(now) {}

bool WriteBudget::Admits(uint32_t depth, bool was_read, Instant now) const {
  const double level = Level(now);
  return level > 0 && (admission_ == Admission::kFirstCome || IsLikely(depth, was_read, level));
}

bool WriteBudget::IsAmple(Instant now) const { return Level(now) >= kUnreadCeiling; }

void WriteBudget::Spend(uint64_t bytes, Instant now) {
  level_ = Level(now) - static_cast<double>(bytes) / bucket_bytes_;
  level_at_ = now;
}

double WriteBudget::Level(Instant now) const {
  if (bytes_per_s_ <= 0) return 1;
  return std::min(1.0, level_ + ToSeconds(now - level_at_) * bytes_per_s_ / bucket_bytes_);
}

}  // namespace kvtarn::node
