// One rank's restore through the shared buffers: look the keys up, want their objects from the keeper a
// window at a time, and copy each out of its slot.
//
// The lookup is the rank's own. So the buffers give only what the pool would give this client now: nothing
// that was removed, and nothing once its token is revoked. What they fail to give is read from the pool
// directly.
#pragma once

#include <atomic>
#include <deque>

#include "client/sharing/notes.h"
#include "client/sharing/pool.h"

namespace kvtarn::client::sharing {

// What a rank's calls share.
struct RankContext {
  Pool& pool;
  std::span<const std::byte> memory = {};  // Empty while there is no keeper.
  std::vector<Note> outbox = {};
  uint64_t pinned_bytes = 0;
  bool keeper_is_silent = false;
  bool slots_are_stalled = false;          // The calls that hold them get nothing to copy.
  std::atomic<uint64_t> copied_bytes = 0;  // Any thread may read it.

  uint64_t window_bytes() const { return memory.size() / 4; }
};

class SharedRestore {
 public:
  SharedRestore(RankContext& context, CallId id, Instant now, Instant deadline, Read read);

  void Hear(const Note& answer);
  // The keeper is gone, and its slots with it.
  void ForgetSlots();
  void GiveUp() { deadline_ = Instant::min(); }

  // Copies a part of the next chunk, small enough to delay no deadline. Returns whether there was any.
  bool CopySome();
  // Returns when it next wants to be polled.
  Instant Poll(Instant now);

  bool needs_keeper() const { return copied_ < objects_.size(); }
  // It has reported, and has no pin and no call to the pool.
  bool ended() const { return ended_; }

 private:
  void LookUp();
  void WantMore(Instant now);
  void ReleaseAll();
  bool MustReadDirectly() const;
  void ReadDirectly(Instant now);
  void StopHere(StopReason why);
  void Report();
  uint64_t SlotBytesOf(size_t chunk) const;
  const Note* next_answer() const;

  RankContext& context_;
  const CallId id_;
  const Instant started_at_;
  Instant deadline_;
  const Instant wait_until_;
  const Read read_;

  std::vector<ObjectId> objects_;              // Of the leading keys that were found.
  StopReason stopped_by_ = StopReason::kNone;  // Why there are no more.
  bool next_is_being_written_ = false;
  Instant look_up_at_;
  std::optional<CallId> pool_call_;

  size_t copied_ = 0;                       // The chunks before this one are in the caller's buffers.
  uint64_t partial_bytes_ = 0;              // And so much of this one.
  std::deque<std::optional<Note>> wanted_;  // The keeper's answers, from that chunk on.
  uint64_t pinned_bytes_ = 0;
  bool stopped_ = false;  // It takes nothing more from the buffers.
  bool ended_ = false;
};

}  // namespace kvtarn::client::sharing
