// Gathers a client's restores for the metadata servers, which see no bytes and no waits themselves.
//
// A frame costs a server far more than a report does. So a report travels in a frame that is leaving anyway,
// and gets one of its own only when it is overdue (journal/restores-reported.md).
#pragma once

#include "base/time.h"
#include "wire/message.pb.h"

namespace kvtarn::client {

class RestoreReports {
 public:
  // A restore has ended.
  void NoteWait(Instant now, Duration wait);
  // `total_bytes` is what the client has read from the pool so far, for itself or for shared buffers.
  void NoteBytes(Instant now, uint64_t total_bytes);
  // When the report needs a frame of its own. kNever if there is nothing to report.
  Instant due_at() const { return due_at_; }
  // Makes it due at once, if there is one.
  void Hurry(Instant now);
  // Moves the report into a batch for any server, unless it is too soon after the last one.
  void OfferTo(Instant now, wire::Message& batch);

 private:
  wire::Restores unreported_;
  uint64_t noted_bytes_ = 0;
  Instant not_before_ = Instant::min();
  Instant due_at_ = kNever;
};

}  // namespace kvtarn::client
