// What a shard holds: a record for each published object, the sessions that their replicas belong to, and
// the tombstones of replicas that have left.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <string>

#include "base/object.h"
#include "base/time.h"

namespace kvtarn::meta {

// Fan-out and repair add to those that the Put asked for.
inline constexpr size_t kMaxReplicasPerRecord = 1024;

// A session's place in its shard's table. It is reused once nothing refers to it.
enum class Slot : uint32_t {};
inline constexpr uint32_t kMaxSlots = (1 << 20) - 1;

enum class Tier : uint8_t { kMemory, kSsd };

struct Replica {
  ReplicaId id{};
  Slot slot{};
  Tier tier = Tier::kMemory;
  // It was copied from another node, and its own has yet to say that it knows it to be published.
  bool unconfirmed = false;

  bool operator==(const Replica&) const = default;
};

// Five pieces, each in both tiers, need no allocation.
using Replicas = absl::InlinedVector<Replica, 10>;

// Stands for "never" among a record's times.
inline constexpr Instant kLongAgo = Instant{} - 24h * 365 * 20;

inline constexpr uint8_t kMostUses = 15;
inline constexpr uint32_t kDeepest = 1023;

struct Record {
  Object object;                    // The index gives a run without its list, unless it is asked for that.
  Replicas replicas;                // Never empty in the index.
  Instant used_at = kLongAgo;       // The latest lookup, or else its publish.
  Instant leased_until = kLongAgo;  // Covers all the replicas.
  uint8_t uses = 0;                 // Lookups, up to kMostUses. The most used are repaired first.
  uint16_t depth = 0;               // In its prompt, up to kDeepest. Zero after a rebuild.
  MemberSet dropped = 0;  // The members of a run that have been removed, or belong to another object now.

  bool operator==(const Record&) const = default;

  // Never empty in the index.
  MemberSet live() const { return FirstMembers(object.key_count()) & ~dropped; }
  uint32_t live_keys() const { return std::popcount(live()); }

  const Replica* Find(ReplicaId id) const {
    const auto found = std::ranges::find(replicas, id, &Replica::id);
    return found == replicas.end() ? nullptr : &*found;
  }
};

// How far the replicas that `counts` accepts go toward the object: it can be read from `data_pieces`, and it
// has all its redundancy at `wanted_replicas`. Replicas of one piece count once. Whole copies count once for
// each node.
template <typename Predicate>
uint32_t CountPieces(const Record& record, Predicate counts) {
  const Replicas& replicas = record.replicas;
  if (record.object.has_parity()) {
    uint32_t pieces = 0;
    for (const Replica& replica : replicas)
      pieces |= uint32_t{counts(replica)} << record.object.PieceOf(replica.id);
    return std::popcount(pieces);
  }
  uint32_t holders = 0;
  for (auto replica = replicas.begin(); replica != replicas.end(); ++replica) {
    const auto counted = [&](const Replica& other) { return other.slot == replica->slot && counts(other); };
    holders += counts(*replica) && std::none_of(replicas.begin(), replica, counted);
  }
  return holders;
}

inline uint32_t CountPieces(const Record& record) {
  return CountPieces(record, [](const Replica&) { return true; });
}

// A fragment is a record that lists too few pieces to be read. Its key is a miss, and may be put again. It is
// kept until that succeeds or it is evicted, because nodes that return one by one may yet complete it (R13).
inline bool IsFragment(const Record& record) {
  return record.object.has_parity() && CountPieces(record) < record.object.data_pieces;
}

// One node's session to the shard (R11). A change of state speaks for all its replicas at once, so a node
// comes and goes without the index being walked.
struct Session {
  enum class State : uint8_t {
    kEnded,       // Its replicas are lost, and wait to be swept.
    kOpening,     // Its inventory is being taken.
    kOpen,        // The only state in which replicas are handed out.
    kSuperseded,  // A later one is opening, and takes over the replicas that the node still has.
  };

  State state = State::kEnded;
  SessionId id{};
  Incarnation incarnation{};
  std::string node;
  uint32_t withheld = 0;  // Replicas that its inventory offered, and that await a release.

  bool operator==(const Session&) const = default;
};

// A replica that has left the index, and so gets no new lease, but may still be under an old one (R8).
// Copies of one drive hold replicas with the same ids. So it may be condemned on several nodes, and listed on
// another.
struct Tombstone {
  // All but the first condemn it: its nodes are to free it.
  enum class Until : uint8_t {
    kLeaseEnds,
    // It made way for another replica of its object, which its node may never have heard was published, or
    // for itself on another node, which may lose it. So an inventory may still offer it.
    kFreedOrOffered,
    kFreedOrNodeGone,
    kFreed,  // It was found damaged, which a node that returns must not undo.
  };

  bool condemned() const { return stays != Until::kLeaseEnds; }
  bool IsCondemnedOn(const std::string& node) const { return std::ranges::count(nodes, node) > 0; }

  Key key;
  Instant leased_until = kLongAgo;
  Until stays = Until::kLeaseEnds;
  absl::InlinedVector<std::string, 1>
      nodes;  // Empty unless it is condemned. No more than a record's replicas.

  bool operator==(const Tombstone&) const = default;
};

}  // namespace kvtarn::meta
