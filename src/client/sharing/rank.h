// A client's side of the shared buffers: which of its restores may pin slots and copy next, and its watch on
// the keeper. It runs on the client's thread.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/time.h"
#include "client/sharing/notes.h"

namespace kvtarn::client::sharing {

class SlotReads;

class Rank {
 public:
  // A rank that waits asks the keeper for a sign of life this often.
  static constexpr Duration kPingInterval = 100ms;
  // After so long without one, or without a keeper, it reads from the pool directly until it gets one.
  // So does a call that finds no room, once the rank has copied nothing for so long.
  static constexpr Duration kPatience = 400ms;

  // The memory must stay mapped, and the connection open, for as long as the rank keeps `send`.
  void Join(Instant now, std::span<const std::byte> memory, std::function<void(std::vector<Note>)> send);
  // It has no keeper from now on. This is also how it begins.
  void Leave(Instant now);
  void Receive(Instant now, std::span<const Note> notes);

  // Returns when it next wants to be polled.
  Instant Poll(Instant now);
  bool KeeperIsSilent(Instant now) const {
    return unanswered_since_ && now >= *unanswered_since_ + kPatience;
  }

 private:
  friend class SlotReads;

  uint64_t window_bytes() const { return memory_.size() / 4; }
  void Copy(Instant now);
  Instant ShareRoom(Instant now);
  Instant WatchKeeper(Instant now);

  std::span<const std::byte> memory_;  // Empty while there is no keeper.
  std::function<void(std::vector<Note>)> send_;
  std::vector<Note> outbox_;

  // Numbered in the order in which they began.
  absl::btree_map<uint64_t, SlotReads*> calls_;
  absl::btree_set<uint64_t> wanting_;  // Those that may have chunks with no pin.
  absl::btree_set<uint64_t> copying_;  // Those that may have an answer to act on.
  uint64_t last_call_ = 0;
  uint64_t next_copier_ = 0;

  uint64_t pinned_bytes_ = 0;
  Instant heard_at_{};
  Instant slots_moved_at_{};
  std::optional<Instant> unanswered_since_ = Instant::min();
};

}  // namespace kvtarn::client::sharing
