// Ending a hold (witnesses.h) at an operator's request, by changing the pool's record.
#pragma once

#include <vector>

#include "meta/control/record.h"
#include "meta/replication/peers.h"

namespace kvtarn::meta {

// A request names its hold, so one that is repeated, or was held up in a paused server, cannot end a later
// hold. It is kept for a few seconds at most. Whoever still wants it by then has asked again.
class Releases {
 public:
  Releases(const PoolRecord& record, const Peers& peers, Outbox& outbox)
      : record_(record), peers_(peers), outbox_(outbox) {}

  void Receive(const Address& from, const wire::ReleaseHold& request);
  // Edits the record that is about to be proposed.
  void Plan(PoolRecord& next) const;
  // Answers each request that every shard's leader has heard of.
  void Answer();

 private:
  struct Request {
    Address from;
    uint64_t hold;
    Duration expiry;
    uint64_t recorded_by = 0;  // A version of the record that meets the request.
  };

  // Returns whether the request is finished with.
  bool Answer(Request& request);

  const PoolRecord& record_;
  const Peers& peers_;
  Outbox& outbox_;
  std::vector<Request> waiting_;
};

}  // namespace kvtarn::meta
