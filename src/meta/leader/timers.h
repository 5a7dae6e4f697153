// Timers that all run for the same time, so that they are due in the order in which they were set. There is
// no cancelling: the owner checks, when one is due, whether it still means anything.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/time.h"

namespace kvtarn::meta {

template <typename Subject>
class Timers {
 public:
  void Set(Instant due, Subject subject) { timers_.emplace_back(due, std::move(subject)); }

  std::optional<Subject> TakeDue(Instant now) {
    if (next() > now) return std::nullopt;
    std::optional<Subject> subject(std::move(timers_.front().second));
    timers_.pop_front();
    return subject;
  }

  size_t size() const { return timers_.size(); }
  Instant next() const { return timers_.empty() ? kNever : timers_.front().first; }

 private:
  std::deque<std::pair<Instant, Subject>> timers_;
};

}  // namespace kvtarn::meta
