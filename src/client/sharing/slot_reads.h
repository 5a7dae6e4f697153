// One restore's second source of bytes, beside its RangeReads: it wants chunks from the keeper a window at a
// time, and copies each out of its slot. What the buffers fail to give, it hands back to be read directly.
//
// All else is the restore's own: lookups, leases, waiting, the deadline and the result. So the buffers give
// only what the pool would give this client now: nothing that was removed, and nothing once its token is
// revoked.
#pragma once

#include <deque>
#include <map>

#include "client/sharing/rank.h"
#include "peer/mover.h"

namespace kvtarn::client::sharing {

// It writes the caller's memory only within the rank's Poll, so it may be destroyed at any other time.
class SlotReads {
 public:
  enum class Fate { kCopied, kHandedBack, kDeclined };
  // Told once of each chunk that is not dropped first. It must not call back.
  using Listener = std::function<void(size_t chunk, Fate fate)>;

  SlotReads(Rank& rank, const Job& job, Listener listener);
  ~SlotReads();
  SlotReads(const SlotReads&) = delete;
  SlotReads& operator=(const SlotReads&) = delete;

  // In the order of the chunks. `into` is as long as the item.
  void Add(size_t chunk, const Item& item, Pieces into);
  void DropFrom(size_t chunk);

  uint64_t lacking_bytes() const { return pinned_bytes_ + unpinned_bytes_; }
  // Bytes for which it waited have crossed the link. So its job is no longer turned away.
  bool begun() const { return begun_; }

 private:
  friend class Rank;

  struct Entry {
    size_t chunk;
    Item item;
    Pieces into;
  };

  struct Pin {
    Entry entry;
    std::optional<uint64_t> offset = {};  // Once it is ready.
    bool declined = false;
    uint64_t copied_bytes = 0;
  };
  // By WantId::number, which is also the order of their chunks.
  using Pins = std::map<uint64_t, Pin>;

  // Returns false if it waits for room that other calls hold.
  bool WantMore(Instant now);
  void WantNext(Instant now);
  void Hear(const Note& answer);
  // Acts on the answer for its first chunk, within the budget. Returns false if there is none.
  bool Copy(uint64_t& budget_bytes);
  bool in_mid_chunk() const { return !pinned_.empty() && pinned_.begin()->second.copied_bytes > 0; }
  Entry Release(Pins::iterator pin);
  // The chunks will be wanted again.
  void ReleaseAll();
  Entry TakeUnpinned();
  void HandBackAll();

  Rank& rank_;
  const uint64_t number_;
  const Job job_;
  const Listener listener_;

  Pins pinned_;
  std::deque<Entry> unpinned_;  // They come after those.
  uint64_t pinned_bytes_ = 0;   // Both count whole slots.
  uint64_t unpinned_bytes_ = 0;
  uint64_t last_want_ = 0;
  bool begun_ = false;
};

}  // namespace kvtarn::client::sharing
