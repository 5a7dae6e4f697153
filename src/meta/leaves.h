// The restarts that the gate has allowed lately, in the order in which they came to this server.
//
// The server only keeps the list. Whoever asks the gate judges it (launch/restart_gate.h).
#pragma once

#include <vector>

#include "base/time.h"
#include "wire/admin.pb.h"

namespace kvtarn::meta {

class Leaves {
 public:
  // Time for the asker to stop its servers, and for the pool to notice. From then on their absence says no.
  static constexpr Duration kTerm = 10s;

  // As StatusRequest::leave says. One for which there is no room is not listed, and its asker says no.
  void Receive(Instant now, const wire::Leave& leave);
  void Report(Instant now, wire::MetaStatus& status) const;

 private:
  struct Entry {
    wire::Leave leave;
    Instant until;
  };

  std::vector<Entry> entries_;
};

}  // namespace kvtarn::meta
