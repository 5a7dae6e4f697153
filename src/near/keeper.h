// The keeper's logic: gives out the slots of one region, so that an item is read from the pool once, by one
// rank, and then found by all. It fetches nothing, and trusts no note.
//
// No answer is right because of the keeper: a rank verifies what it takes (spec/sharing.pml). Pins only keep
// that from failing. So a silent rank loses its pins, except on the slots that it may yet write.
//
// Nobody tells it of a Remove. So a slot lasts only while its host vouches for it, and the room that a slot
// has left is wiped (docs/erasure.md).
//
// Each byte of the region has one owner, and only that one writes it:
//
// - A filler, from kFill until kFilled, its release or its hang-up. It is given room with an earlier item's
//   bytes only if its call must end before those would have lapsed.
// - The keeper, for the rest of the host's pages. What lies in no slot is zero, or waits for Wipe.
// - The host, from the offset that Recall returns. That takes a pinned slot only if the host cannot wait.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>

#include "near/notes.h"
#include "near/region.h"
#include "near/stretches.h"
#include "near/watches.h"

namespace kvtarn::near {

// One connection of a rank to the keeper.
enum class RankId : uint64_t {};

// A slot is in doubt this long after it was made or last vouched for, and then again and again, until it
// lapses.
inline constexpr Duration kDoubtAfter = 15s;
inline constexpr Duration kDoubtAgainAfter = 2s;
inline constexpr Duration kLapseAfter = 25s;
// Between two calls of Review.
inline constexpr Duration kReviewPeriod = 250ms;
// Between two looks of its host's at whether the ranks' processes have ended.
inline constexpr Duration kOrphanPeriod = 2s;
// A pinned slot keeps its pages from another region for this long at most.
inline constexpr Duration kLongestRecall = 10s;
// The promised 30 s leave time for the wipe, and a failover costs no slot.
static_assert(kLapseAfter + kReviewPeriod < 30s - 4s);
static_assert(kDoubtAfter + 4 * Timing().copy_silence + 2 * kDoubtAgainAfter < kLapseAfter);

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

  // Its limit begins at zero. A private region never has a second rank.
  Keeper(const Region& region, const Timing& timing, Hooks hooks, bool is_private = false);

  void Receive(Instant now, RankId rank, std::span<const Note> notes);
  // The rank has hung up or died.
  void Forget(RankId rank);

  // Drops the slots that have lapsed, and returns what to ask about those that are in doubt.
  std::vector<Doubt> Review(Instant now);
  // The pool had the item at that time, or later.
  void Vouch(const Doubt& doubt, Instant as_of, const Sighting& sighting = {});
  // The pool no longer has it.
  void Discard(const Doubt& doubt);
  // Zeroes some of the room that slots have left. Returns false if there was none.
  bool Wipe();
  // A filler waits for that.
  bool awaits_wipe() const { return !ungranted_.empty(); }

  // Slots are made only below this offset. Those that reach beyond it take the places of older ones, or go,
  // as soon as they are not pinned.
  void SetLimit(uint64_t bytes);
  uint64_t limit_bytes() const { return limit_; }
  // No slot has a page beyond this, which is at least the limit.
  uint64_t reach() const;
  // For a host that has pages beyond the limit, again and again. Returns the offset from which it may free
  // them. It is `pressed` if Puts wait for them, and then gets them all within half of the patience.
  uint64_t Recall(Instant now, bool pressed);
  // The host has no page from `begin` on, and these bytes have just become zeros.
  void Freed(uint64_t begin, uint64_t end);
  uint64_t used_bytes() const { return used_bytes_; }
  size_t slot_count() const { return slots_.size(); }
  bool idle() const { return pins_ == 0; }
  bool IsFilling(RankId rank) const { return ranks_.contains(rank) && ranks_.at(rank).filling_bytes > 0; }

 private:
  using Offset = uint64_t;
  using PinId = std::pair<RankId, WantId>;
  // The least goes first: by its last use, the deepest of one use, and then the oldest.
  using Age = std::tuple<uint64_t, uint64_t, uint64_t>;

  struct Slot {
    Item item;
    Age age = {};
    Instant vouched_at{};
    Instant review_at{};
    Standing standing = {};
    Instant wipe_by = kNever;          // For the earlier items' bytes that its filler has yet to overwrite.
    bool named = true;                 // Wants find it.
    bool granted = false;              // Its filler has been told.
    bool recalled = false;             // And has been asked to leave it.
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
  bool MayOutlastUnwiped(const Note& want) const;
  void Grant(Offset offset);
  void Filled(PinId pin);
  void Release(PinId pin, bool damaged = false);
  void NoticeSilence(Instant now);
  void DoWithout(RankId id, Rank& rank);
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
  void Drop(Offset offset);
  // Returns when to review it next, or nothing if it is to go. `asked` counts postponed doubts too.
  std::optional<Instant> Doubted(Instant now, Slot& slot, std::vector<Doubt>& doubts, size_t& asked);
  void ReviewAt(Offset offset, Instant when);
  void LeaveUnwiped(Offset offset, const Slot& slot);
  // Takes what it zeroes from `budget`. Returns whether none of these bytes are unwiped any more.
  bool WipeWithin(uint64_t begin, uint64_t end, uint64_t& budget);
  Offset EndOf(Offset offset) const { return offset + SlotBytes(slots_.at(offset).item.size_bytes); }

  const std::span<std::byte> memory_;
  Board board_;
  const Duration patience_;
  const Hooks hooks_;
  const bool is_private_;

  uint64_t limit_ = 0;
  uint64_t host_bytes_ = 0;       // The host has pages below this.
  Instant recalled_at_ = kNever;  // Since when it has had some beyond the limit.
  uint64_t used_bytes_ = 0;
  size_t pins_ = 0;
  uint64_t moved_bytes_ = 0;  // In this call of its host's.
  std::map<Offset, Slot> slots_;
  absl::flat_hash_map<Item, Offset> named_;
  absl::btree_map<Age, Offset> unpinned_;                // All are ready, and below the limit.
  Stretches empty_;                                      // Below the limit, where there is no slot,
  Stretches unheld_;                                     // and where there is none that is pinned.
  Stretches unwiped_;                                    // Anywhere, where a slot has been.
  Instant wipe_by_ = kNever;                             // None of those bytes would have lapsed before this.
  std::deque<PinId> ungranted_;                          // Fillers whose room is wiped first, in this order.
  absl::btree_set<std::pair<Instant, Offset>> reviews_;  // One for each slot.
  Watches watches_{kDoubtAgainAfter, kLapseAfter};
  std::map<RankId, Rank> ranks_;
  std::vector<PinId> orphans_;  // The wants that have just lost their filler.
  uint64_t clock_ = 0;          // For ages.
  Instant heard_at_{};          // From any rank.
  Instant watched_at_ = Instant::min();
};

}  // namespace kvtarn::near
