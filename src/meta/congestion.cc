#include "meta/congestion.h"

#include <utility>

#include "base/log.h"

namespace kvtarn::meta {
namespace {

constexpr int kPeriodsInASpan = 2;
constexpr int kSpansInARow = 3;
// Fewer late nodes than this are no load to speak of, whatever they do.
constexpr size_t kLeastLate = 8;
constexpr size_t kHeardForEachLate = 50;
// The callers' restraint ends the lateness, and not its cause.
constexpr int kPeriodsThatItLasts = 40;

}  // namespace

void Congestion::NoteHeartbeat(Instant now, uint64_t incarnation) {
  if (now >= span_ends_at_) EndSpan(now);
  Instant& heard_at = heard_at_.try_emplace(incarnation, now).first->second;
  ++heard_;
  // One that is sent again only once is not so late.
  late_ += now - std::exchange(heard_at, now) > period_ * 7 / 5;
}

void Congestion::EndSpan(Instant now) {
  const bool bad = late_ >= std::max(kLeastLate, heard_ / kHeardForEachLate);
  bad_spans_ = bad ? std::min(bad_spans_ + 1, kSpansInARow) : 0;
  if (bad_spans_ == kSpansInARow) {
    if (!Holds(now))
      KVTARN_LOG(kWarn, "many heartbeats are late; check the network into this server", {"late", late_},
                 {"of", heard_});
    until_ = now + kPeriodsThatItLasts * period_;
  }
  heard_ = late_ = 0;
  span_ends_at_ = now + kPeriodsInASpan * period_;
  absl::erase_if(heard_at_,
                 [&](const auto& entry) { return now - entry.second > kPeriodsThatItLasts * period_; });
}

}  // namespace kvtarn::meta
