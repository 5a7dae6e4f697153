// What a client has lately seen of each node that it uses.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "base/timing.h"
#include "peer/failed_fetch.h"
#include "wire/actor.h"

namespace kvtarn::client {

struct KnownNode {
  bool InDoubt(Instant now) const { return unreachable || record.InDoubt(now); }

  Address address;
  // When bytes or a reminder last came from it.
  Instant heard_at = Instant::min();
  // While it is in doubt, readers prefer other sources. After a failure, writers ask for other nodes.
  SourceRecord record = {};
  // It has not answered since it failed (prober.h); and a probe has failed as well.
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

  // A connection to it has broken or hung.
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
