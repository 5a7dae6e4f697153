// Lookup: which keys are cached, with a lease long enough for another process to restore them.
#pragma once

#include "client/call.h"

namespace kvtarn::client {

// What became of each key of a read, summed up for the caller.
ReadResult Summarise(const std::vector<StopReason>& outcomes);

// kNone for a hit that names its object and somewhere to read it.
StopReason OutcomeOf(const Key& key, const Answer& answer);

class LookupCall final : public Call {
 public:
  LookupCall(Context& context, Instant now, Instant deadline, const std::vector<HashedKey>& keys,
             std::function<void(ReadResult)> done);

 private:
  void Expire(StopReason why) override;
  Instant Advance(Instant now) override;
  void Settle(size_t index, StopReason outcome);

  std::vector<Tag> tags_;
  std::vector<StopReason> outcomes_;
  size_t open_;
  std::function<void(ReadResult)> done_;
};

}  // namespace kvtarn::client
