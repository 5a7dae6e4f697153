// Which of a call's keys need looking at, and when. With it a call's work goes with what has changed, and not
// with how many keys it has.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "base/time.h"

namespace kvtarn::client {

class Agenda {
 public:
  void Add(size_t key, Instant when = Instant::min()) {
    if (when != kNever) entries_.emplace(when, key);
  }

  // Takes off one that is due. Those that were added with no time come first, in the order of their keys.
  std::optional<size_t> Take(Instant now) {
    if (next_at() > now) return std::nullopt;
    return entries_.extract(entries_.begin()).value().second;
  }

  Instant next_at() const { return entries_.empty() ? kNever : entries_.begin()->first; }

 private:
  absl::btree_set<std::pair<Instant, size_t>> entries_;
};

}  // namespace kvtarn::client
