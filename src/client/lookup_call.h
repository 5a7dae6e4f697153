// Lookup: which keys are cached, with a lease long enough for another process to restore them. The calls
// that take no lease ask in the same way.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/call.h"

namespace kvtarn::client {

// What became of each key of a read, summed up for the caller.
ReadResult Summarise(const std::vector<StopReason>& outcomes);

// kNone for a hit that names its object and somewhere to read it.
StopReason OutcomeOf(const Key& key, const Answer& answer);

struct LookupTerms {
  wire::Lookup::Intent intent = wire::Lookup::LEASE;
  // Sent at the end, for what the cached prefix has on SSD. The keys behind a gap would be read for nothing.
  std::optional<wire::Lookup::Intent> advice = {};
  Duration keep_for = {};  // With KEEP.
  // It asks again if a leader has no time for it, or cannot say. For a wish whose fate nobody is told.
  bool insists = false;
};

class LookupCall final : public Call {
 public:
  LookupCall(Context& context, Instant now, Instant deadline, const std::vector<HashedKey>& keys,
             LookupTerms terms, std::function<void(ReadResult)> done);

  // It asks no more about these keys.
  void Drop(const absl::flat_hash_set<Key>& keys);
  // It has had to insist.
  bool put_off() const { return put_off_; }

 private:
  void Expire(StopReason why) override;
  Instant Advance(Instant now) override;
  void Ask(Instant now);
  void Hear(Instant now, size_t index, const Key& key, const Answer& answer);
  void Settle(size_t index, StopReason outcome);
  void Advise(size_t count);

  const std::vector<HashedKey> keys_;
  const LookupTerms terms_;
  CallLine::Place place_;
  bool asked_ = false;
  std::vector<Tag> tags_ = std::vector<Tag>(keys_.size());
  std::vector<bool> settled_ = std::vector<bool>(keys_.size());
  std::vector<StopReason> outcomes_;
  std::vector<uint64_t> versions_ = std::vector<uint64_t>(outcomes_.size());
  std::vector<bool> being_written_ = std::vector<bool>(outcomes_.size());
  absl::btree_map<size_t, Key> on_ssd_;       // By their places among the keys.
  absl::btree_map<size_t, uint64_t> wishes_;  // Likewise: what answers have told it to ask with.
  size_t open_;
  bool put_off_ = false;
  std::function<void(ReadResult)> done_;
};

}  // namespace kvtarn::client
