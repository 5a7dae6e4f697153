#include "peer/order/ledger.h"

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
  for (size_t i = 0; i < entries_.size(); ++i) {
    const auto& [written_at, use] = entries_[i];
    // An entry is judged when it appears. Otherwise one write could leave many that come true in turn.
    if (entries_[i] != seen_[i].entry) seen_[i] = {entries_[i], written_at < now + kEntryLasts};
    if (!seen_[i].believed || written_at < now - kRateLasts) continue;
    sum_.bytes_per_s = std::clamp(use.bytes_per_s, sum_.bytes_per_s, kMostBytes);
    if (written_at < now - kEntryLasts) continue;
    sum_.backlog_bytes += std::min(use.backlog_bytes, kMostBytes);
    for (size_t priority = 0; priority < use.first_due.size(); ++priority) {
      sum_.counted_bytes[priority] += std::min(use.counted_bytes[priority], kMostBytes);
      sum_.first_due[priority] = std::min(sum_.first_due[priority], use.first_due[priority]);
    }
  }
}

Instant Neighbours::Tell(Instant now, const LinkUse& use, uint64_t range_bytes) {
  if (ledger_ == nullptr) return kNever;
  const auto differs = [&](size_t priority) {
    const auto [least, most] = std::minmax(use.counted_bytes[priority], told_.use.counted_bytes[priority]);
    return most - least >= range_bytes || (least == 0 && told_.use.counted_bytes[priority] > 0);
  };
  const auto renew_at = [&] { return told_.use.idle() ? kNever : told_.written_at + kEntryLasts / 2; };
  // An idle neighbour needs to know only whether the link is in use, for when it begins.
  const bool news = sum_.idle() ? told_.use.idle() && (differs(0) || differs(1))
                                : use.first_due != told_.use.first_due || differs(0) || differs(1);
  if (news || (use.idle() && !told_.use.idle()) || now >= renew_at()) {
    told_ = {now, use};
    ledger_->Write(direction_, told_);
  }
  return renew_at();
}

}  // namespace kvtarn::order
