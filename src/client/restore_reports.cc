#include "client/restore_reports.h"

#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "wire/histogram.h"

namespace kvtarn::client {
namespace {

constexpr Duration kLeastPause = 1s;
constexpr Duration kLongestDelay = 5s;
static_assert(kLeastPause <= kLongestDelay);

}  // namespace

void RestoreReports::NoteWait(Instant now, Duration wait) {
  Observe(*unreported_.mutable_waits(), wait);
  due_at_ = std::min(due_at_, now + kLongestDelay);
}

void RestoreReports::NoteBytes(Instant now, uint64_t total_bytes) {
  KVTARN_INVARIANT(total_bytes >= noted_bytes_);
  if (total_bytes == noted_bytes_) return;
  unreported_.set_bytes(unreported_.bytes() + total_bytes - std::exchange(noted_bytes_, total_bytes));
  due_at_ = std::min(due_at_, now + kLongestDelay);
}

void RestoreReports::Hurry(Instant now) {
  if (due_at_ != kNever) due_at_ = not_before_ = now;
}

void RestoreReports::OfferTo(Instant now, wire::Message& batch) {
  if (due_at_ == kNever || now < not_before_) return;
  *batch.mutable_restore_report()->mutable_restores() = unreported_;
  if (!KVTARN_MUTANT("restores_reported_twice")) unreported_.Clear();
  due_at_ = kNever;
  not_before_ = now + kLeastPause;
}

}  // namespace kvtarn::client
