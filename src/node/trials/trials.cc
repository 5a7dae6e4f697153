#include "node/trials/trials.h"

#include <bit>

#include "base/log.h"
#include "base/probe.h"
#include "node/trials/sample.h"

namespace kvtarn::node {
namespace {

// In one round. In a small pool, one neighbour can have two seats.
constexpr int kPassesToFree = 3;

constexpr uint64_t LowBits(uint64_t count) { return (uint64_t{1} << count) - 1; }

}  // namespace

uint64_t Trials::BitOf(uint64_t number) const {
  const bool remembered = number > 0 && number <= begun_ && begun_ - number < kTrialsRemembered;
  return remembered ? uint64_t{1} << (begun_ - number) : 0;
}

bool Trials::FailsMostSeats() const {
  const uint64_t passed_once = (passes_ | passes_ >> kSeats | passes_ >> 2 * kSeats) & LowBits(kSeats);
  return std::cmp_less(2 * std::popcount(passed_once), kSeats) && !KVTARN_MUTANT("one_examiner_vouches");
}

// Half will do only of a whole round, as when one of two examiners is at fault.
bool Trials::MostPassedUpTo(uint64_t number) const {
  const uint64_t trials = std::min<uint64_t>(number - last_upheld_, kSeats);
  const uint64_t passes = std::popcount(passes_ >> (begun_ - number) & LowBits(trials));
  return 2 * passes > trials || 2 * passes == kSeats;
}

// The latest may only be under way.
bool Trials::still_sends() const {
  return stuck_ && (reads_ & ~passes_ & LowBits(2 * kSeats) & ~LowBits(1)) != 0;
}

Instant Trials::due() const {
  if (!gap_began_at_) return {};
  if (last_passed_ == begun_) {
    if (stuck_) return *gap_began_at_ + kLeastGap;
    const bool upheld = last_upheld_ == begun_;
    return *gap_began_at_ + (upheld ? gap_ : std::min(gap_, std::max(retry_gap_, TimeForATrial())));
  }
  const Duration retry_gap = gap_ == kLeastGap ? kRetryGap : retry_gap_;  // Someone waits for a hastened one.
  return *gap_began_at_ + std::max({stuck() ? kGapInDoubt : 0s, retry_gap, TimeForATrial()});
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
    if ((++failures_ >= kFailuresWhenStuck || FailsMostSeats()) && !std::exchange(stuck_, true)) {
      KVTARN_LOG(
          kError,
          "other nodes cannot read and write payload here; check that the network passes large packets "
          "both ways, and that no system call such as splice fails");
    }
  }
  gap_ = kRoutineGap;
  const uint64_t id = origin_ + ++begun_;
  passes_ <<= 1;
  reads_ <<= 1;
  began_at_[begun_ % began_at_.size()] = now;
  wire::TrialRequest& request = *outbox.To(in_touch[id % in_touch.size()]).mutable_trial_request();
  request.set_id(id);
  request.set_seat(begun_ % kSeats);
  if (KVTARN_MUTANT("trial_moves_nothing")) last_upheld_ = last_passed_ = begun_;
}

void Trials::Reached(Instant now, uint64_t id) {
  const uint64_t number = id - origin_;
  if (BitOf(number) == 0) return;
  // A read that hangs is asked for again, which says nothing of how small packets fare.
  const Instant began_at = std::exchange(began_at_[number % began_at_.size()], kNever);
  if (began_at == kNever) return;
  lags_ = {now - began_at, lags_[0]};
  if (!KVTARN_MUTANT("swamped_node_is_stuck")) longest_lag_ = std::max(longest_lag_, lags_[0]);
}

void Trials::SampleWasRead(uint64_t id) { reads_ |= BitOf(id - origin_); }

wire::TransferStatus Trials::Finish(uint64_t id, const Checksum& received_sum) {
  if (received_sum != SampleSum()) return wire::DAMAGED;
  const uint64_t number = id - origin_;
  if (BitOf(number) == 0) return wire::BUSY;
  passes_ |= BitOf(number);
  // Those that hung end together, in any order, when a path is mended.
  const uint64_t latest = std::max(number, last_passed_);
  if (number > last_passed_) failures_ = 0;
  if (latest > last_upheld_ && BitOf(latest) != 0 && MostPassedUpTo(latest)) last_upheld_ = latest;
  if (stuck_ && std::popcount(passes_ & LowBits(kSeats)) >= kPassesToFree && !FailsMostSeats()) {
    KVTARN_LOG(kInfo, "other nodes can read and write payload here again");
    stuck_ = false;
  }
  if (number <= last_passed_) return wire::BUSY;
  KVTARN_REACHED("trial_passed");
  const bool late = number < begun_ && !KVTARN_MUTANT("late_trials_never_end");
  const Duration needed = std::clamp(2 * (arrived_at_ - *gap_began_at_), kRetryGap, retry_gap_);
  retry_gap_ = late ? std::min(2 * std::max(retry_gap_, TimeForATrial()), kLongestRetryGap) : needed;
  last_passed_ = number;
  longest_lag_ = lags_[0];
  return wire::OK;
}

}  // namespace kvtarn::node
