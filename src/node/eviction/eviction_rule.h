// What may cause an eviction (docs/pieces.md#what-may-cause-an-eviction).
//
// A leader evicts only for a quota, or on a node's proposal, and every such proposal comes from WishFor. That
// a node is short of space is no cause by itself, since the pool may have room elsewhere, which only the
// leaders know. So each ticket says whether its replica was meant to fit (ReservationQueue::overfilled).
#pragma once

#include "node/ssd/ssd_tier.h"

namespace kvtarn::node {

enum class EvictionCause {
  kPoolHasNoRoom,     // For a Put or a repair, as its leader has found.
  kDrivesHaveNoRoom,  // For what a Put or a fan-out copy pushes out.
  kPutsOutranBudget,
  kPutsOutranDrives,
};

class EvictionRule {
 public:
  // `arrivals` is the queue for space in memory.
  EvictionRule(const ReservationQueue& arrivals, SsdTier& ssd) : arrivals_(arrivals), ssd_(ssd) {}

  // What to propose for a replica, of either tier, whose space is wanted. Nothing, if it must stay.
  std::optional<wire::Eviction::Demotion> WishFor(Replica& replica, Instant now);

  // Whether a lack of space is a cause just now.
  bool MayMakeRoom(Instant now) const { return CauseToMakeRoom(now).has_value(); }

 private:
  std::optional<EvictionCause> CauseToMakeRoom(Instant now) const;
  // For a replica that a drive has space for, but no budget or no time.
  std::optional<EvictionCause> CauseToSkipWrite(const Replica& replica, Instant now) const;

  const ReservationQueue& arrivals_;
  SsdTier& ssd_;
};

}  // namespace kvtarn::node
