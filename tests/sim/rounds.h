// R9 itself, checked against etcd. A breach may take several more faults to harm a client, and shows here at
// once.
#pragma once

#include <absl/container/btree_map.h>

#include "base/key.h"
#include "sim/etcd.h"

namespace kvtarn::sim {

class Rounds {
 public:
  Rounds(Scheduler& scheduler, Network& network, EtcdCluster& etcd, uint32_t shard_count);

  // A server may answer only if etcd has named it the key's leader since the request arrived.
  void CheckAnswer(const Process& server, const Key& key, Time arrived_at);

 private:
  struct Shard {
    absl::btree_map<Address, Time> led_until;
    // For the present epoch: what its leader inherited as committed, and what each copy has acknowledged.
    std::optional<uint64_t> inherited;
    absl::btree_map<Incarnation, uint64_t> acknowledged;
  };

  void FollowEtcd(const meta::PoolRecord& before);
  void Sent(const wire::Replication& frame);

  Scheduler& scheduler_;
  EtcdCluster& etcd_;
  std::vector<Shard> shards_;
};

}  // namespace kvtarn::sim
