// Ending a hold (witnesses.h) at an operator's request, by changing the pool's record.
#pragma once

#include "meta/control/change_queue.h"

namespace kvtarn::meta {

// A request names its hold, so one that is repeated, or was held up in a paused server, cannot end a later
// hold.
class Releases {
 public:
  Releases(const PoolRecord& record, ChangeQueue& queue, Outbox& outbox)
      : record_(record), queue_(queue), outbox_(outbox) {}

  void Receive(const Address& from, const wire::ReleaseHold& request);
  // Edits the record that is about to be proposed.
  void Plan(PoolRecord& next) const;
  // Answers each request that every shard's leader has heard of.
  void Answer();

 private:
  struct Request {
    Address from;
    uint64_t hold;
    uint64_t recorded_by = 0;  // A version of the record that meets the request.
  };

  // Returns whether the request is finished with.
  bool Answer(Request& request);

  const PoolRecord& record_;
  ChangeQueue& queue_;
  Outbox& outbox_;
};

}  // namespace kvtarn::meta
