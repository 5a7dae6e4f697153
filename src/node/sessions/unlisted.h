// Tells the leaders of space that is taken here and that no index lists, for as long as it is taken, so that
// they can charge it to a quota: fan-out copies, and freed replicas that a reader still pins.
#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "node/sessions/sessions.h"

namespace kvtarn::node {

class Unlisted {
 public:
  Unlisted(const ReplicaTable& table, Sessions& sessions) : table_(table), sessions_(sessions) {}

  // Its first report is not kept for the next heartbeat.
  void Add(ReplicaId id) {
    if (ids_.insert(id).second) unreported_.push_back(id);
  }
  void ReportNew() {
    for (const ReplicaId id : std::exchange(unreported_, {})) Report(id);
  }
  // With each heartbeat.
  void ReportAll() {
    unreported_.clear();
    absl::erase_if(ids_, [&](ReplicaId id) { return !Report(id); });
  }

 private:
  // Returns whether it still takes space.
  bool Report(ReplicaId id) {
    const Replica* replica = table_.FindEvenIfPinned(id);
    if (replica == nullptr) return false;
    if (!sessions_.IsOpen(replica->object.key)) return true;
    auto& report = sessions_.Tell(replica->object.key, &wire::Message::add_unlisted_replicas);
    report.set_replica(Raw(id));
    report.set_size_bytes(replica->object.piece_bytes());
    report.set_freed(replica->state == ReplicaState::kFreeing);
    return true;
  }

  const ReplicaTable& table_;
  Sessions& sessions_;
  absl::btree_set<ReplicaId> ids_;
  std::vector<ReplicaId> unreported_;
};

}  // namespace kvtarn::node
