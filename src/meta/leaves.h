// The restarts that the gate has allowed lately, in the order in which they came to this server.
//
// The server only keeps the list. Whoever asks the gate judges it (launch/restart_gate.h).
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "meta/control/record.h"
#include "wire/admin.pb.h"
#include "wire/leave.h"

namespace kvtarn::meta {

class Leaves {
 public:
  static constexpr Duration kTerm = wire::kLeaveTerm;

  // As StatusRequest::leave says. One for which there is no room is not listed, and its asker says no.
  void Receive(Instant now, const wire::Leave& leave);
  // A closed pool gives every server leave, until a metadata server starts.
  void Close(const PoolRecord& record) { closed_with_ = record.servers; }
  void Open() { closed_with_.reset(); }
  // Every server forgets the order then. If only the newcomer did, its loss would close the pool again.
  void OpenIfOneHasStarted(const PoolRecord& record);
  void Report(Instant now, wire::MetaStatus& status) const;

 private:
  struct Entry {
    wire::Leave leave;
    Instant until;
  };

  std::vector<Entry> entries_;
  std::optional<std::vector<ServerRecord>> closed_with_;
};

}  // namespace kvtarn::meta
