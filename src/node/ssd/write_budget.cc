#include "node/ssd/write_budget.h"

#include <algorithm>
#include <cmath>

namespace kvtarn::node {
namespace {

constexpr double kBucketsPerDrive = 16;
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
      bucket_bytes_(std::max(static_cast<double>(capacity_bytes) / kBucketsPerDrive, 1.0)),
      bytes_per_s_(policy.drive_writes_per_day * static_cast<double>(capacity_bytes) / ToSeconds(24h)),
      balance_at_(now) {}

bool WriteBudget::Admits(uint32_t depth, bool was_read, Instant now, uint64_t tenant) const {
  if (!CanFollow(now, tenant)) return false;
  const double level = std::max(Level(now), OwnLevel(now, tenant));
  return level > 0 && (admission_ == Admission::kFirstCome || IsLikely(depth, was_read, level));
}

bool WriteBudget::CanFollow(Instant now, uint64_t tenant) const {
  return Level(now) > (tenant == 0 || OwnLevel(now, tenant) > 0 ? -1 : -0.5);
}

double WriteBudget::OwnLevel(Instant now, uint64_t tenant) const {
  const auto own = std::ranges::find(spenders_, tenant, &Spender::tenant);
  if (own == spenders_.end()) return 1;
  // Each has since been credited with an equal part of the rise, or more.
  return std::min(1.0, 1 - own->owed * static_cast<double>(spenders_.size()) + Level(now) - balance_.level);
}

bool WriteBudget::IsAmple(Instant now) const { return Level(now) >= kUnreadCeiling; }

void WriteBudget::Settle(Instant now) {
  double credit = Level(now) - balance_.level;
  balance_ = At(now);
  balance_at_ = now;
  std::ranges::stable_sort(spenders_, {}, &Spender::owed);
  for (size_t i = 0; i < spenders_.size(); ++i) {
    const double part = std::min(spenders_[i].owed, credit / static_cast<double>(spenders_.size() - i));
    spenders_[i].owed -= part;
    credit -= part;
  }
  std::erase_if(spenders_, [&](const Spender& each) { return each.owed <= 0 || balance_.level >= 1; });
}

void WriteBudget::Spend(uint64_t bytes, Instant now, uint64_t tenant) {
  Settle(now);
  const double buckets = static_cast<double>(bytes) / bucket_bytes_;
  balance_.level -= buckets;
  auto own = std::ranges::find(spenders_, tenant, &Spender::tenant);
  if (own == spenders_.end()) own = spenders_.insert(own, {tenant, 0});
  own->owed += buckets;
}

void WriteBudget::Borrow(uint64_t bytes, Instant now) {
  Settle(now);
  balance_.loan += static_cast<double>(bytes) / bucket_bytes_;
}

WriteBudget::Balance WriteBudget::At(Instant now) const {
  if (bytes_per_s_ <= 0) return {};
  const double earned = ToSeconds(now - balance_at_) * bytes_per_s_ / bucket_bytes_;
  const double repaid = std::min(balance_.loan, std::max(earned / 2, balance_.level + earned - 1));
  return {.level = std::min(1.0, balance_.level + earned - repaid), .loan = balance_.loan - repaid};
}

}  // namespace kvtarn::node
