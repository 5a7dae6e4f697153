#include "sim/scheduler.h"

#include <cmath>
#include <cstdio>

#include "base/standard_error.h"

namespace kvtarn::sim {

void Scheduler::After(Duration delay, std::function<void()> event) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = std::move(event);
  queue_.push({now_ + std::max(delay, Duration::zero()), scheduled_++, slot});
}

bool Scheduler::RunUntil(Duration limit, const std::function<bool()>& done) {
  const Time end = now_ + limit;
  while (failure_.empty()) {
    if (done && done()) return true;
    if (queue_.empty() || queue_.top().time > end) {
      now_ = end;
      break;
    }
    const Due due = queue_.top();
    queue_.pop();
    now_ = due.time;
    ++events_;
    Digest(now_.count());
    const std::function<void()> event = std::exchange(slots_[due.slot], nullptr);
    free_slots_.push_back(due.slot);
    event();
  }
  return false;
}

Duration Scheduler::Spread(Duration low, Duration high) {
  const double ratio = ToSeconds(high) / ToSeconds(low);
  return std::chrono::duration_cast<Duration>(low * std::pow(ratio, random_.Fraction()));
}

void Scheduler::Print(const std::string& line) const {
  FlushStandardError();  // The log's lines keep their places in the trace.
  std::fprintf(stderr, "%10.6f %s\n", ToSeconds(now_), line.c_str());
}

}  // namespace kvtarn::sim
