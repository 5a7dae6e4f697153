// The keeper's logic: gives out the slots of one region, so that an item is read from the pool once, by one
// rank, and then found by all. It fetches nothing, and trusts no note.
//
// No answer is right because of the keeper: a rank verifies what it takes (spec/sharing.pml). Pins only keep
// that from failing. So a silent rank loses its pins, except on the slots that it may yet write.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "near/notes.h"
#include "near/region.h"
#include "near/stretches.h"

namespace kvtarn::near {

// One connection of a rank to the keeper.
enum class RankId : uint64_t {};

class Keeper {
 public:
  // Its host. None of these may call back. All but `send` may be null.
  struct Hooks {
    std::function<void(RankId, std::span<const Note>)> send;
    std::function<void(const Item&)> hit = {};      // A restore's want has found a slot.
    std::function<void(const Item&)> missed = {};   // It has found none.
    std::function<void(const Item&)> offered = {};  // A publish has stored it.
    std::function<void(const Item&)> left = {};     // It has lost its slot for lack of room, or got none.
    std::function<void(const Item&)> damaged = {};
  };

  // Its limit begins at zero.
  Keeper(const Region& region, const Timing& timing, Hooks hooks);

  void Receive(Instant now, RankId rank, std::span<const Note> notes);
  // The rank has hung up or died.
  void Forget(RankId rank);

  // Slots are made only below this offset. Those that reach beyond it take the places of older ones, or go,
  // as soon as they are not pinned.
  void SetLimit(uint64_t bytes);
  uint64_t limit_bytes() const { return limit_; }
  // No slot reaches beyond this, which is at least the limit. The host may free the pages from here on.
  uint64_t reach() const;
  uint64_t used_bytes() const { return used_bytes_; }
  size_t slot_count() const { return slots_.size(); }
  bool idle() const { return pins_ == 0; }

 private:
  using Offset = uint64_t;
  using PinId = std::pair<RankId, WantId>;
  // The least goes first: by its last use, the deepest of one use, and then the oldest.
  using Age = std::tuple<uint64_t, uint64_t, uint64_t>;

  struct Slot {
    Item item;
    Age age = {};
    bool named = true;                 // Wants find it.
    std::optional<PinId> filler = {};  // Without one, a slot that is named is ready.
    std::vector<PinId> waiters = {};   // For the filler.
    size_t pins = 0;                   // Theirs, and the readers'.
  };

  struct Pin {
    Offset offset;
    Note want;
  };

  struct Rank {
    Instant heard_at{};
    std::map<WantId, Pin> pins;
    uint64_t filling_bytes = 0;
    absl::btree_map<uint64_t, uint64_t> uses;  // The place of each of its latest uses among all ranks'.
    bool silent = false;
    std::vector<Note> unsent;
  };

  void Want(RankId rank, const Note& want);
  void Fill(RankId rank, const Note& want);
  void Filled(PinId pin);
  void Release(PinId pin, bool damaged = false);
  void NoticeSilence(Instant now);
  void Answer(RankId rank, const Note& note) { ranks_.at(rank).unsent.push_back(note); }
  void Finish();

  void AddPin(RankId rank, const Note& want, Offset offset);
  Age AgeOf(Rank& rank, const Note& want);
  std::optional<Offset> MakeRoom(uint64_t bytes);
  Offset OldestStretch(uint64_t bytes) const;
  // The first slot that ends beyond this offset.
  std::map<Offset, Slot>::const_iterator SlotFrom(Offset offset) const;
  void MoveDown(std::vector<Offset> slots);
  void Evict(Offset offset);
  void Unname(Slot& slot);
  void Erase(Offset offset);
  Offset EndOf(Offset offset) const { return offset + SlotBytes(slots_.at(offset).item.size_bytes); }

  const std::span<std::byte> memory_;
  Board board_;
  const Duration patience_;
  const Hooks hooks_;

  uint64_t limit_ = 0;
  uint64_t used_bytes_ = 0;
  size_t pins_ = 0;
  uint64_t moved_bytes_ = 0;  // In this call of its host's.
  std::map<Offset, Slot> slots_;
  absl::flat_hash_map<Item, Offset> named_;
  absl::btree_map<Age, Offset> unpinned_;  // All are ready, and below the limit.
  Stretches empty_;                        // Below the limit, where there is no slot,
  Stretches unheld_;                       // and where there is none that is pinned.
  std::map<RankId, Rank> ranks_;
  std::vector<PinId> orphans_;  // The wants that have just lost their filler.
  uint64_t clock_ = 0;          // For ages.
  Instant watched_at_ = Instant::min();
};

}  // namespace kvtarn::near
