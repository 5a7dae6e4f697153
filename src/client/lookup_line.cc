#include "client/lookup_line.h"

#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::client {

LookupLine::Place LookupLine::Join(Instant now, size_t keys, std::function<void(Instant now)> ask) {
  return waiting_.insert(waiting_.end(), {keys, now, std::move(ask)});
}

void LookupLine::Leave(Place place) {
  if (place->ask) {
    if (next_ == place) next_.reset();
    waiting_.erase(place);
  } else if (place->since == kNever) {
    overdue_.erase(place);
  } else {
    keys_asked_ -= place->keys;
    asking_.erase(place);
  }
  KVTARN_INVARIANT(keys_asked_ == 0 || !asking_.empty());
}

Instant LookupLine::Poll(Instant now) {
  while (!asking_.empty() && now >= asking_.front().since + patience_) {
    keys_asked_ -= asking_.front().keys;
    asking_.front().since = kNever;
    overdue_.splice(overdue_.end(), asking_, asking_.begin());
  }
  while (!waiting_.empty()) {
    const bool is_short = now < waiting_.front().since + patience_ || KVTARN_MUTANT("oldest_lookup_first");
    if (!next_) next_ = is_short ? waiting_.begin() : std::prev(waiting_.end());
    const Place next = *next_;
    if (!asking_.empty() && keys_asked_ + next->keys > kMostKeysAsked)
      return asking_.front().since + patience_;
    next_.reset();
    keys_asked_ += next->keys;
    next->since = now;
    asking_.splice(asking_.end(), waiting_, next);
    std::exchange(next->ask, nullptr)(now);
  }
  return kNever;
}

}  // namespace kvtarn::client
