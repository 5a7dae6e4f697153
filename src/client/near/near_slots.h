// One call's slots: it wants them of the keeper, decides how long to wait for them, and releases them. It
// touches no byte.
#pragma once

#include <map>

#include "client/deliveries.h"
#include "client/near/rank.h"

namespace kvtarn::client {

inline near::Item ItemOf(const HashedKey& key, const StoredForm& form) {
  return {key.key, form.binding, form.object, form.checksum, form.size_bytes};
}

// It releases its slots when it is destroyed, so by then nothing may be using them.
class NearSlots {
 public:
  struct Terms {
    near::Note::Kind kind = near::Note::Kind::kWant;  // Or kOffer.
    // Other ranks make the same call. It then goes through the region a window at a time, and waits for room.
    // Any other call wants all at once, and does without what does not fit.
    bool in_step = false;
    Instant deadline = kNever;
    uint64_t job_bytes = 0;  // If known.
  };

  enum class Answer { kReady, kFill, kNone, kLater, kRecalled };
  // Told of each want that is not released first: once, not counting the last two. It must not call back.
  // After kRecalled, a slot that it was to fill is best released, unless bytes are on their way to it.
  using Listener = std::function<void(size_t index, Answer answer, std::span<std::byte> slot)>;

  NearSlots(Rank& rank, const Terms& terms, Listener listener);
  ~NearSlots();
  NearSlots(const NearSlots&) = delete;
  NearSlots& operator=(const NearSlots&) = delete;

  // Once for each index. `depth` is how many bytes of the prompt come before the item.
  void Want(size_t index, const near::Item& item, uint64_t depth);
  // Its bytes are in the slot. Ignores a slot that was not this call's to fill.
  void Filled(size_t index);
  // Ends a want, whatever has become of it.
  void Release(size_t index, bool damaged = false);
  // Ends the waits that have lasted too long, and returns when it next wants to be polled.
  Instant Poll(Instant now, const std::function<uint64_t()>& link_bytes_per_s);
  // Each want that has no slot yet gets none.
  void StopWaiting();

  std::shared_ptr<const near::Region> RegionOf(size_t index) const {
    return wants_.at(index).keeping->region;
  }
  bool empty() const { return wants_.empty(); }
  // Those that other calls are reading for it.
  uint64_t awaited_bytes() const { return awaited_bytes_; }
  // Bytes for which it waited have crossed the link. So its job is no longer turned away.
  bool begun() const { return begun_; }

 private:
  friend class Rank;

  enum class State { kUnsent, kSent, kWaiting, kBehindLongerJob, kFilling, kHeld };

  struct Entry {
    near::Item item;
    uint64_t depth;
    State state = State::kUnsent;
    // Once it has a slot, which stays its own though the rank leaves that keeper.
    std::shared_ptr<const Rank::Keeping> keeping = {};
  };

  // Returns false if it waits for room that other calls hold.
  bool WantMore(Instant now);
  void Send(Instant now, size_t index);
  void TellKeeper(size_t index, const Entry& entry, near::Note::Kind kind);
  void Hear(const near::Note& answer);
  void DoWithout(size_t index);
  void LoseKeeper();
  void Count(size_t index, const Entry& entry, int sign);
  void Set(size_t index, Entry& entry, State state);
  uint64_t job_bytes() const { return std::max(terms_.job_bytes, wanted_bytes_); }

  Rank& rank_;
  const uint64_t number_;
  const Terms terms_;
  const Listener listener_;

  std::map<size_t, Entry> wants_;
  uint64_t wanted_bytes_ = 0;  // By all that it has ever had.
  uint64_t use_ = 0;           // As in a note,
  uint64_t use_depth_ = 0;     // and where it began.
  // These follow from the states of the wants.
  absl::btree_set<size_t> unsent_;
  absl::btree_set<size_t> behind_longer_job_;
  size_t open_wants_ = 0;
  size_t pins_ = 0;
  uint64_t awaited_bytes_ = 0;
  uint64_t unsent_bytes_ = 0;  // Both count whole slots.
  uint64_t pinned_bytes_ = 0;

  bool moved_ = false;  // A slot has come or gone since the last Poll.
  Instant waits_until_ = kNever;
  Instant leaves_longer_job_at_ = kNever;
  bool begun_ = false;
};

}  // namespace kvtarn::client
