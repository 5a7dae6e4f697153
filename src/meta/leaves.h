// The restarts that the gate has allowed lately, in the order in which they came to this server.
//
// The server only keeps the list. Whoever asks the gate judges it (launch/restart_gate.h).
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "base/time.h"
#include "meta/control/record.h"
#include "wire/admin.pb.h"
#include "wire/leave.h"
#include "wire/replication.pb.h"

namespace kvtarn::meta {

class Leaves {
 public:
  static constexpr Duration kTerm = wire::kLeaveTerm;

  // As StatusRequest::leave says. One for which there is no room is not listed, and its asker says no.
  void Receive(Instant now, const wire::Leave& leave);
  // A closed pool gives every server leave, until a metadata server starts.
  void Close(const PoolRecord& record);
  void Open() { closed_with_.reset(); }
  // Opens it, and passes that on with each heartbeat until every other server has echoed one. A server that
  // stayed closed would let everybody go, once it alone answered.
  void Cancel(const PoolRecord& record);
  bool MustTellOfCancel(const wire::Replication& outgoing);
  void HearEcho(const wire::Replication& incoming);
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
  // The servers that may have missed a cancel, each with the beat in which it was first told.
  absl::btree_map<Incarnation, std::optional<uint64_t>> untold_;
};

}  // namespace kvtarn::meta
