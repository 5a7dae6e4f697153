// Empties a node or a drive: asks the leaders to move its replicas elsewhere, a window of them at a time.
#pragma once

#include <absl/container/btree_map.h>

#include <bitset>

#include "base/timing.h"
#include "node/sessions/sessions.h"

namespace kvtarn::node {

class Drainer {
 public:
  Drainer(ReplicaTable& table, Sessions& sessions, const Timing& timing)
      : table_(table), sessions_(sessions), timing_(timing) {}

  bool draining() const { return draining_; }
  void SetDraining(bool draining);
  // The same for the replicas of one drive.
  void SetEvacuating(DriveId drive, bool evacuating) { evacuating_[Raw(drive)] = evacuating; }

  void Kept(const Replica& replica, const wire::Verdict& verdict, Instant now);
  void Poll(Instant now);

 private:
  struct Leaving {
    Instant since;
    Instant next_ask;
  };

  bool MustLeave(const Replica& replica) const {
    return draining_ || (replica.tier == wire::SSD && evacuating_[Raw(replica.drive)]);
  }
  void Refill(Instant now, uint64_t window_bytes);

  ReplicaTable& table_;
  Sessions& sessions_;
  Timing timing_;
  bool draining_ = false;
  std::bitset<kMaxDrives> evacuating_;
  ReplicaId cursor_{};  // Goes round the table until it is empty.
  absl::btree_map<ReplicaId, Leaving> window_;
};

}  // namespace kvtarn::node
