// What may cause an eviction (docs/pieces.md#what-may-cause-an-eviction).
//
// A leader evicts only for a quota, or on a node's proposal, and every such proposal comes from WishFor. That
// a node is short of space is no cause by itself, since the pool may have room elsewhere, which only the
// leaders know. So each ticket says whether its replica was meant to fit (ReservationQueue::overfilled).
//
// Reading is no cause while the pool has room. A node evicts only while new replicas come in, or fan-out
// copies whose leader has found the pool full, and for a claim term after. What readers keep in its memory,
// as fan-out copies or as near copies, gets only the room that this rule gives it.
#pragma once

#include "node/ssd/ssd_tier.h"

namespace kvtarn::node {

enum class EvictionCause {
  kPoolHasNoRoom,     // For a Put or a repair, as its leader has found.
  kDrivesHaveNoRoom,  // For what a Put pushes out.
  kPutsOutranBudget,
  kPutsOutranDrives,
  kCopyInFullPool,
};

class EvictionRule {
 public:
  // `arrivals` is the queue for space in memory.
  EvictionRule(const ReservationQueue& arrivals, SsdTier& ssd, const Timing& timing)
      : arrivals_(arrivals), ssd_(ssd), term_(timing.claim_term) {}

  // Call it before anything is proposed.
  void Poll(Instant now);
  // A Put or a repair has been published here.
  void Arrived(uint64_t bytes, Instant now);

  // What to propose for a replica, of either tier, whose space is wanted. Nothing, if it must stay.
  std::optional<wire::Eviction::Demotion> WishFor(Replica& replica, Instant now);

  // Whether a lack of space is a cause just now.
  bool MayMakeRoom(Instant now) const { return CauseToMakeRoom(now).has_value(); }

  // How much readers may push out of memory: what the drives can take promptly, and without evicting.
  uint64_t RoomToDisplace() const;
  // Up to how much of its memory fan-out copies may evict for, in a full pool. A node with drives keeps
  // enough free, and a drive that fails must be no cause.
  uint64_t RoomToEvictFor(uint64_t memory_bytes) const;
  // The copies that hold such room (Relays::Room), and whether one has just `begun`.
  void NoteDisplacingCopies(uint64_t bytes, bool begun, Instant now);
  // What they have left, and no new replica has filled. If near copies took it, the next would evict again.
  uint64_t vacated_bytes() const { return displaced_bytes_ - displacing_bytes_; }
  // A full node frees memory for near copies only beside new replicas. So that they can grow there at all,
  // they may follow those: they get as much again as has just arrived, and the next Puts find that much less
  // room.
  uint64_t following_bytes() const { return following_bytes_; }
  void Follow(uint64_t bytes);

 private:
  bool NewReplicasCome(Instant now) const;
  std::optional<EvictionCause> CauseToMakeRoom(Instant now) const;
  // For a replica that a drive has space for, but no budget or no time.
  std::optional<EvictionCause> CauseToSkipWrite(const Replica& replica, Instant now) const;

  const ReservationQueue& arrivals_;
  SsdTier& ssd_;
  const Duration term_;
  Instant coming_until_{};
  uint64_t following_bytes_ = 0;
  Instant displacing_until_{};
  uint64_t displacing_bytes_ = 0;
  uint64_t displaced_bytes_ = 0;  // Never less than that.
};

}  // namespace kvtarn::node
