// Holds a confirmed Remove to its promise: no earlier object of the key is shown again, unless its leader
// had trouble with etcd, the shard has been rebuilt since, and it came from a node that the leader could not
// hear at the time, or from an SSD that failed or was rolled back.
//
// It is enough that any other node offers such an object in an inventory, or would if it were asked. Whether
// the leader then turns it down is the second line of defence.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/absences.h"

namespace kvtarn::sim {

class Removes {
 public:
  Removes(Scheduler& scheduler, Network& network, Ledger& ledger, Absences& absences, EtcdCluster& etcd);

  // The leader has just confirmed a Remove that first reached a server at `began_at`.
  void Confirmed(const Key& key, Time began_at, const Process& leader);
  void CheckShown(const ObjectFacts& object, Time asked_at);

 private:
  struct Remove {
    Time began_at;
    Time confirmed_at;
    bool etcd_failed;
    std::vector<const Process*> absent;

    bool Excuses(const ReplicaFacts& replica) const {
      return replica.on_stale_disk || std::ranges::count(absent, replica.node) > 0;
    }
    // Whether the object is one that it removed, and that has had no excuse to come back.
    bool Bars(const ObjectFacts& object) const;
  };

  void CheckOffer(const ReplicaFacts& replica);

  Scheduler& scheduler_;
  Network& network_;
  Ledger& ledger_;
  Absences& absences_;
  EtcdCluster& etcd_;
  absl::flat_hash_map<Key, std::vector<Remove>> removes_;
};

}  // namespace kvtarn::sim
