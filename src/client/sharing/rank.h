// A rank's logic: its restores through the shared buffers, and its watch on the keeper.
#pragma once

#include <map>

#include "client/sharing/shared_restore.h"

namespace kvtarn::client::sharing {

class Rank {
 public:
  // A rank that waits asks the keeper for a sign of life this often.
  static constexpr Duration kPingInterval = 100ms;
  // After so long without one, or without a keeper, it reads from the pool directly until it gets one.
  // So does a call that finds no room, once the rank has copied nothing for so long.
  static constexpr Duration kPatience = 400ms;

  Rank(Pool& pool, Instant now) : context_{pool}, unanswered_since_(now) {}

  // The call reports from within a later Poll, or at once if there is no room for it.
  void Restore(CallId id, Instant now, Instant deadline, Read read);
  void Cancel(CallId id);
  void CancelAll();

  // The memory must stay mapped, and the connection open, until Leave.
  void Join(Instant now, std::span<const std::byte> memory);
  void Leave(Instant now);
  void Receive(Instant now, std::span<const Note> notes);

  // Returns when it next wants to be polled.
  Instant Poll(Instant now);
  std::vector<Note> TakeOutbox() { return std::exchange(context_.outbox, {}); }
  bool idle() const { return calls_.empty(); }
  uint64_t copied_bytes() const { return context_.copied_bytes; }

 private:
  Instant WatchKeeper(Instant now);

  RankContext context_;
  std::map<CallId, SharedRestore> calls_;
  Instant heard_at_{};
  Instant slots_moved_at_{};
  std::optional<Instant> unanswered_since_;
};

}  // namespace kvtarn::client::sharing
