// Finds out, in the background, when a node that has failed this client can be reached again.
//
// A node may be cut off from a client while the metadata servers hear it well, as when a rack loses the other
// racks. They would go on sending the client there. So the client regards a node that has failed it as
// unreachable, and says so in each claim, until one of these happens:
//
// - A probe succeeds, so that no call has to risk the node to find out. It opens a new connection. If that
//   works it reads the node's sample, with a long request, since a path may lose only large packets.
// - A metadata server says that it does not hear the node either, and so will send nobody there.
//
// A node that fails a probe as well is reported to every metadata server, for `kvtarn status` and the gate.
#pragma once

#include <absl/container/btree_map.h>

#include "client/known_nodes.h"
#include "client/pending_requests.h"
#include "peer/mover.h"

namespace kvtarn::client {

class Prober {
 public:
  Prober(KnownNodes& nodes, Mover& mover, PendingRequests& pending_requests, const Timing& timing,
         uint64_t machine)
      : nodes_(nodes),
        mover_(mover),
        pending_requests_(pending_requests),
        timing_(timing),
        machine_(machine) {}

  void Receive(const wire::Message& message);
  Instant Poll(Instant now);

  // For good. The probes that are under way take a moment to end.
  void Stop();
  bool stopping() const { return stopped_ && !probes_.empty(); }

 private:
  struct Probe {
    TransferId transfer;
    Instant give_up_at;
    std::vector<std::byte> sample = {};  // Empty until the node has answered the handshake.
    uint64_t moved_bytes = 0;
  };

  Instant StartProbes(Instant now);
  void ReadSample(Instant now, const Address& address);
  void Finish(Instant now, const Address& address, bool answered);
  Instant Report(Instant now);

  KnownNodes& nodes_;
  Mover& mover_;
  PendingRequests& pending_requests_;
  const Timing timing_;
  const uint64_t machine_;
  absl::btree_map<Address, Probe> probes_;
  std::vector<Address> reported_;  // In the latest report.
  Instant report_due_ = kNever;
  bool stopped_ = false;
};

}  // namespace kvtarn::client
