#include "node/trials/trials.h"

#include "base/log.h"
#include "base/probe.h"
#include "node/trials/sample.h"

namespace kvtarn::node {

Instant Trials::due() const {
  if (!gap_began_at_) return {};
  if (last_passed_ == begun_) return *gap_began_at_ + gap_;
  const Duration retry_gap = gap_ == kLeastGap ? kRetryGap : retry_gap_;  // Someone waits for a hastened one.
  return *gap_began_at_ + std::max(stuck() ? kGapInDoubt : retry_gap, TimeForATrial());
}

void Trials::Poll(Instant now, absl::FunctionRef<std::vector<Address>()> servers, Outbox& outbox) {
  KVTARN_INVARIANT(last_passed_ <= begun_);
  if (!gap_began_at_) gap_began_at_ = now;
  if (now < due()) return;
  gap_began_at_ = now;
  const std::vector<Address> in_touch = servers();
  if (in_touch.empty()) return;

  if (last_passed_ < begun_) {
    KVTARN_REACHED("trial_failed");
    if (++failures_ >= kFailuresWhenStuck && !std::exchange(stuck_, true)) {
      KVTARN_LOG(
          kError,
          "other nodes cannot read and write payload here; check that the network passes large packets "
          "both ways, and that no system call such as splice fails");
    }
  }
  gap_ = kRoutineGap;
  const uint64_t id = origin_ + ++begun_;
  began_at_[begun_ % began_at_.size()] = now;
  wire::TrialRequest& request = *outbox.To(in_touch[id % in_touch.size()]).mutable_trial_request();
  request.set_id(id);
  request.set_failures(failures_);
  if (KVTARN_MUTANT("trial_moves_nothing")) last_passed_ = begun_;
}

void Trials::Reached(Instant now, uint64_t id) {
  const uint64_t number = id - origin_;
  if (number == 0 || number > begun_ || begun_ - number >= began_at_.size()) return;
  lags_ = {now - began_at_[number % began_at_.size()], lags_[0]};
  if (!KVTARN_MUTANT("swamped_node_is_stuck")) longest_lag_ = std::max(longest_lag_, lags_[0]);
}

wire::TransferStatus Trials::Finish(uint64_t id, const Checksum& received_sum) {
  if (received_sum != SampleSum()) return wire::DAMAGED;
  const uint64_t number = id - origin_;
  if (number <= last_passed_ || number > begun_) return wire::BUSY;
  KVTARN_REACHED("trial_passed");
  if (stuck()) KVTARN_LOG(kInfo, "other nodes can read and write payload here again");
  const bool late = number < begun_ && !KVTARN_MUTANT("late_trials_never_end");
  retry_gap_ = late ? std::min(2 * std::max(retry_gap_, TimeForATrial()), kLongestRetryGap) : kRetryGap;
  last_passed_ = number;
  failures_ = 0;
  stuck_ = false;
  longest_lag_ = lags_[0];
  return wire::OK;
}

}  // namespace kvtarn::node
