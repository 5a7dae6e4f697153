#include "node/ssd/read_queue.h"

#include "base/log.h"

namespace kvtarn::node {
namespace {

// A restore pulls only a little at a time, so few bytes can still stand for a long wait.
constexpr size_t kMostJobs = 16;
// Traffic comes in spells, and each time the queue has to prove itself again, some restores wait for long.
constexpr int kBehindTerms = 10;

}  // namespace

void ReadQueue::Waiting::Count(ReadJob job, int64_t reads, uint64_t bytes_each) {
  bytes += reads * bytes_each;
  reads_by_job.Add(job, reads);
}

void ReadQueue::Join(Instant now, Awaits what, ReadJob job, uint64_t bytes_left) {
  CountBusyTime(now);
  all_.Count(job, 1, bytes_left);
  if (what == Awaits::kDisk) for_disk_.Count(job, 1, bytes_left);
}

void ReadQueue::Leave(Instant now, Awaits what, ReadJob job, uint64_t bytes_left) {
  CountBusyTime(now);
  all_.Count(job, -1, bytes_left);
  if (what == Awaits::kDisk) for_disk_.Count(job, -1, bytes_left);
}

void ReadQueue::CountBusyTime(Instant now) {
  if (now < counted_until_) return;
  if (for_disk_.jobs() > 0) busy_s_ += ToSeconds(std::min(now - counted_until_, timing_.resend));
  counted_until_ = now;
}

bool ReadQueue::LongerThan(const Waiting& waiting, Duration limit) const {
  return static_cast<double>(waiting.bytes) * busy_s_ > ToSeconds(limit) * delivered_bytes_;
}

bool ReadQueue::Sheds(Duration waited, bool has_place) {
  Waiting& ahead = has_place ? for_disk_ : all_;
  if (ahead.behind_for == Duration::zero() || ahead.jobs() == 0) return false;
  if (ahead.jobs() < kMostJobs && !LongerThan(ahead, patience() - waited)) return false;
  ++reads_shed_;
  if (ahead.jobs() > 1) ahead.behind_for = kBehindTerms * timing_.claim_term;
  return true;
}

void ReadQueue::Tick(Instant now) {
  const Duration passed = clock_.Step(now);
  CountBusyTime(now);
  if (const double memory_s = ToSeconds(timing_.claim_term); busy_s_ > memory_s) {
    delivered_bytes_ *= memory_s / busy_s_;
    busy_s_ = memory_s;
  }

  const bool was_behind = behind();
  Age(all_, passed);
  Age(for_disk_, passed);
  if (behind() && !was_behind)
    KVTARN_LOG(kWarn, "SSD cannot keep up with the restores; some will stop short");
}

void ReadQueue::Age(Waiting& waiting, Duration passed) const {
  waiting.behind_for = std::max(Duration::zero(), waiting.behind_for - passed);
  const bool is_long =
      waiting.jobs() > 2 * kMostJobs || (waiting.jobs() > 1 && LongerThan(waiting, patience()));
  waiting.long_for =
      is_long ? waiting.long_for + passed : std::max(Duration::zero(), waiting.long_for - passed);
  if (waiting.long_for < timing_.claim_term / 2) return;
  waiting.behind_for = kBehindTerms * timing_.claim_term;
  waiting.long_for = {};
}

}  // namespace kvtarn::node
