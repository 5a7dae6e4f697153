#include "node/eviction/eviction_rule.h"

#include "base/probe.h"

namespace kvtarn::node {

std::optional<wire::Eviction::Demotion> EvictionRule::WishFor(Replica& replica, Instant now) {
  using enum SsdTier::Admission;
  const SsdTier::Admission admission = replica.tier == wire::MEMORY ? ssd_.Admit(replica, now) : kNoRoom;
  switch (admission) {
    case kAdmitted:
      return wire::Eviction::WANTED;
    // Puts have outrun the write budget, or a sound drive.
    case kOnlyToMatch:
      return wire::Eviction::TO_MATCH;
    case kNotWorthAWrite:
      return wire::Eviction::NONE;
    case kDamaged:
      return wire::Eviction::UNABLE;
    case kNoRoom:
    case kNoWorkingDrive:
      break;
  }
  if (MayMakeRoom(now)) return admission == kNoRoom ? wire::Eviction::NONE : wire::Eviction::UNABLE;
  KVTARN_REACHED("eviction_lacks_a_cause");
  replica.found_no_ssd_space = false;
  return std::nullopt;
}

bool EvictionRule::MayMakeRoom(Instant now) const {
  // A drive that lags soon recovers, or is given up. Until then, whoever needs the space waits.
  if (ssd_.stalled() && !KVTARN_MUTANT("lagging_drive_evicts")) return false;
  // The last ticket may be long past, and what memory lacks since then has gone to promotions.
  if (ssd_.full_and_idle() && !arrivals_.NewReplicasWait()) return false;
  if (arrivals_.overfilled(now) || KVTARN_MUTANT("evicts_without_cause")) return true;
  // A leader adds up the room on all of a node's drives, but a replica lies on one. So with sound drives, a
  // client may need what none of them has.
  return ssd_.sound() && arrivals_.ClientsWait();
}

}  // namespace kvtarn::node
