// The promise that space under an unexpired lease is never freed, checked in true time when the space is
// freed.
#pragma once

#include "sim/ledger.h"
#include "sim/settings.h"

namespace kvtarn::sim {

class Leases {
 public:
  Leases(Scheduler& scheduler, const Settings& settings) : scheduler_(scheduler), settings_(settings) {}

  // A leader has answered. The lease counts whether or not the answer arrives. It runs on the reader's clock,
  // and from the latest moment at which the reader can have asked.
  void Granted(ReplicaFacts& replica, const Process& reader, Time arrived_at, Duration term) {
    const Time until = arrived_at + reader.TrueLength(std::min(term, settings_.timing.max_lease));
    replica.leased_until = std::max(replica.leased_until, until);
    Check(replica);
  }

  // Its node has let go of it. To lose one in a crash is not to free it.
  void Freed(ReplicaFacts& replica) {
    scheduler_.Trace(replica.node->name(), " frees replica ", Raw(replica.id));
    replica.freed_at = scheduler_.now();
    Check(replica);
  }

 private:
  void Check(const ReplicaFacts& replica) {
    if (replica.held || replica.freed_at == kNotYet || replica.freed_at >= replica.leased_until) return;
    scheduler_.Fail("lease", replica.node->name(), " freed replica ", Raw(replica.id), " at ",
                    ToSeconds(replica.freed_at), ", and it is leased until ",
                    ToSeconds(replica.leased_until));
  }

  Scheduler& scheduler_;
  const Settings& settings_;
};

}  // namespace kvtarn::sim
