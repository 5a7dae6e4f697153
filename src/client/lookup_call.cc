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
  // A member's checksum is bound to its key, so a wrong run gives no wrong byte.
  const uint32_t members = found.object().member_count();
  const bool is_of_key = members > 0 ? found.member() < members : FromWire(found.object().key()) == key;
  const bool usable = found.outcome() == wire::LookupAnswer::HIT && !found.locations().empty() && is_of_key &&
                      IsObjectSize(found.object().size_bytes());
  return usable ? StopReason::kNone : StopReason::kUnavailable;
}

LookupCall::LookupCall(Context& context, Instant now, Instant deadline, const std::vector<HashedKey>& keys,
                       LookupTerms terms, std::function<void(ReadResult)> done)
    : Call(context, deadline),
      keys_(keys),
      terms_(terms),
      place_(context.lookup_line.Join(now, keys.size(), now + timing().resend, [this] { Wake(); })),
      outcomes_(keys.size()),
      open_(keys.size()),
      done_(std::move(done)) {}

void LookupCall::Ask(Instant now) {
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (settled_[i]) continue;
    const Key key = keys_[i].key;
    const auto write = [this, i, key](uint64_t tag, wire::Message& batch) {
      wire::Lookup& lookup = *batch.add_lookups();
      lookup.set_tag(tag);
      ToWire(key, lookup.mutable_key());
      lookup.set_intent(terms_.intent);
      lookup.set_term_us(
          ToMicros(terms_.intent == wire::Lookup::KEEP ? terms_.keep_for : timing().lookup_lease));
      if (const auto wish = wishes_.find(i); wish != wishes_.end()) lookup.set_wish(wish->second);
      if (open_ < outcomes_.size()) batch.set_lookups_under_way(true);
    };
    // A lookup can reach the leader before the claim of a Put that this client began earlier.
    const auto listen = [this, i, key, own_put = context_.open_puts.contains(key)](Instant then,
                                                                                   Answer answer) {
      Hear(then, i, key, answer);
      if (own_put && outcomes_[i] == StopReason::kMiss) being_written_[i] = true;
    };
    tags_[i] = context_.pending_requests.Ask(now, key, write, listen);
  }
}

void LookupCall::Hear(Instant now, size_t index, const Key& key, const Answer& answer) {
  const auto* found = std::get_if<const wire::LookupAnswer*>(&answer);
  if (terms_.insists && (found == nullptr || (*found)->outcome() == wire::LookupAnswer::UNAVAILABLE)) {
    if (!std::exchange(put_off_, true)) Wake();
    return;
  }
  if (found != nullptr && (*found)->wish() != 0) {
    // A taking back stays with the first wish that it learns of. A wish shows the leader's latest mark.
    uint64_t& wish = wishes_[index];
    if (wish == 0 || (terms_.keep_for > 0s && wish != (*found)->wish())) {
      wish = (*found)->wish();
      context_.pending_requests.RepeatAt(tags_[index], now);
    }
    return;
  }
  if (found != nullptr && (*found)->on_ssd()) on_ssd_.emplace(index, key);
  if (found != nullptr && (*found)->outcome() == wire::LookupAnswer::PRESENT) {
    versions_[index] = (*found)->object_id();
    return Settle(index, (*found)->wish_declined() ? StopReason::kOverloaded : StopReason::kNone);
  }
  Settle(index, OutcomeOf(key, answer));
  if (outcomes_[index] == StopReason::kNone) versions_[index] = (*found)->object().id();
  if (outcomes_[index] == StopReason::kMiss) being_written_[index] = (*found)->being_written();
}

void LookupCall::Settle(size_t index, StopReason outcome) {
  context_.pending_requests.Withdraw(tags_[index]);
  settled_[index] = true;
  outcomes_[index] = outcome;
  if (--open_ == 0) Wake();
}

void LookupCall::Advise(size_t count) {
  std::optional<uint64_t> advised;
  for (const auto& [index, key] : on_ssd_) {
    // One key speaks for its run.
    if (!terms_.advice || index >= count || std::exchange(advised, versions_[index]) == versions_[index])
      continue;
    context_.pending_requests.Advise(key, *terms_.advice);
  }
}

void LookupCall::Expire(StopReason why) {
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (!settled_[i]) Settle(i, why);
  }
}

void LookupCall::Drop(const absl::flat_hash_set<Key>& keys) {
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (!settled_[i] && keys.contains(keys_[i].key)) Settle(i, StopReason::kTimeout);
  }
}

Instant LookupCall::Advance(Instant now) {
  if (CallLine::MayBegin(place_) && !std::exchange(asked_, true)) Ask(now);
  if (open_ > 0) return kNever;
  End();
  context_.lookup_line.Leave(place_);
  ++context_.counters.lookups;
  ReadResult result = Summarise(outcomes_);
  result.in_memory = result.count - std::distance(on_ssd_.begin(), on_ssd_.lower_bound(result.count));
  Advise(result.count);
  result.versions = std::move(versions_);
  result.being_written = std::move(being_written_);
  done_(std::move(result));
  return kNever;
}

}  // namespace kvtarn::client
