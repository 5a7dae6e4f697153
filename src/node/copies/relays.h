// Fan-out copies: fetched when they are first read, read while they are still arriving, and dropped once
// nobody reads them (docs/fan-out.md).
//
// Each read carries a leader's *plan*, which names the copy and its sources. Since readers cause the fetches,
// bytes come in the order of the prompt and no faster than they are wanted. A copy that has made room for
// another is simply fetched again, so a prompt may be larger than the room.
//
// Such a copy is never published and never leased, so the node needs no leader's word to drop it. Only pins
// protect its readers.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>

#include "node/copies/party_tally.h"
#include "node/copies/relay_fetch.h"
#include "node/replicas/sources.h"
#include "node/sessions/tickets.h"
#include "node/sessions/unlisted.h"

namespace kvtarn::node {

// The mover's transfers point into this object: stop them before destroying it.
class Relays {
 public:
  // A fetch holds a connection while it waits for its parent's. So each level of the trees has connections of
  // its own, or two nodes could each spend all theirs waiting for the other. Trees of four have seven levels
  // at 20,000 nodes.
  static constexpr size_t kLevels = 7;
  static constexpr size_t kFetchesPerLevel = 128;
  // Readers that feed readers have no fixed levels, so a node refuses another's read rather than keep it
  // waiting for one of these. Its own server's leave a quarter of them.
  static constexpr size_t kFetchesByBacklog = 512;
  static constexpr size_t kMostFetches = kLevels * kFetchesPerLevel + kFetchesByBacklog;
  // Beyond those, so that no tenant can keep the others from fetching.
  static constexpr size_t kFetchesOfAnyParty = 4;

  Relays(ReplicaTable& table, Sessions& sessions, ReservationQueue& reservation_queue, Unlisted& unlisted,
         const Tickets& tickets, Mover& mover, Outbox& outbox, const Timing& timing)
      : context_{table, sessions, outbox, mover, timing, [this](ReplicaId id) { WakeReadersOf(id); }},
        reservation_queue_(reservation_queue),
        unlisted_(unlisted),
        tickets_(tickets) {}

  // Until a read is pulled it is only *announced*: its copy is fetched if there
  // is room, and makes way for one that a reader is waiting for.
  std::unique_ptr<Source> Open(Instant now, const wire::Read& request, const Visitor& reader,
                               Store::Wake wake);

  bool needs_poll() const { return needs_poll_; }
  // A copy gets memory that is free, or that another gives up. Only in a full pool may it be *displacing*: it
  // then holds its room as a replica does, and the coldest replicas are evicted for it (eviction_rule.h).
  struct Room {
    uint64_t displaceable_bytes = 0;  // So much more can be made free by demotions.
    uint64_t headroom_bytes = 0;      // Copies that take no more than this need not give way to writers.
    uint64_t evictable_bytes = 0;     // While all copies fit in this, a new one may be displacing.
    bool writers_evict = false;       // Otherwise even displacing copies give way to them.
  };
  // A node that is draining makes no copy.
  void Poll(Instant now, bool draining, Room room);
  void Tick(Instant now, uint64_t link_bytes_per_s);

  // Of the copies that have space, or are waiting for it.
  uint64_t bytes() const { return bytes_; }
  uint64_t displacing_bytes() const { return displacing_bytes_; }
  // Whether the last Poll began a displacing copy.
  bool began_displacing() const { return began_displacing_; }
  uint64_t bytes_received() const { return context_.bytes_received; }
  uint64_t sources_failed() const { return context_.sources_failed; }

 private:
  class Relay;

  enum class Interest { kAnnounced, kWaiting };
  // Readers are told this, and no new fetch is tried, for a claim term.
  struct Failure {
    wire::TransferStatus status;
    Instant until;
  };
  // What all the plans for a copy have asked, taken together.
  struct Term {
    Instant expires;
    bool own;

    void Extend(const Term& other) { *this = {std::max(expires, other.expires), own || other.own}; }
  };
  // A copy that has space, or is waiting for it.
  struct Copy {
    ReplicaId id;
    Party payer;  // Its plan's tenant, and the token of the read that caused it.
    uint64_t bytes;
    bool displacing;
    size_t level;
    Instant used;
    std::pair<NamespaceId, GroupId> prompt;
    Duration feeding_time;  // To send it to all its children, at its plan's pace. A leaf has none.
    Term term;
    std::unique_ptr<RelayFetch> fetch;  // Until it has ended.
  };

  // Returns whether the reader has no more to wait for from this.
  bool Supply(Instant now, Relay& reader);
  // Whether a new copy can be begun. Without free space, all copies must then fit in `evictable_bytes`.
  bool MakeRoom(Party payer, uint64_t bytes, Interest spared, uint64_t evictable_bytes);
  // For a new copy, if others were to give up `freed_bytes`.
  bool HasSpace(uint64_t bytes, uint64_t freed_bytes = 0) const;
  void GiveWayToWriters(Instant now);
  bool IsUnread(const Copy& copy, Interest spared) const;
  std::deque<Copy>::iterator Drop(const std::deque<Copy>::iterator& copy);
  void Renew();
  void DropIdle(Instant now);
  void Fail(Instant now, ReplicaId id, wire::TransferStatus status);
  void Release(const Copy& copy);
  bool HasReaders(ReplicaId id, Interest least = Interest::kAnnounced) const;
  void WakeReadersOf(ReplicaId id);

  RelayFetch::Context context_;
  ReservationQueue& reservation_queue_;
  Unlisted& unlisted_;
  const Tickets& tickets_;
  absl::btree_map<ReplicaId, Failure> failures_;
  absl::btree_map<ReplicaId, Copy> fetching_;
  std::deque<Copy> sealed_;  // The oldest first. A reader's own is young again whenever it is asked for.
  absl::btree_map<ReplicaId, Term> renewals_;           // Since the last Tick.
  std::array<size_t, kLevels + 1> fetches_by_level_{};  // The last are by backlog.
  std::array<PartyTally, kLevels + 1> payers_fetches_;
  PartyTally payers_fetching_bytes_;
  uint64_t bytes_ = 0;  // Of both.
  uint64_t displacing_bytes_ = 0;
  PartyTally payers_bytes_;
  // Both by the order in which they came; and the second holds those whose copy has not been begun.
  absl::btree_map<std::pair<ReplicaId, uint64_t>, Relay*> readers_;
  absl::btree_map<uint64_t, Relay*> unsupplied_;
  uint64_t opened_ = 0;
  bool needs_poll_ = false;
  bool began_displacing_ = false;  // These three are as of the last Poll.
  bool draining_ = false;
  Room room_;
};

}  // namespace kvtarn::node
