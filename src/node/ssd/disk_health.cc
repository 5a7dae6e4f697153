#include "node/ssd/disk_health.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr int kFatalErrors = 8;
// In claim terms, which is how long a Put waits for space. A disk that has lagged once is passed over
// much sooner for a while.
constexpr int kLagTerms = 3;
constexpr int kWaryTerms = 60;
constexpr int kHungTerms = 30;
constexpr int kTermsPerCheckOfRoom = 10;

}  // namespace

DiskHealth::Operation DiskHealth::Begin() {
  return began_.emplace(Operation{++operations_}, awake_).first->first;
}

void DiskHealth::End(Operation operation, Kind kind, const absl::Status& status) {
  if (!began_.empty() && began_.begin()->first == operation) oldest_since_ = awake_;
  began_.erase(operation);
  int& errors = errors_[static_cast<size_t>(kind)];
  // Wrong bytes say nothing of the device: a disk that was rolled back is full of them.
  if (status.ok() || absl::IsDataLoss(status)) {
    errors = 0;
    if (status.ok() && kind == Kind::kWrite) NoteRoom();
    return;
  }
  const bool full = absl::IsResourceExhausted(status);
  const bool resting = awake_ < rest_until_;
  KVTARN_LOG(kError, full ? "SSD is full; the node takes only what its memory holds" : "SSD operation failed",
             {"error", std::string(status.message())});
  if (kind != Kind::kRead) {
    rest_until_ = awake_ + timing_.claim_term;
    full_ = full;
    room_tried_at_ = awake_;
    if (full) full_until_ = awake_ + kWaryTerms * timing_.claim_term;
    // The writes that were in flight together count as one.
    if (full || resting) return;
  }
  if (++errors >= kFatalErrors) (kind == Kind::kRead ? failure_ : write_failure_).Update(status);
}

bool DiskHealth::TakeCheckOfRoom() {
  if (!full() || awake_ < room_tried_at_ + kTermsPerCheckOfRoom * timing_.claim_term) return false;
  room_tried_at_ = awake_;
  return true;
}

void DiskHealth::Tick(Instant now) {
  awake_ += clock_.Step(now);
  const Duration waited = longest_wait();
  // Time in the node's own queue is not the drive's silence.
  if (std::min(waited, awake_ - oldest_since_) > kHungTerms * timing_.claim_term)
    failure_.Update(absl::DeadlineExceededError("it does not answer"));
  const bool wary = awake_ < wary_until_;
  lagging_ = waited > (wary ? timing_.claim_term / 4 : kLagTerms * timing_.claim_term);
  if (!lagging_ || wary) return;
  KVTARN_REACHED("disk_lags");
  KVTARN_LOG(kWarn, "SSD is slow; while it lags, new replicas go elsewhere or wait",
             {"waited_ms", waited / 1ms});
  wary_until_ = awake_ + kWaryTerms * timing_.claim_term;
}

void LogSsdFailure(const std::string& folder, const absl::Status& why) {
  KVTARN_LOG(kError, "SSD has failed; going on without it until the node is restarted", {"folder", folder},
             {"error", std::string(why.message())});
}

}  // namespace kvtarn::node
