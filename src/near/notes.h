// What the keeper of a region and its *ranks*, the clients that map it, tell each other
// (docs/near-copies.md).
#pragma once

#include <type_traits>

#include "base/object.h"
#include "base/timing.h"

namespace kvtarn::near {

// Notes are sent as they lie in memory. Only processes that have the same number here meet.
inline constexpr int kNotesVersion = 3;

// One want of one of a rank's calls. None is used twice, so a late answer is never taken for another's.
struct WantId {
  uint64_t call = 0;
  uint64_t number = 0;

  auto operator<=>(const WantId&) const = default;
};

// The stored bytes that one Put gave a key.
struct Item {
  Key key;
  Checksum binding;
  ObjectId object{};
  Checksum checksum;
  uint64_t size_bytes = 0;

  bool operator==(const Item&) const = default;
  template <typename H>
  friend H AbslHashValue(H state, const Item& item) {
    return H::combine(std::move(state), item.key, item.object);
  }
};

struct Note {
  enum class Kind : uint64_t {
    // From a rank.
    kWant,     // A restore pins the item's slot, which is made if there is none.
    kOffer,    // A publish has stored the item. It gets kFill, or kNoSlot.
    kFilled,   // After kFill: the bytes are there. The slot stays pinned.
    kRelease,  // The rank will not touch that slot again. If it was to fill it, another may.
    kDamaged,  // A release of a slot whose bytes were not the item's.
    kPing,
    // From the keeper.
    kReady,   // The item should be at `offset`. The rank verifies what it takes.
    kFill,    // The slot at `offset` is this rank's to fill.
    kWait,    // Another fills it. One of the other three answers follows.
    kNoSlot,  // The rank does without. After kFill, it releases the slot unless it has begun to fill it.
    kPong,
  };

  Kind kind{};
  WantId want = {};
  // With kWant and kOffer.
  Item item = {};
  uint64_t use = 0;        // The slots of one use count as used together,
  uint64_t depth = 0;      // and the deepest are the first to go.
  uint64_t job_bytes = 0;  // The size of the whole call. With kWait, that of the filler's.
  // With kReady and kFill. With kWant, the microseconds that the call may yet last, or zero if unknown.
  uint64_t offset = 0;
};
static_assert(std::has_unique_object_representations_v<Note>, "padding must not be sent");

// A rank has at most so many wants at a time, which bounds the notes under way and the keeper's memory.
inline constexpr size_t kMostWants = 16'384;

// A rank that holds or awaits slots lets the keeper hear from it each `resend`. Either does without the other
// after this much silence.
inline Duration Patience(const Timing& timing) { return 4 * timing.resend; }

// The room that an item takes: whole pages, or less in the simulator.
inline uint64_t SlotBytes(uint64_t size_bytes) {
  const uint64_t page = std::min<uint64_t>(4096, GranuleBytes());
  return (size_bytes + page - 1) / page * page;
}

}  // namespace kvtarn::near
