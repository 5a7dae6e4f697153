// How much of a node's memory eviction is to free.
//
// Eviction runs a little ahead of the writers, so that small ones seldom wait for it. No further: what is
// free is lost to the cache, and a large Put hardly notices a round trip.
#pragma once

#include "node/eviction/drainer.h"
#include "node/eviction/evictor.h"
#include "node/replicas/reservation_queue.h"
#include "node/ssd/ssd_tier.h"

namespace kvtarn::node {

class Headroom {
 public:
  Headroom(const ExtentAllocator& memory, const ReservationQueue& writers, const SsdTier& ssd,
           const Drainer& drainer)
      : memory_(memory), writers_(writers), ssd_(ssd), drainer_(drainer) {}

  // With `only_needed`, none of it is to restore the headroom. Unless `may_evict`, it must all go to SSD.
  // `lent_bytes` of the headroom hold fan-out copies, for which nothing is to leave.
  Shortfall Measure(bool only_needed, bool may_evict, uint64_t lent_bytes);
  // No writer waits, and three quarters of the headroom are left.
  bool IsAmple() const;
  // Whether so much has changed since the last measure that eviction, or a writer, should not wait for a
  // tick.
  bool Outdated() const;
  uint64_t WantedBytes() const;

 private:
  const ExtentAllocator& memory_;
  const ReservationQueue& writers_;
  const SsdTier& ssd_;
  const Drainer& drainer_;
  // As last measured.
  uint64_t free_bytes_ = 0;
  uint64_t waiting_bytes_ = 0;
};

}  // namespace kvtarn::node
