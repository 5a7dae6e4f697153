// When a shard was entitled to give up a node's replicas (R10, R11), judged from outside: by the heartbeats
// that its leaders received, and by etcd.
#pragma once

#include <absl/container/btree_map.h>

#include "base/key.h"
#include "sim/etcd.h"
#include "sim/ledger.h"
#include "sim/settings.h"

namespace kvtarn::sim {

class Absences {
 public:
  Absences(Scheduler& scheduler, Network& network, EtcdCluster& etcd, const Settings& settings);

  // The node has gone unheard by a leader of the key's shard, or not reported to a rebuilt one, for a whole
  // grace period.
  bool WrittenOffSince(const Key& key, const Process& node, Time since);
  // The server has gone without a heartbeat that it could believe, for long enough to call the node absent.
  bool SeemedAbsentSince(const Process& server, const Process& node, Time since);
  // Whether, at some moment since then, the server as leader of the key's shard may have had to hide the
  // node's replicas: the node seemed absent, said that it could send no payload, or had yet to give an
  // inventory.
  bool HiddenSince(const Process& server, const Key& key, const Process& node, Time since);
  bool RebuiltSince(const Key& key, Time since) const { return shards_[IndexOf(key)].emptied_at >= since; }
  // When the node first sent that shard an inventory after `since`, if it has.
  Time FirstInventorySince(const Key& key, const Process& node, Time since);

 private:
  struct Standing {
    Time written_off_at = kNotYet;
    Epoch attached_in{};
    std::vector<Time> inventories;
    // Of the latest inventory that was asked for.
    uint64_t session = 0;
    uint64_t incarnation = 0;
    Time open_since = Time::max();  // That session, unless the leader has since heard another incarnation.
  };
  // Of one node, at one metadata server.
  struct Hearing {
    Time heard_at{};
    Time absent_at = kNotYet;
    uint64_t incarnation = 0;
    // After a heartbeat of an earlier life, the true ones may be disbelieved until the node has been absent.
    Duration doubted_for{};
    Time mute_until = kNotYet;  // Its heartbeats have said that no examiner gets its sample.
  };
  struct Shard {
    const Process* leader = nullptr;
    Time leader_started_at{};
    Epoch emptied_in{};
    Time emptied_at = kNotYet;
    absl::btree_map<size_t, Standing> nodes;
  };

  size_t IndexOf(const Key& key) const { return Raw(ShardOf(key, settings_.shards)); }
  void Received(const Packet& packet);
  void Sent(const Packet& packet);
  void FollowEtcd();
  void Judge(Shard& shard, size_t node);
  bool LeaderHearsAnother(const Shard& shard, size_t node, const Standing& standing);

  Scheduler& scheduler_;
  Network& network_;
  EtcdCluster& etcd_;
  const Settings& settings_;
  std::vector<Shard> shards_;
  absl::btree_map<std::pair<size_t, size_t>, Hearing> hearings_;  // By metadata server and node.
};

}  // namespace kvtarn::sim
