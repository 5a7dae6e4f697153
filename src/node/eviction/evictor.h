// Proposes one tier's coldest replicas to their leaders. It frees nothing itself (R7).
#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "base/timing.h"
#include "node/eviction/recency.h"
#include "node/sessions/sessions.h"

namespace kvtarn::node {

// How much space is wanted, beyond what is free.
struct Shortfall {
  uint64_t needed_bytes = 0;         // Writers are waiting for it.
  uint64_t ahead_bytes = 0;          // It would restore the headroom...
  uint64_t ahead_limit = 0;          // ...which is not worth freeing more than this for.
  uint64_t ahead_room = UINT64_MAX;  // Nor more than the next tier has room for.
  size_t most_proposals = 4096;
  bool await_demotions = true;   // Otherwise they do not count toward what is needed.
  bool overrides_wishes = true;  // Not if only fan-out copies wait.
};

// `headroom_bytes` is how far eviction is to run ahead of the writers.
Shortfall ShortfallOf(uint64_t free_bytes, uint64_t waiting_bytes, uint64_t headroom_bytes);

// Large objects leave gaps that come and go, so those do not count as room.
inline bool CountsAsFull(uint64_t used_bytes, uint64_t capacity_bytes) {
  return used_bytes > capacity_bytes - capacity_bytes / 8;
}

// Each published replica is in one of three places: in the recency order, proposed, or set aside for a while.
// So a replica that cannot go, because it is leased or its leader is silent, never holds up the next.
class Evictor {
 public:
  // As EvictionRule::WishFor.
  using WishFor = std::function<std::optional<wire::Eviction::Demotion>(Replica& replica, Instant now)>;

  Evictor(ReplicaTable& table, Sessions& sessions, const Timing& timing, WishFor wish_for)
      : table_(table), sessions_(sessions), timing_(timing), wish_for_(std::move(wish_for)) {}

  // The replica counts as used at `when`.
  void Published(Replica& replica, Instant when);
  // At the rank that it already has.
  void Restored(Replica& replica) { recency_.Insert(replica); }
  // Makes it the next to go, until it is used again.
  void Shun(Replica& replica) { recency_.Shun(replica); }
  // Has a spare proposed at the end of this turn, whether or not space is wanted.
  void Offer(const Replica& replica) { offered_.push_back(replica.id); }
  // The leader has answered its proposal with an order to demote it.
  void Demoting(const Replica& replica);
  // It has become a spare. Its proposal is repeated at the end of this turn, unless it is freed first.
  void Demoted(const Replica& replica) { demoted_.push_back(replica.id); }
  void Credit(Replica& replica) { recency_.Credit(replica); }
  void Used(Replica& replica, Instant now) { recency_.Used(replica, now); }
  void Kept(Replica& replica, const wire::Verdict& verdict, Instant now);
  // Before the replica is dropped.
  void Forget(const Replica& replica);

  // Returns when to call again.
  Instant Poll(Instant now, const Shortfall& shortfall);
  // Repeats unanswered proposals. Others are proposed in place of those on their way to a drive that is
  // `held_up`.
  void Tick(Instant now, const std::function<bool(DriveId)>& held_up = nullptr);

  // The next to go, if there is one.
  Replica* Coldest() const { return recency_.Coldest(); }
  // How long the next replica to go has been idle.
  Duration Age(Instant now) const { return recency_.Age(now); }
  // The same for NodeStats::eviction_age_us, in a tier that is so full.
  uint64_t ReportedAge(Instant now, uint64_t used_bytes, uint64_t capacity_bytes) const;
  // The proposals that will free nothing until the disk has written them.
  size_t demotions() const { return demotions_; }
  uint64_t demoting_bytes() const { return demoting_bytes_; }

 private:
  struct Proposal {
    Instant sent;
    Epoch sent_in{};
    int repeats = 0;  // To that leader, with no answer.
    // Zero once it is overdue: then others are proposed in its place.
    uint64_t expected_bytes = 0;
    uint64_t demoting_bytes = 0;
    bool held_up = false;  // By its drive, as of the last Tick.
  };

  void Propose(Replica& replica, Instant now);
  // Returns false, having sent nothing, if the replica must stay. Its proposal is then to be retracted.
  [[nodiscard]] bool Send(Replica& replica, Proposal& proposal, Instant now);
  void Retract(const Replica& replica, Instant now);
  void SetDemoting(Proposal& proposal, uint64_t bytes);
  void SetAside(const Replica& replica, Instant until) { aside_.emplace(until, replica.id); }
  uint64_t FootprintOf(const Replica& replica) const {
    return table_.space(replica.tier, replica.drive).Footprint(replica.object.piece_bytes());
  }
  // Returns whether there was one.
  bool EndProposal(ReplicaId id);
  bool BeingCopied(const Replica& replica) const;
  bool OutlivesCounterpart(const Replica& replica) const;
  bool CanAskAbout(const Replica& replica) const;

  ReplicaTable& table_;
  Sessions& sessions_;
  Timing timing_;
  WishFor wish_for_;
  Recency recency_;
  absl::btree_map<ReplicaId, Proposal> proposals_;
  std::vector<ReplicaId> demoted_;
  std::vector<ReplicaId> offered_;
  uint64_t expected_bytes_ = 0;
  size_t held_up_ = 0;         // These proposals do not count toward Shortfall::most_proposals.
  bool writers_wait_ = false;  // These two are as of the last Poll.
  bool overrides_wishes_ = false;
  // Since a replica was last freed: for how long leaders have been declining by wish, and when one last did.
  Duration held_by_wishes_{};
  std::optional<Instant> last_wish_at_;
  size_t demotions_ = 0;
  uint64_t demoting_bytes_ = 0;
  absl::btree_set<std::pair<Instant, ReplicaId>> aside_;  // May name replicas that have gone.
  // Leaders with an overdue proposal. They get no new ones, or a stall would end with the node emptied.
  absl::btree_set<Address> silent_;
};

}  // namespace kvtarn::node
