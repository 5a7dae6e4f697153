#include "node/eviction/eviction_rule.h"

#include "base/check.h"
#include "base/fan_out_room.h"
#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

const char* NameOf(EvictionCause cause) {
  switch (cause) {
    case EvictionCause::kPoolHasNoRoom:
      return "the pool has no room";
    case EvictionCause::kDrivesHaveNoRoom:
      return "the drives have no room";
    case EvictionCause::kPutsOutranBudget:
      return "Puts have outrun the write budget";
    case EvictionCause::kPutsOutranDrives:
      return "Puts have outrun the drives";
    case EvictionCause::kCopyInFullPool:
      return "a full pool has no room for a fan-out copy";
  }
  return "";
}

}  // namespace

void EvictionRule::Poll(Instant now) {
  if (arrivals_.HasNewReplicas()) coming_until_ = now + term_;
  if (now >= coming_until_) following_bytes_ = 0;
}

// Little is saved up, or readers could spend all of a long run of Puts in the second after it.
void EvictionRule::Arrived(uint64_t bytes, Instant now) {
  coming_until_ = now + term_;
  displaced_bytes_ -= std::min(vacated_bytes(), bytes);
  if (arrivals_.overfilled(now)) following_bytes_ = std::min(following_bytes_, kLoanBytes) + bytes;
}

void EvictionRule::Follow(uint64_t bytes) {
  KVTARN_INVARIANT(bytes <= following_bytes_);
  following_bytes_ -= std::min(following_bytes_, bytes);
}

uint64_t EvictionRule::RoomToDisplace() const {
  if (KVTARN_MUTANT("readers_displace_without_room")) return UINT32_MAX;
  return ssd_.takes_writes() && !ssd_.behind() ? ssd_.SpareRoom() : 0;
}

uint64_t EvictionRule::RoomToEvictFor(uint64_t memory_bytes) const {
  return ssd_.drive_count() == 0 ? DisplacingRoom(memory_bytes) : 0;
}

void EvictionRule::NoteDisplacingCopies(uint64_t bytes, bool begun, Instant now) {
  if (begun) displacing_until_ = now + term_;
  displacing_bytes_ = bytes;
  displaced_bytes_ = std::max(displaced_bytes_, bytes);
}

bool EvictionRule::NewReplicasCome(Instant now) const {
  return now < coming_until_ || KVTARN_MUTANT("evicts_long_after_puts");
}

std::optional<wire::Eviction::Demotion> EvictionRule::WishFor(Replica& replica, Instant now) {
  using enum SsdTier::Admission;
  const SsdTier::Admission admission = replica.tier == wire::MEMORY ? ssd_.Admit(replica, now) : kNoRoom;
  // Neither of these costs the object.
  if (admission == kAdmitted) return wire::Eviction::WANTED;
  if (admission == kDamaged) return wire::Eviction::UNABLE;

  const bool lacks_space = admission == kNoRoom || admission == kNoWorkingDrive;
  const std::optional<EvictionCause> cause =
      lacks_space ? CauseToMakeRoom(now) : CauseToSkipWrite(replica, now);
  if (!cause) {
    KVTARN_REACHED("eviction_lacks_a_cause");
    replica.found_no_ssd_space = replica.demotion_skipped = false;
    return std::nullopt;
  }
  KVTARN_LOG(kDebug, "proposing an eviction", {"key", ToString(replica.object.key)},
             {"cause", NameOf(*cause)});
  if (admission == kOnlyToMatch) return wire::Eviction::TO_MATCH;
  return admission == kNoWorkingDrive ? wire::Eviction::UNABLE : wire::Eviction::NONE;
}

std::optional<EvictionCause> EvictionRule::CauseToMakeRoom(Instant now) const {
  if (now < displacing_until_) return EvictionCause::kCopyInFullPool;
  if (!NewReplicasCome(now)) return std::nullopt;
  // A drive that lags soon recovers, or is given up. Until then, whoever needs the space waits.
  if (ssd_.stalled() && !KVTARN_MUTANT("lagging_drive_evicts")) return std::nullopt;
  // What memory lacks may have gone to promotions.
  if (ssd_.full_and_idle() && !arrivals_.NewReplicasWait()) return std::nullopt;
  if (arrivals_.overfilled(now) || KVTARN_MUTANT("evicts_without_cause"))
    return EvictionCause::kPoolHasNoRoom;
  // A leader adds up the room on all of a node's drives, but a replica lies on one. So with sound drives, a
  // client may need what none of them has. The pool's own copies can be made later.
  if (ssd_.sound() && arrivals_.Waits(Urgency::kPut)) return EvictionCause::kDrivesHaveNoRoom;
  return std::nullopt;
}

std::optional<EvictionCause> EvictionRule::CauseToSkipWrite(const Replica& replica, Instant now) const {
  if (!NewReplicasCome(now)) return std::nullopt;
  if (ssd_.last_arrival() == Arrival::kPut || arrivals_.Waits(Urgency::kPut))
    return replica.demotion_skipped ? EvictionCause::kPutsOutranDrives : EvictionCause::kPutsOutranBudget;
  if (arrivals_.overfilled(now)) return EvictionCause::kPoolHasNoRoom;
  return std::nullopt;
}

}  // namespace kvtarn::node
