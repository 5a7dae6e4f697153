// Equal shares by bytes: of the members that wait, the one that has been served least goes first.
//
// It gives the shares of deficit round robin, without the wait for a round. Nobody saves up while away.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <optional>

namespace kvtarn::order {

// Members in the order of a key that may change. Each keeps its own `seat`.
template <typename Key, typename Member>
class Seats {
 public:
  using Seat = std::optional<Key>;

  // An empty `to` takes the member out. No two may have one key.
  void Move(Member& member, const Seat& to) {
    if (member.seat == to) return;
    if (member.seat) members_.erase(*member.seat);
    if (to) members_.emplace(*to, &member);
    member.seat = to;
  }

  Member* first() const { return members_.empty() ? nullptr : members_.begin()->second; }
  const Key& first_key() const { return members_.begin()->first; }
  size_t size() const { return members_.size(); }

 private:
  absl::btree_map<Key, Member*> members_;
};

struct Share {
  using Key = std::pair<int64_t, uint64_t>;

  uint64_t number = 0;  // Unique. It breaks ties.
  int64_t served_bytes = 0;
  std::optional<Key> seat;
};

// A member is a Share.
template <typename Member>
class FairShares {
 public:
  // Charges the member for `bytes`, or refunds them, and notes whether it still waits.
  void Update(Member& member, int64_t bytes, bool waits) {
    if (!member.seat) member.served_bytes = std::max(member.served_bytes, level_);
    // The level rises even if each member leaves as soon as it is served, and comes back as a new one.
    level_ += bytes / static_cast<int64_t>(waiting_.size() + (member.seat ? 0 : 1));
    member.served_bytes += bytes;
    waiting_.Move(member,
                  waits ? std::optional(Share::Key(member.served_bytes, member.number)) : std::nullopt);
  }

  Member* first() const { return waiting_.first(); }

 private:
  Seats<Share::Key, Member> waiting_;
  int64_t level_ = 0;  // What a member that had always waited would have been served.
};

}  // namespace kvtarn::order
