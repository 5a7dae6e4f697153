// Which nodes the clients say that they cannot reach, though this server hears them (client/prober.h).
//
// It is for the status and the restart gate. Each Put avoids what its own client cannot reach, and no more.
// Every connection has room for one report, so that no client's can crowd out another's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

class Reachability {
 public:
  Reachability(const Fleet& fleet, const Timing& timing) : fleet_(fleet), timing_(timing) {}

  // Replaces the client's last report. Returns the addresses in it at which this server hears no node either.
  std::vector<std::string> Hear(Instant now, const Address& client, const wire::UnreachableNodes& report);
  void Disconnected(const Address& client) { reports_.erase(client); }

  // Adds to the nodes that the status lists.
  void Report(Instant now, wire::MetaStatus& status) const;

 private:
  struct ClientReport {
    Instant heard_at;
    std::vector<NodeId> nodes;
  };

  const Fleet& fleet_;
  const Timing timing_;
  absl::flat_hash_map<Address, ClientReport> reports_;
};

}  // namespace kvtarn::meta
