// Lookup: which keys are cached, with a lease long enough for another process to restore them.
#pragma once

#include "client/call.h"
#include "client/lookup_line.h"

namespace kvtarn::client {

// What became of each key of a read, summed up for the caller.
ReadResult Summarise(const std::vector<StopReason>& outcomes);

// kNone for a hit that names its object and somewhere to read it.
StopReason OutcomeOf(const Key& key, const Answer& answer);

class LookupCall final : public Call {
 public:
  LookupCall(Context& context, LookupLine& line, Instant now, Instant deadline,
             const std::vector<HashedKey>& keys, std::function<void(ReadResult)> done);

 private:
  void Expire(StopReason why) override;
  Instant Advance(Instant now) override;
  void Ask(Instant now, const std::vector<HashedKey>& keys);
  void Hear(size_t index, const Key& key, const Answer& answer);
  void Settle(size_t index, StopReason outcome);

  LookupLine& line_;
  LookupLine::Place place_;
  std::vector<Tag> tags_;  // Empty until it has asked.
  std::vector<StopReason> outcomes_;
  std::vector<uint64_t> versions_ = std::vector<uint64_t>(outcomes_.size());
  std::vector<bool> being_written_ = std::vector<bool>(outcomes_.size());
  size_t open_;
  std::function<void(ReadResult)> done_;
};

}  // namespace kvtarn::client
