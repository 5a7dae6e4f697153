#include "client/lookup_call.h"

#include "wire/convert.h"

namespace kvtarn::client {

ReadResult Summarise(const std::vector<StopReason>& outcomes) {
  ReadResult result;
  for (const StopReason outcome : outcomes) {
    result.found.push_back(outcome == StopReason::kNone);
    if (result.stopped_by == StopReason::kNone) result.stopped_by = outcome;
    if (result.stopped_by == StopReason::kNone) ++result.count;
  }
  return result;
}

StopReason OutcomeOf(const Key& key, const Answer& answer) {
  if (answer == Answer(NoAnswer::kOverloaded)) return StopReason::kOverloaded;
  if (!std::holds_alternative<const wire::LookupAnswer*>(answer)) return StopReason::kUnavailable;
  const wire::LookupAnswer& found = *std::get<const wire::LookupAnswer*>(answer);
  if (found.outcome() == wire::LookupAnswer::MISS) return StopReason::kMiss;
  const bool usable = found.outcome() == wire::LookupAnswer::HIT && !found.locations().empty() &&
                      FromWire(found.object().key()) == key && IsObjectSize(found.object().size_bytes());
  return usable ? StopReason::kNone : StopReason::kUnavailable;
}

LookupCall::LookupCall(Context& context, Instant now, Instant deadline, const std::vector<HashedKey>& keys,
                       bool will_restore, std::function<void(ReadResult)> done)
    : Call(context, deadline),
      outcomes_(keys.size()),
      hits_(keys.size()),
      open_(keys.size()),
      done_(std::move(done)) {
  for (size_t i = 0; i < keys.size(); ++i) {
    const Key key = keys[i].key;
    const auto write = [this, key, will_restore](uint64_t tag, wire::Message& batch) {
      wire::Lookup& lookup = *batch.add_lookups();
      lookup.set_tag(tag);
      ToWire(key, lookup.mutable_key());
      lookup.set_term_us(ToMicros(timing().lookup_lease));
      lookup.set_will_read(will_restore);
      if (will_restore) lookup.set_local_node(context_.settings.local_node);
    };
    const auto listen = [this, i, key, now](Instant, Answer answer) {
      const StopReason outcome = OutcomeOf(key, answer);
      if (outcome == StopReason::kNone) {
        wire::LookupAnswer hit = *std::get<const wire::LookupAnswer*>(answer);
        hit.set_asked_at_us(ToMicros(now.time_since_epoch()));
        hits_[i] = hit.SerializeAsString();
      }
      Settle(i, outcome);
    };
    tags_.push_back(context_.pending_requests.Ask(now, key, write, listen));
  }
}

void LookupCall::Settle(size_t index, StopReason outcome) {
  context_.pending_requests.Withdraw(tags_[index]);
  outcomes_[index] = outcome;
  if (--open_ == 0) Wake();
}

void LookupCall::Expire(StopReason why) {
  for (size_t i = 0; i < tags_.size(); ++i) {
    if (tags_[i] != Tag{}) Settle(i, why);
  }
}

Instant LookupCall::Advance(Instant /*now*/) {
  if (open_ > 0) return kNever;
  End();
  ++context_.counters.lookups;
  ReadResult result = Summarise(outcomes_);
  result.hits = std::move(hits_);
  done_(std::move(result));
  return kNever;
}

}  // namespace kvtarn::client
