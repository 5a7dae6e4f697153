// What a client has lately seen of each node that it uses.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "base/timing.h"
#include "wire/actor.h"

namespace kvtarn::client {

struct KnownNode {
  Address address;
  // When bytes or a reminder last came from it.
  Instant heard_at = Instant::min();
  // When a range from it was last overdue, unless one has come in time since. Readers prefer other sources.
  Instant late_at = Instant::min();
  // When a connection to it last broke or hung. Writers ask for other nodes.
  Instant failed_at = Instant::min();
  // It has not answered since (prober.h); and a probe has failed as well.
  bool unreachable = false;
  bool failed_probe = false;
  // When the latest probe, or else the transfer, failed.
  Instant tried_at = Instant::min();
  // When the metadata servers were last told that it is slow.
  Instant reported_at = Instant::min();
};

class KnownNodes {
 public:
  explicit KnownNodes(const Timing& timing) : timing_(timing) {}

  // The reference is good until Trim.
  KnownNode& operator[](const Address& address);
  // Only while no call is in flight. Addresses come and go, and what is forgotten is soon learned again.
  void Trim();

  // A node that is avoided makes no news, so this is forgotten soon, and the node gets another try.
  bool IsLate(Instant now, const KnownNode& node) const {
    return node.unreachable || node.late_at > now - timing_.node_heartbeat;
  }

  void NoteFailure(Instant now, KnownNode& node);
  // Those that have failed so recently that the leaders may not know yet.
  std::vector<Address> Failed(Instant now) const;
  // Those and all that are `unreachable`, and perhaps others that have failed. The latest is last.
  const std::vector<KnownNode*>& failed() const { return failed_; }
  // It is no longer `unreachable`.
  void StopAvoiding(const Address& address);

 private:
  const Timing timing_;
  absl::node_hash_map<Address, KnownNode> nodes_;
  std::vector<KnownNode*> failed_;
};

}  // namespace kvtarn::client
