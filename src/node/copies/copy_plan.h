// What a leader's plan asks of one relay.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "wire/payload.pb.h"

namespace kvtarn::node {

struct CopyPlan {
  // Readers feed readers, and its sources were chosen by their backlogs.
  bool by_backlog() const { return own && bytes_per_s == 0; }

  wire::Object object;
  std::vector<wire::Location> sources;  // The copies above it in its tree, and then the replicas.
  size_t relays_above = 0;
  uint64_t tenant = 0;  // These five are as in wire::Plan.
  bool charged = false;
  bool passes_on = false;
  bool own = false;
  bool into_full_pool = false;
  uint64_t bytes_per_s = 0;  // As in wire::Plan.
  Instant made_at;           // At the earliest.
  Instant expires;
};

// Nothing unless the read carries a plan that names its key and its copy, and has not expired. `stamp` is
// this node's for `now` (node/sessions/tickets.h), so a plan for another node, or for an earlier life of this
// one, counts as expired.
std::optional<CopyPlan> PlanOf(const wire::Read& read, Instant now, uint64_t stamp);

}  // namespace kvtarn::node
