// Whether the ways into this metadata server are dropping or delaying packets, as the nodes' heartbeats show.
// Its pongs say so, and its callers then spare it all that they can (peer/routes.h).
//
// A cut makes no heartbeat late, since none arrives. A pause of this server, or the end of a cut, makes many
// late at one moment. So it takes many in each of several spans in a row.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/timing.h"

namespace kvtarn::meta {

class Congestion {
 public:
  explicit Congestion(const Timing& timing) : period_(timing.node_heartbeat) {}

  void NoteHeartbeat(Instant now, uint64_t incarnation);
  bool Holds(Instant now) const { return now < until_; }

 private:
  void EndSpan(Instant now);

  const Duration period_;
  absl::flat_hash_map<uint64_t, Instant> heard_at_;
  Instant span_ends_at_ = Instant::min();
  size_t heard_ = 0;  // In this span.
  size_t late_ = 0;   // Of those.
  int bad_spans_ = 0;
  Instant until_ = Instant::min();
};

}  // namespace kvtarn::meta
