#include "node/ssd/scrubber.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

// A small replica is read in less time than it takes to hand it to the disk's threads and back.
constexpr uint64_t kBatchBytes = 4 << 20;
constexpr size_t kBatchReplicas = 256;
// The round begins this fraction of a period after the start, when the node has other things to do.
constexpr int kRoundsDelay = 1000;

}  // namespace

void Scrubber::Restored(Replica& replica, bool trusted) {
  // A node that restarts more often than the period must not always begin its round in the same place.
  if (round_at_ == ReplicaId{}) round_at_ = replica.id;
  if (!trusted) Doubt(replica);
}

void Scrubber::DoubtAll(Replica& bad) {
  KVTARN_REACHED("whole_disk_doubted");
  doubted_up_to_ = ReplicaId{};
  DoubtSome();
  if (!bad.unchecked) Doubt(bad);
}

void Scrubber::DoubtSome() {
  doubted_up_to_ = table_.Walk(doubted_up_to_.value(), [this](Replica& replica) {
    if (Checks(replica) && !replica.unchecked) Doubt(replica);
  });
}

void Scrubber::Doubt(Replica& replica) {
  if (KVTARN_MUTANT("torn_disk_trusted")) return;
  table_.SetUnchecked(replica, true);
  doubted_.push_back(replica.id);
}

std::vector<Replica*> Scrubber::Next(Instant now) {
  if (doubting()) DoubtSome();
  if (std::exchange(other_work_, false)) shared_until_ = now + kLongestCheck;
  std::vector<Replica*> batch;
  if (checking_ > 0 || now < rest_until_) return batch;
  for (uint64_t bytes = 0; bytes < kBatchBytes && batch.size() < kBatchReplicas;) {
    Replica* replica = NextDoubted();
    if (replica == nullptr) replica = NextInRound(now);
    if (replica == nullptr) break;
    batch.push_back(replica);
    bytes += replica->object.piece_bytes();
    bytes_read_ += replica->object.piece_bytes();
  }
  checking_ = batch.size();
  began_ = now;
  return batch;
}

void Scrubber::Finished(Instant now) {
  KVTARN_CHECK(checking_ > 0);
  if (--checking_ > 0) return;
  if (!doubted_.empty() && !other_work_ && began_ >= shared_until_) return;
  rest_until_ = now + kRestPerCheck * std::clamp<Duration>(now - began_, {}, kLongestCheck);
}

// Takes from the two ends in turn, since that is where a copy of a disk in use is torn. If its catalogue was
// copied last, the newest entries have no payload yet. If first, the space of the oldest has been used again.
Replica* Scrubber::NextDoubted() {
  for (size_t step = 0; step < kReplicasPerStep && !doubted_.empty(); ++step) {
    Replica* replica = table_.Find(from_the_back_ ? doubted_.back() : doubted_.front());
    from_the_back_ ? doubted_.pop_back() : doubted_.pop_front();
    from_the_back_ = !from_the_back_;
    if (replica != nullptr && replica->unchecked && !replica->damaged) return replica;
  }
  return nullptr;
}

// Each replica takes its share of the period, which is the share that it has of the disk. The pace of small
// replicas is finer than the node's ticks, so what falls due between two ticks is made up for.
Replica* Scrubber::NextInRound(Instant now) {
  if (round_due_ == kNever) round_due_ = now + period_ / kRoundsDelay;
  if (now < round_due_ || table_.drive(drive_).bytes == 0 || KVTARN_MUTANT("no_routine_scrub"))
    return nullptr;
  // A new drive has few of the node's replicas, so the search for the next may take several calls.
  Replica* replica = nullptr;
  const uint64_t most_steps = std::min<uint64_t>(table_.size() + 1, kReplicasPerStep);
  for (uint64_t step = 0; replica == nullptr && step < most_steps; ++step) {
    Replica* next = table_.FirstAfter(round_at_);
    round_at_ = next != nullptr ? next->id : ReplicaId{};
    if (next != nullptr && Checks(*next)) replica = next;
  }
  if (replica == nullptr) {
    round_due_ = now + kLongestCheck / 10;
    return nullptr;
  }
  round_due_ = std::max(round_due_, now - kLongestCheck) + ShareOfPeriod(replica->object.piece_bytes());
  return replica->damaged ? nullptr : replica;
}

Duration Scrubber::ShareOfPeriod(uint64_t bytes) const {
  const ExtentAllocator& space = table_.drive(drive_).space;
  const double share =
      static_cast<double>(space.Footprint(bytes)) / static_cast<double>(space.capacity_bytes());
  return std::chrono::duration_cast<Duration>(period_ * share);
}

bool Scrubber::Checks(const Replica& replica) const {
  return replica.IsOn(drive_) && replica.state >= ReplicaState::kSealed &&
         replica.state != ReplicaState::kFreeing;
}

}  // namespace kvtarn::node
