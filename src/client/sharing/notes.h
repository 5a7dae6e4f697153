// What the processes that share buffers tell each other (docs/shared-buffers.md).
//
// Each of them is a *rank*. One is also the *keeper*, which owns the buffers and fetches into them.
#pragma once

#include <type_traits>

#include "base/key.h"
#include "kvtarn/client.h"

namespace kvtarn::client::sharing {

// Notes are sent as they lie in memory. Only processes that have the same number here meet.
inline constexpr int kNotesVersion = 2;

// One want of one of a rank's restores. None is used twice, so a late answer is never taken for another's.
struct WantId {
  uint64_t call = 0;
  uint64_t number = 0;

  auto operator<=>(const WantId&) const = default;
};

// The bytes that one Put gave a key.
struct Item {
  Key key;
  Checksum binding;
  ObjectId object{};
  uint64_t size_bytes = 0;
};

// A restore's Job (peer/mover.h). Its fetches are part of that, so links order and admit them as they would
// the restore itself.
struct JobTerms {
  uint64_t id = 0;
  uint64_t age_us = 0;
  uint64_t timeout_us = 0;   // The time that it has left.
  uint64_t later_bytes = 0;  // What it has yet to want after this item.
  uint64_t optional = 0;
};

struct Note {
  enum class Kind : uint64_t {
    // From a rank.
    kWant,     // Pins a slot for the item. The keeper answers once, unless the release comes first.
    kRelease,  // The rank will never read that slot again.
    kPing,
    // From the keeper.
    kReady,       // The item is at `offset`, verified, and stays there until it is released.
    kOverloaded,  // The pool has declined the fetch, and would decline the rank's own too.
    kFailed,      // The rank should read the item from the pool itself.
    kPong,
  };

  Kind kind{};
  WantId want = {};
  Item item = {};        // With kWant.
  JobTerms job = {};     // With kWant.
  uint64_t offset = 0;   // With kReady.
  uint64_t fetched = 0;  // With kReady: not zero if the item had yet to arrive when it was wanted.
};
static_assert(std::has_unique_object_representations_v<Note>, "padding must not be sent");

// The room that an item takes. Whole pages bound the number of slots, and of notes under way.
constexpr uint64_t SlotBytes(uint64_t size_bytes) {
  constexpr uint64_t kPageBytes = 4096;
  return (size_bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
}

}  // namespace kvtarn::client::sharing
