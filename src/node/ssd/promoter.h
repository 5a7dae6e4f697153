// Asks the leaders to promote the SSD replicas that are being read again, a window of them at a time.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/timing.h"
#include "node/sessions/sessions.h"

namespace kvtarn::node {

class Promoter {
 public:
  Promoter(ReplicaTable& table, Sessions& sessions, const Timing& timing)
      : table_(table), sessions_(sessions), patience_(timing.resend) {}

  // Ignored if too many wait already: its readers will be back.
  void Add(ReplicaId id);
  void Poll(Instant now);

 private:
  // Forgets the promotions that are over or were never granted. Returns the size of the rest.
  uint64_t Prune(Instant now);

  ReplicaTable& table_;
  Sessions& sessions_;
  Duration patience_;
  std::deque<ReplicaId> waiting_;
  absl::btree_map<ReplicaId, Instant> asked_;
};

}  // namespace kvtarn::node
