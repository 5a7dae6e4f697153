// This node's part in the trials of others (trials.h): it reads a node's sample, and writes back what it got.
// In a trial for a client's report, it only reads, and tells the server that asked whether it could.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "node/trials/unpack_check.h"
#include "peer/mover.h"
#include "wire/outbox.h"

namespace kvtarn::node {

class Examiner {
 public:
  Examiner(Mover& mover, Outbox& outbox) : mover_(mover), outbox_(outbox) {}

  // It ignores an order if it has too many, or is still writing to that node. That node will ask again.
  void Begin(Instant now, const Address& server, const wire::TrialOrder& order);
  // Ends the transfers that hang. One that only crawls, as when packets are lost, goes on.
  void Tick(Instant now);

 private:
  struct Trial {
    std::vector<std::byte> bytes;
    Address writes_to;  // Once it has read the sample.
    TransferId transfer{};
    Instant give_up_at;
    uint64_t moved_bytes = 0;  // By that transfer, as of the last tick.
  };

  void Report(const Address& server, const wire::TrialOrder& order, bool passed);
  void WriteBack(Instant now, const wire::TrialOrder& order);

  Mover& mover_;
  Outbox& outbox_;
  UnpackCheck unpack_check_{mover_, outbox_};
  absl::btree_map<uint64_t, Trial> trials_;  // By id. Each has a transfer under way.
};

}  // namespace kvtarn::node
