// What a client has learned from its own transfers: how fast they usually run, and which nodes to keep away
// from for a moment.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/timing.h"
#include "wire/actor.h"

namespace kvtarn::client {

class NodeHealth {
 public:
  explicit NodeHealth(const Timing& timing) : timing_(timing) {}

  void NoteFinished(uint64_t bytes, Duration took);
  // Whether a transfer that has moved `bytes` in `elapsed` is far behind the usual pace.
  bool Slow(uint64_t bytes, Duration elapsed) const;

  void Suspect(Instant now, const Address& node);
  bool IsSuspect(Instant now, const Address& node) const;
  std::vector<Address> Suspects(Instant now) const;

 private:
  const Timing timing_;
  double usual_seconds_per_byte_ = 1e-8;  // Cautious until measured.
  absl::btree_map<Address, Instant> suspect_until_;
};

}  // namespace kvtarn::client
