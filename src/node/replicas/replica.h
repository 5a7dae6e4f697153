// What a node knows of one stored copy.
#pragma once

#include "base/object.h"
#include "base/time.h"
#include "node/replicas/extents.h"
#include "wire/convert.h"

namespace kvtarn::node {

// A replica only ever moves down this list, and may skip to the end.
enum class ReplicaState : uint8_t {
  kWaiting,    // For space.
  kReserved,   // Its bytes are arriving.
  kSealed,     // Verified and readable. The leader may have published it already, so only a verdict frees it.
  kPublished,  // The node has been told so.
  kFreeing,    // Gone, but for its pins.
};

// One of a node's SSDs, counting from zero.
enum class DriveId : uint8_t {};
inline constexpr size_t kMaxDrives = 64;

// What brings new bytes into a node's memory, and so pushes others out.
enum class Arrival : uint8_t { kNone, kPut, kRepair, kFanOut, kPromotion, kNearCopies };

struct Replica {
  bool IsOn(DriveId which) const { return tier == wire::SSD && drive == which; }

  ReplicaId id{};
  Object object;
  MemberSet dropped = 0;  // As in wire::Verdict.
  MemberSet erased = 0;   // Those of them that read as zeros, and are summed as such. Both are stored.
  Checksum payload_sum;   // Set once any byte is readable.
  wire::Tier tier = wire::MEMORY;
  DriveId drive{};  // If it is on SSD.
  Extents extents;  // In memory, or on that drive.
  // The replica in the other tier that this one was copied from or to. It may have gone since.
  ReplicaId counterpart{};

  ReplicaState state = ReplicaState::kWaiting;
  bool damaged = false;
  bool unreadable = false;  // It counts as damaged because its drive gave an error.
  // There is a reason to doubt its bytes, and they have not been found sound since. Set through the table.
  bool unchecked = false;
  bool catalogued = false;  // The SSD's catalogue may list it.
  bool was_read = false;
  bool cold = false;                     // A repair of what was on SSD: it is only passing through memory.
  bool found_no_ssd_space = false;       // For its demotion, which is not tried again unless it is read.
  bool demotion_skipped = false;         // When it was last proposed, the disk had no time for it.
  Arrival on_loan_for = Arrival::kNone;  // It makes way for that, so the write budget cannot refuse it.
  bool exposed = false;  // The kernel may still refer to its pages, so they must be replaced before reuse.
  uint32_t pins = 0;
  // Leading bytes that will not change. All of them once sealed; before that, only a relay has any.
  uint32_t readable_bytes = 0;

  // These belong to Recency.
  uint8_t merit = 0;
  uint32_t depth = 0;
  Instant last_used{};
  Instant rank{};
};

}  // namespace kvtarn::node
