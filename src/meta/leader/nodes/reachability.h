// Which nodes the clients say that they cannot reach, though this server hears them (client/prober.h).
//
// It is for the status and the restart gate. Each Put avoids what its own client cannot reach, and no more.
// The room on those nodes is none for that client, whose Puts may therefore evict from others.
// Every connection has room for one report, so that no client's can crowd out another's.
//
// A report may be a lie. So it picks the examiner of a trial (node/trials/trials.h): the node on the client's
// machine, if there is one. If that node cannot read from the other either, the cut is *confirmed*. Otherwise
// it is only *claimed*, and that only if the client may write.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/random.h"
#include "meta/leader/nodes/fleet.h"
#include "wire/outbox.h"

namespace kvtarn::meta {

class Reachability {
 public:
  // However many report, no node examines or is examined more often than this, for one server.
  static constexpr Duration kLeastGap = 500ms;

  Reachability(const Fleet& fleet, const Timing& timing, Random& random)
      : fleet_(fleet), timing_(timing), random_(random) {}

  // Replaces the client's last report with the message's. Tells it of the addresses at which this server
  // hears no node either.
  void Hear(Instant now, const Address& client, const wire::Message& message, Outbox& outbox);
  void Hear(NodeId examiner, const wire::TrialResult& result);
  void Disconnected(const Address& client) { reports_.erase(client); }

  // Those that the client has lately reported.
  std::vector<NodeId> CutOffFrom(Instant now, const Address& client) const;
  // Adds to the nodes that the status lists.
  void Report(Instant now, wire::MetaStatus& status) const;

 private:
  struct ClientReport {
    Instant heard_at;
    std::vector<NodeId> nodes;
    std::optional<NodeId> examiner;
    bool read_only = false;
  };
  // Between an examiner and a node that the clients on its machine report.
  struct Path {
    Instant reported_at;
    Instant tried_at = Instant::min();
    bool failed = false;
  };
  struct Examiner {
    Instant free_at = Instant::min();
    absl::btree_map<NodeId, Path> paths;
  };

  void OrderTrial(Instant now, const ClientReport& report, Outbox& outbox);
  wire::NodeStatus::Cut CutOf(const ClientReport& report, NodeId node) const;
  bool IsCurrent(Instant now, Instant heard_at) const { return now - heard_at <= 2 * timing_.node_absent; }

  const Fleet& fleet_;
  const Timing timing_;
  Random& random_;
  absl::flat_hash_map<Address, ClientReport> reports_;
  absl::flat_hash_map<NodeId, Examiner> examiners_;
  absl::flat_hash_map<NodeId, Instant> examined_at_;
};

}  // namespace kvtarn::meta
