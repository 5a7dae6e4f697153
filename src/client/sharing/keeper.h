// The keeper's logic: gives each item that ranks want a slot in the buffers, and fetches it there once.
//
// Only the keeper's process writes the buffers. A slot is used again only when no rank pins it and its fetch
// has ended, however long either takes (spec/sharing.pml). Until then it also serves ranks that come late.
#pragma once

#include <map>

#include "client/sharing/notes.h"
#include "client/sharing/pool.h"
#include "client/sharing/stretches.h"

namespace kvtarn::client::sharing {

// One connection of a rank to the keeper.
enum class RankId : uint64_t {};

class Keeper {
 public:
  Keeper(std::span<std::byte> memory, Pool& pool, std::function<void(RankId, const Note&)> send)
      : memory_(memory), pool_(pool), send_(std::move(send)) {}

  // The new items of one call are fetched together, in their order.
  void Receive(Instant now, RankId rank, std::span<const Note> notes);
  // The rank has hung up or died, so it reads no slot any more.
  void Forget(RankId rank);
  // Cancels the fetches, and uses no slot again. It and the memory must stay until it is idle.
  void Close();
  bool idle() const { return fetches_.empty() && pins_.empty(); }

 private:
  using Offset = uint64_t;
  using Pin = std::pair<RankId, WantId>;
  using Name = std::tuple<Key, uint64_t, uint64_t, ObjectId, uint64_t>;

  struct Slot {
    enum class State { kFetching, kReady, kSpoilt };

    Item item;
    uint64_t fetch;  // The number of the one that may still write it, or zero.
    State state = State::kFetching;
    bool busy = false;
    // With the time that each call had left. That has no end if the call may not be turned away.
    std::map<Pin, Duration> pins = {};
  };

  struct Fetch {
    std::vector<std::optional<Offset>> slots;  // One that is ready is the fetch's no more.
    size_t unsettled = 0;                      // Slots,
    size_t waiting_pins = 0;                   // and the pins on them.
    Duration timeout{};
    CallId call{};
    bool cancelled = false;
  };

  static Name NameOf(const Item& item);
  void Want(RankId rank, const Note& note);
  void Release(Pin pin);
  std::optional<Offset> MakeRoom(uint64_t bytes);
  void Recount(Offset offset);
  void Unname(Offset offset);

  void BeginFetch(Instant now, const JobTerms& job);
  void Settle(Fetch& fetch, size_t index, StopReason outcome);
  void EndFetch(uint64_t number);
  void Cancel(Fetch& fetch);
  void CancelUnwanted();

  const std::span<std::byte> memory_;
  Pool& pool_;
  const std::function<void(RankId, const Note&)> send_;

  std::map<Offset, Slot> slots_;
  std::map<Name, Offset> named_;  // The slots that are ready, or may yet be.
  std::map<Pin, Offset> pins_;
  std::map<uint64_t, Fetch> fetches_;
  uint64_t next_fetch_ = 1;         // New slots join this one, until it is begun.
  std::vector<uint64_t> deserted_;  // The fetches that have lost their last pin since CancelUnwanted.
  Stretches not_busy_{memory_.size()};
  Offset hand_ = 0;  // Goes round the memory, so the oldest slot is the next to be used again.
  bool closed_ = false;
};

}  // namespace kvtarn::client::sharing
