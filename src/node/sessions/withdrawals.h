// A node's part in a Remove: sees to it that no inventory will offer the key's earlier objects, even after a
// restart, and then says so. Their replicas may be under a lease, so they stay readable until they are freed.
//
// It also keeps the horizons of the memory and of each drive (meta/leader/removal/bars.h). One is raised only
// once all that it speaks for has been durably withdrawn, so it may be too low after a crash, but never too
// high. What release 0.2.0 has left has none: it is *undated*. The leaders judge what it holds from before
// their horizons, and it gets its own once every shard has attached, and all that they refused has gone.
#pragma once

#include <absl/container/btree_map.h>

#include "node/replicas/reservation_queue.h"
#include "node/sessions/sessions.h"
#include "node/sessions/verdict_poller.h"
#include "node/ssd/ssd_tier.h"

namespace kvtarn::node {

class Withdrawals {
 public:
  Withdrawals(ReplicaTable& table, Sessions& sessions, ReservationQueue& reservation_queue, SsdTier& ssd,
              VerdictPoller& verdict_poller)
      : table_(table),
        sessions_(sessions),
        reservation_queue_(reservation_queue),
        ssd_(ssd),
        verdict_poller_(verdict_poller) {}

  void Begin(Instant now, const Address& from, const wire::Withdrawal& request);
  // Answers those that the disk has finished with. Returns whether the drives have new work.
  bool Poll();

  // Asks about undated replicas that may have been refused.
  void Tick();

  // For each replica of an inventory. Withdraws it if a Remove that the shard has forgotten may have taken
  // it, or else returns what to tell the leader of it.
  wire::Inventory::Dating Review(Instant now, ShardId shard, Birth horizon, Replica& replica);
  // Every replica of the shard has been reviewed against this horizon.
  void Attached(const wire::Attached& attached, Birth horizon);
  // Its leader says that it is in the index.
  void Listed(ShardId shard, const Replica& replica);
  void RestoreMemoryHorizons(std::optional<Horizons> horizons) {
    memory_horizons_ = std::move(horizons);
    memory_kept_ = true;
  }
  // Whether a restart could find the memory or a drive without horizons.
  bool undated() const { return !memory_horizons_ || HasUndatedDrive(); }
  const std::optional<Horizons>& memory_horizons() const { return memory_horizons_; }

 private:
  // Of one shard's undated replicas, those that have been offered and are not known to be listed or gone.
  struct Doubts {
    absl::btree_map<ReplicaId, wire::Inventory::Dating> replicas;
    bool all_taken = false;
  };

  void Reach(ShardId shard, Birth horizon);
  bool HasUndatedDrive() const;
  wire::Inventory::Dating DatingOfUndated(ShardId shard) const;
  void Withdraw(Instant now, Replica& replica);
  bool IsDurable(const wire::Withdrawal::Removed& removed) const;
  bool IsDurable(ReplicaId id) const;
  // Returns whether the drives have new work.
  bool DateTheUndated();

  ReplicaTable& table_;
  Sessions& sessions_;
  ReservationQueue& reservation_queue_;
  SsdTier& ssd_;
  VerdictPoller& verdict_poller_;
  // By shard. A leader has one batch out at a time, so a new one replaces the last.
  absl::btree_map<uint32_t, wire::Withdrawal> unanswered_;
  Horizons reached_;  // By all that this process holds.
  std::optional<Horizons> memory_horizons_ = Horizons();
  bool memory_kept_ = false;
  // By shard: what must leave the catalogues before the drives are told what has been reached.
  absl::btree_map<ShardId, std::vector<ReplicaId>> erasing_;
  absl::btree_map<ShardId, Doubts> doubts_;
};

}  // namespace kvtarn::node
