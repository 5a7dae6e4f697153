// What a leader may expect of a replica, given the health of its node. Nothing else decides that (R11):
// lookups, Puts, fan-out, evictions, repairs, drains and the status each ask here, and cannot see the flags.
#pragma once

#include <cstdint>

#include "base/probe.h"
#include "base/time.h"

namespace kvtarn::meta {

// What this server knows of a node. Fleet and Stragglers gather it.
struct Health {
  enum class Presence : uint8_t {
    kPresent,
    kAbsent,  // Silent: its replicas are hidden.
    kGone,    // Silent for a grace period more, or past the time that it gave: its replicas are lost.
  };
  // By its trials (node/trials/trials.h).
  enum class Payload : uint8_t {
    kMoves,
    kInDoubt,    // They fail, but only lately, or so do those of half of the nodes.
    kStuck,      // They go on failing, though most nodes pass theirs.
    kLongStuck,  // For a grace period.
  };

  bool present() const { return presence == Presence::kPresent; }
  bool gone() const { return presence == Presence::kGone; }
  bool reachable() const { return present() && connected; }
  bool restarting() const { return back_within > 0s; }

  Presence presence = Presence::kAbsent;
  Payload payload = Payload::kMoves;
  bool still_sends = false;  // Its trials fail only in that it cannot receive.
  bool connected = false;
  bool heard_elsewhere = false;  // Another server has heard it since this one began to miss it.
  bool draining = false;         // That is its order, or it has yet to learn that the order is cancelled.
  bool retired = false;          // An operator has called it dead, and it has not spoken since.
  bool slow = false;
  bool lately_slow = false;  // The mark lapses, so that readers try it again. Repairs need not.
  bool drive_in_doubt = false;
  // It is restarting, but another rack's node is absent too; or it would have been given up, but another
  // server hears it. Its replicas are kept, and meanwhile made again elsewhere.
  bool replace_now = false;
  bool overdue = false;    // Its time to attach has run out.
  Duration back_within{};  // Counted from its last heartbeat. Zero unless it has said that it is restarting.
};

// What a shard knows of one replica on that node.
struct Holding {
  enum class Phase : uint8_t {
    kEnded,
    kListing,    // Its inventory is being taken.
    kRelisting,  // The same, but only because one of its drives has failed.
    kOpen,
  };

  Phase session = Phase::kOpen;
  bool confirmed = true;  // The node knows that it is published.
  bool on_ssd = false;
};

// Each enum goes from the best to the worst.
struct Standing {
  enum class Read : uint8_t { kFirst, kSlow, kInDoubt, kDisconnected, kHidden };
  enum class Key : uint8_t {
    kHeld,
    kInDoubt,    // Held, unless the writer cannot reach the node either.
    kUnsettled,  // The leader should soon know.
    kFree,
  };
  enum class Source : uint8_t {
    kSound,
    kSlow,
    kInDoubt,
    kLastResort,  // Only for what cannot be had elsewhere, and not often.
    kNone,
  };
  enum class Write : uint8_t {
    kGladly,
    kIfNeeded,
    kLastResort,  // Only for a writer that has lost the others, and so may be on its side of a split.
    kNever,
  };

  bool visible() const { return read != Read::kHidden; }

  // Whether to read it, and in what order.
  Read read = Read::kHidden;
  Source source = Source::kNone;  // For a repair.

  // Whether to count on it.
  Key key = Key::kFree;         // Against a Put of its key.
  bool counted = false;         // It is there, or is still being waited for, and so needs no repair.
  bool keeps_readable = false;  // It can be read now, and no stop of its node is known to be near.
  bool stands_in = false;       // It may take the place of another replica for good.
  bool leaving = false;         // Its node is draining, or may be emptying its drive. The gate knows of both.
  bool answers = false;         // Its node can be asked about it.
  bool away = true;             // For the status and the gate, which are told of failing trials separately.

  // Whether to write beside it.
  Write write = Write::kNever;
  bool relays = false;
  bool may_take_later = false;  // If not now, then once it has returned. A drain waits for that.
};

// It is inline, since each caller wants one answer and lookups ask for every replica.
inline Standing StandingOf(const Health& node, const Holding& replica) {
  using Payload = Health::Payload;
  using enum Standing::Read;
  if (replica.session == Holding::Phase::kEnded) return {};
  const bool open = replica.session == Holding::Phase::kOpen;
  const bool visible = node.present() && (open || replica.session == Holding::Phase::kRelisting);
  const bool failing = node.payload != Payload::kMoves;
  const bool stuck = node.payload >= Payload::kStuck;
  const bool long_stuck = node.payload == Payload::kLongStuck;
  Standing standing;
  standing.answers = open && node.reachable();
  const bool in_service = standing.answers && !node.restarting();
  const bool stays = in_service && !node.draining;

  standing.read = !visible                                             ? kHidden
                  : !node.connected                                    ? kDisconnected
                  : failing && !KVTARN_MUTANT("stuck_node_read_first") ? kInDoubt
                  : node.slow                                          ? kSlow
                                                                       : kFirst;

  standing.counted = !node.replace_now && !long_stuck && (open || !node.overdue);
  if (standing.answers && standing.counted) {
    standing.source = failing ? Standing::Source::kInDoubt
                      : (node.slow || node.lately_slow) && !KVTARN_MUTANT("slow_source_as_good")
                          ? Standing::Source::kSlow
                          : Standing::Source::kSound;
  } else if (standing.answers && stuck) {
    standing.source = Standing::Source::kLastResort;
  }

  // Trials show only what other nodes get from it. Clients may still read it, and a short fault may be over.
  if (visible && long_stuck && !node.still_sends && !KVTARN_MUTANT("stuck_node_holds_key")) {
    standing.key = Standing::Key::kInDoubt;
  } else if (standing.answers) {
    standing.key = Standing::Key::kHeld;
  } else if (visible ? !KVTARN_MUTANT("broken_connection_replaces")
                     : !node.present() && node.heard_elsewhere && !KVTARN_MUTANT("heard_holder_replaced")) {
    standing.key = Standing::Key::kUnsettled;
  }

  standing.keeps_readable =
      replica.confirmed && in_service && (!failing || KVTARN_MUTANT("bad_drive_trusts_stuck_node"));
  standing.stands_in = replica.confirmed && stays && (!failing || KVTARN_MUTANT("stuck_node_stands_in"));
  standing.leaving = node.draining || (replica.on_ssd && node.drive_in_doubt);
  standing.away = !in_service;

  if (stays) {
    standing.write = stuck                  ? Standing::Write::kLastResort
                     : failing || node.slow ? Standing::Write::kIfNeeded
                                            : Standing::Write::kGladly;
  }
  standing.relays = stays && !node.slow && (!failing || KVTARN_MUTANT("stuck_node_relays"));
  standing.may_take_later = (node.present() || (!node.gone() && !KVTARN_MUTANT("absent_node_is_no_node"))) &&
                            !node.draining && !node.retired &&
                            (!long_stuck || KVTARN_MUTANT("drain_waits_for_stuck_node"));
  return standing;
}

}  // namespace kvtarn::meta
