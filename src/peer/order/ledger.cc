#include "peer/order/ledger.h"

#include "peer/order/gauge.h"

namespace kvtarn::order {
namespace {

constexpr Duration kRateLasts = 10s;
// No sum of such counts overflows.
constexpr uint64_t kMostBytes = uint64_t{1} << 40;

}  // namespace

void Neighbours::Refresh(Instant now, Duration interval) {
  if (ledger_ == nullptr || now < read_at_ + interval) return;
  read_at_ = now;
  ledger_->Read(direction_, entries_);
  if (seen_.size() < entries_.size()) seen_.resize(entries_.size());
  sum_ = {};
  restoring_until_ = now;
  for (size_t i = 0; i < entries_.size(); ++i) {
    const auto& [written_at, use] = entries_[i];
    // An entry is judged when it appears. Otherwise one write could leave many that come true in turn.
    if (entries_[i] != seen_[i].entry) seen_[i] = {entries_[i], written_at < now + kEntryLasts};
    if (!seen_[i].believed || written_at < now - kRateLasts) continue;
    sum_.bytes_per_s = std::clamp(use.bytes_per_s, sum_.bytes_per_s, kMostBytes);
    if (written_at < now - kEntryLasts) continue;
    sum_.backlog_bytes += std::min(use.backlog_bytes, kMostBytes);
    if (use.bytes_per_s > 0) {
      const Duration left = TimeToCarry(use.backlog_bytes, static_cast<double>(use.bytes_per_s));
      restoring_until_ = std::max(restoring_until_, written_at + left / 2);
    }
    for (size_t priority = 0; priority < use.first_due.size(); ++priority) {
      sum_.counted_bytes[priority] += std::min(use.counted_bytes[priority], kMostBytes);
      sum_.first_due[priority] = std::min(sum_.first_due[priority], use.first_due[priority]);
    }
  }
}

// Each write wakes a thread, so a process tells only what another could act on.
bool Neighbours::IsNews(const LinkUse& use, uint64_t step_bytes) const {
  const LinkUse& told = told_.use;
  const auto changed = [&](size_t priority) {
    const auto [least, most] = std::minmax(use.counted_bytes[priority], told.counted_bytes[priority]);
    return most - least >= step_bytes || use.first_due[priority] != told.first_due[priority] ||
           use.idle(priority) != told.idle(priority);
  };
  // A neighbour that begins must find out that the link is in use, and must not wait for a past restore.
  if ((told.idle() && !use.idle()) || use.idle(0) != told.idle(0)) return true;
  return (changed(0) && !sum_.idle()) || (changed(1) && !sum_.idle(1));
}

Instant Neighbours::Tell(Instant now, const LinkUse& use, uint64_t step_bytes) {
  if (ledger_ == nullptr) return kNever;
  const auto renew_at = [&] { return told_.use.idle() ? kNever : told_.written_at + kEntryLasts / 2; };
  if (IsNews(use, step_bytes) || now >= renew_at()) {
    told_ = {now, use};
    ledger_->Write(direction_, told_);
  }
  return renew_at();
}

}  // namespace kvtarn::order
