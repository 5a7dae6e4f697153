// What the processes that share buffers tell each other (docs/shared-buffers.md).
//
// Each of them is a *rank*. One is also the *keeper*, which owns the buffers and fetches into them.
#pragma once

#include <type_traits>

#include "base/key.h"
#include "kvtarn/client.h"

namespace kvtarn::client::sharing {

// Notes are sent as they lie in memory. Only processes that have the same number here meet.
inline constexpr int kNotesVersion = 1;

// One key of one of a rank's calls.
struct WantId {
  CallId call{};
  uint64_t chunk = 0;

  auto operator<=>(const WantId&) const = default;
};

// The bytes that one Put gave a key.
struct Item {
  Key key;
  Checksum binding;
  ObjectId object{};
  uint64_t size_bytes = 0;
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
  Item item = {};           // With kWant.
  uint64_t timeout_us = 0;  // With kWant: the time that its call has left.
  uint64_t offset = 0;      // With kReady.
};
static_assert(std::has_unique_object_representations_v<Note>, "padding must not be sent");

// The room that an item takes. Whole pages bound the number of slots, and of notes under way.
constexpr uint64_t SlotBytes(uint64_t size_bytes) {
  constexpr uint64_t kPageBytes = 4096;
  return (size_bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
}

}  // namespace kvtarn::client::sharing
