#include "meta/leader/held_answers.h"

#include "base/probe.h"
#include "wire/histogram.h"
#include "wire/joint_lookups.h"

namespace kvtarn::meta {
namespace {

void Add(wire::Message& to, wire::LookupAnswer* item) {
  to.mutable_lookup_answers()->UnsafeArenaAddAllocated(item);
}
void Add(wire::Message& to, wire::ClaimAnswer* item) {
  to.mutable_claim_answers()->UnsafeArenaAddAllocated(item);
}
void Add(wire::Message& to, wire::PublishAnswer* item) {
  to.mutable_publish_answers()->UnsafeArenaAddAllocated(item);
}
void Add(wire::Message& to, wire::Cutoff* item) { to.mutable_cutoffs()->UnsafeArenaAddAllocated(item); }
void Add(wire::Message& to, wire::Done* item) { to.mutable_dones()->UnsafeArenaAddAllocated(item); }
void Add(wire::Message& to, wire::Verdict* item) { to.mutable_verdicts()->UnsafeArenaAddAllocated(item); }
void Add(wire::Message& to, wire::InventoryRequest* item) {
  to.mutable_inventory_requests()->UnsafeArenaAddAllocated(item);
}
void Add(wire::Message& to, wire::Attached* item) { to.mutable_attacheds()->UnsafeArenaAddAllocated(item); }
void Add(wire::Message& to, wire::KeyQuestion* item) {
  to.mutable_key_questions()->UnsafeArenaAddAllocated(item);
}
void Add(wire::Message& to, wire::CopyOrder* item) {
  to.mutable_copy_orders()->UnsafeArenaAddAllocated(item);
}
void Add(wire::Message& to, wire::Purge* item) { to.mutable_purges()->UnsafeArenaAddAllocated(item); }
void Add(wire::Message& to, wire::Explanation* item) { *to.mutable_explanation() = *item; }

}  // namespace

void Defer(Outbox& outbox, const Address& peer, uint64_t tag, wire::Deferral::Reason reason) {
  wire::Deferral& deferral = *outbox.To(peer).add_deferrals();
  deferral.set_tag(tag);
  deferral.set_reason(reason);
}

size_t HeldAnswers::SizeOf(uint64_t payer) const {
  const auto found = by_payer_.find(payer);
  return found == by_payer_.end() ? 0 : found->second;
}

void HeldAnswers::PopFirst() {
  const auto count = by_payer_.find(held_.front().payer);
  if (--count->second == 0) by_payer_.erase(count);
  held_.pop_front();
}

// A deferral tells a client that its request had no effect. A lookup or a claim can be sent away like that,
// since a lease or a ticket that nobody has heard of harms nobody. A publish cannot: its entry may have
// reached the next leader, and the object would be seen after its writer was told otherwise (R3). So it gets
// no word, like everything else here, and its writer asks again.
void HeldAnswers::Redirect(Outbox& outbox, absl::btree_set<Address>& redirected) {
  by_payer_.clear();
  for (const Held& held : std::exchange(held_, {})) {
    if (const auto* lookup = std::get_if<wire::LookupAnswer*>(&held.item)) {
      ForEachAnswer(**lookup, [&](const wire::LookupAnswer& answer) {
        Defer(outbox, held.peer, answer.tag(), wire::Deferral::NOT_LEADER);
      });
      redirected.insert(held.peer);
    } else if (const auto* claim = std::get_if<wire::ClaimAnswer*>(&held.item)) {
      Defer(outbox, held.peer, (*claim)->tag(), wire::Deferral::NOT_LEADER);
      redirected.insert(held.peer);
    }
  }
}

void HeldAnswers::Release(Instant now, Round done, Outbox& outbox, wire::Histogram& lookup_latency) {
  for (; !held_.empty() && held_.front().round <= done; PopFirst()) {
    KVTARN_INVARIANT(held_.size() == 1 || held_[0].round <= held_[1].round);
    if (std::holds_alternative<wire::LookupAnswer*>(held_.front().item)) {
      Observe(lookup_latency, now - held_.front().since);
    }
    outbox.Borrow(held_.front().arena);
    wire::Message& message = outbox.To(held_.front().peer);
    std::visit([&](auto* item) { Add(message, item); }, held_.front().item);
  }
}

}  // namespace kvtarn::meta
