// The restarts that the gate has allowed lately, in the order in which they came to this server.
//
// The server only keeps the list. Whoever asks the gate judges it (launch/restart_gate.h).
#pragma once

#include <vector>

#include "base/time.h"
#include "wire/admin.pb.h"
#include "wire/leave.h"

namespace kvtarn::meta {

class Leaves {
 public:
  static constexpr Duration kTerm = wire::kLeaveTerm;

  // As StatusRequest::leave says. One for which there is no room is not listed, and its asker says no.
  void Receive(Instant now, const wire::Leave& leave);
  // A closed pool gives every server leave, until this one restarts.
  void set_closed(bool closed) { closed_ = closed; }
  void Report(Instant now, wire::MetaStatus& status) const;

 private:
  struct Entry {
    wire::Leave leave;
    Instant until;
  };

  std::vector<Entry> entries_;
  bool closed_ = false;
};

}  // namespace kvtarn::meta
