// The keeper's logic: gives each item that ranks want a slot in the buffers, and fetches it there once.
//
// Only the keeper's process writes the buffers. A slot is used again only when no rank pins it and its fetch
// has ended, however long either takes (spec/sharing.pml). Until then it also serves ranks that come late.
#pragma once

#include <map>

#include "client/sharing/notes.h"
#include "client/sharing/pool.h"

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
  // Cancels the fetches, and begins no more. The memory must stay until the pool has ended them.
  void Close();

 private:
  using Offset = uint64_t;
  using Pin = std::pair<RankId, WantId>;
  using Name = std::tuple<Key, uint64_t, uint64_t, ObjectId, uint64_t>;

  struct Slot {
    enum class State { kFetching, kReady, kSpoilt };

    Item item;
    State state = State::kFetching;
    std::map<Pin, Duration> pins = {};  // With the time that each call had left.
  };

  struct Fetch {
    std::vector<Offset> slots;
    Duration timeout;
    size_t ready = 0;  // The slots before this one are the fetch's no more.
    CallId call{};
    bool cancelled = false;
  };

  static Name NameOf(const Item& item);
  void Want(RankId rank, const Note& note, std::vector<Offset>& to_fetch);
  void Release(Pin pin);
  std::optional<Offset> MakeRoom(uint64_t bytes);
  void Unname(Offset offset);

  void BeginFetch(Instant now, Duration timeout, std::vector<Offset> slots);
  void Announce(Fetch& fetch, size_t ready);
  void EndFetch(uint64_t number, const ReadResult& result);
  void CancelUnwanted();

  const std::span<std::byte> memory_;
  Pool& pool_;
  const std::function<void(RankId, const Note&)> send_;

  std::map<Offset, Slot> slots_;
  std::map<Name, Offset> named_;  // The slots that are ready, or may yet be.
  std::map<Pin, Offset> pins_;
  std::map<uint64_t, Fetch> fetches_;
  uint64_t last_fetch_ = 0;
  Offset hand_ = 0;  // Goes round the memory, so the oldest slot is the next to be used again.
  bool closed_ = false;
};

}  // namespace kvtarn::client::sharing
