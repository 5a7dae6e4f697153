// How long a copy waits for a source that has fallen silent (docs/transfers.md#lost-packets).
//
// Nothing tells a source that is stuck from one whose packets are being lost, and TCP's pauses have no bound.
// So no one limit will do. A copy waits in proportion to what giving up would throw away. On a sound link
// that is next to nothing, and it soon turns to another source.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/timing.h"
#include "peer/limits.h"
#include "wire/outbox.h"

namespace kvtarn::node {

class Patience {
 public:
  explicit Patience(const Timing& timing) : stall_(timing.write_stall) {}

  // Beyond Timing::write_stall, for a copy whose bytes so far have taken as long as `spent`.
  Duration ExtraFor(const Address& source, Duration spent) const;
  // It may only take longer than that to dial, so the next copies from it wait longer.
  void GaveUpOn(Instant now, const Address& source);
  void GotAllFrom(const Address& source) { silences_.erase(source); }

 private:
  struct Silences {
    int count = 0;
    Instant last_at;
  };

  Duration stall_;
  absl::flat_hash_map<Address, Silences> silences_;
};

}  // namespace kvtarn::node
