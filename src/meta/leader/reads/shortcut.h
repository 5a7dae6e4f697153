// What a quick round needs to know of one lookup's answers (meta/quick_rounds.h).
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace kvtarn::meta {

// A quick round that has been open for longer is given up, and its answers wait for an ordinary one.
inline constexpr Duration kQuickRoundOverdue = 10ms;

struct Shortcut {
  uint64_t number = 0;  // Of the quick round.
  bool open = true;     // The answers rest on no entry whose round is not done.
  std::string leases{};
  bool wants_turn = false;  // The leader has something to say that the quick round will not release.
};

}  // namespace kvtarn::meta
