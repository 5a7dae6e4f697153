#include "peer/failed_fetch.h"

#include "base/probe.h"
#include "peer/limits.h"

namespace kvtarn {
namespace {

// To begin a copy again costs more than was spent, since that may fail too.
constexpr int kTimesWhatWasSpent = 3;
// Meanwhile a stuck source holds one of the node's few places for repairs.
constexpr int kMostExtraStalls = 3;
// A node relays only now and then, so it needs to remember some restores back.
constexpr Duration kLullFadesIn = 30s;

}  // namespace

Ending EndingOf(const PartResult& result, std::optional<Ending> cancelled_as) {
  switch (result.status) {
    case wire::OK:
      return Ending::kDelivered;
    case wire::CANCELLED:  // Otherwise the node has said what no node may say.
      return cancelled_as.value_or(Ending::kBroke);
    case wire::BUSY:
    case wire::FORBIDDEN:
      return Ending::kRefused;
    case wire::BEHIND:
      return result.by_own_link ? Ending::kNoNews : Ending::kTurnedAway;
    case wire::NO_REPLICA:
    case wire::DAMAGED:
      return Ending::kBadCopy;
    default:  // Protobuf's enums are open.
      return Ending::kBroke;
  }
}

void SourceRecord::Note(Instant now, Ending ending, const Timing& timing) {
  switch (ending) {
    case Ending::kDelivered:
      troubled_at_ = late_until_ = failing_until_ = Instant::min();
      stalls_ = 0;
      return;
    case Ending::kStalled:
    case Ending::kBroke:
      stalls_ = std::min(Stalls(now) + (ending == Ending::kStalled ? 1 : 0), kMostExtraStalls);
      failed_at_ = now;
      failing_until_ = now + 2 * timing.node_absent;
      [[fallthrough]];
    case Ending::kLate:
      troubled_at_ = now;
      late_until_ = now + timing.node_heartbeat;
      return;
    case Ending::kNoNews:
    case Ending::kRefused:
    case Ending::kTurnedAway:
    case Ending::kBadCopy:
      return;
  }
}

int SourceRecord::Stalls(Instant now) const { return failed_at_ >= now - kLongestStandstill ? stalls_ : 0; }

// Nothing tells a source that is stuck from one whose packets are being lost, and TCP's pauses have no bound.
// So a copy waits in proportion to what giving up would throw away, which on a sound link is next to nothing.
// A source that has stalled may only take longer than that to dial, so the next copies wait longer for it.
Duration SourceRecord::ExtraPatience(Instant now, Duration spent, const Timing& timing) const {
  if (KVTARN_MUTANT("fixed_time_ends_copy")) return {};
  return std::min(kTimesWhatWasSpent * spent + Stalls(now) * timing.write_stall, kLongestStandstill);
}

void SourceRecords::Note(Instant now, const Address& source, Ending ending) {
  if (ending == Ending::kDelivered) return void(records_.erase(source));
  records_[source].Note(now, ending, timing_);
  absl::erase_if(records_, [&](const auto& each) { return each.second.IsBlank(now); });
}

SourceRecord SourceRecords::Of(const Address& source) const {
  const auto found = records_.find(source);
  return found == records_.end() ? SourceRecord() : found->second;
}

size_t SourceRecords::OthersInDoubt(Instant now, const Address& source) const {
  return std::ranges::count_if(
      records_, [&](const auto& each) { return each.second.InDoubt(now) && each.first != source; });
}

void SourceRecords::NoteLull(Instant now, Duration lull) {
  if (lull <= LongestLull(now)) return;
  lull_ = std::min(lull, timing_.node_absent);
  lull_at_ = now;
}

Duration SourceRecords::LongestLull(Instant now) const {
  const double left = 1 - ToSeconds(now - lull_at_) / ToSeconds(kLullFadesIn);
  return std::chrono::duration_cast<Duration>(lull_ * std::clamp(left, 0.0, 1.0));
}

}  // namespace kvtarn
