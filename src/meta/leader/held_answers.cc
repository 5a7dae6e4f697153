#include "meta/leader/held_answers.h"

namespace kvtarn::meta {
namespace {

// The message takes ownership.
void Add(wire::Message& to, wire::LookupAnswer* item) { to.mutable_lookup_answers()->AddAllocated(item); }
void Add(wire::Message& to, wire::ClaimAnswer* item) { to.mutable_claim_answers()->AddAllocated(item); }
void Add(wire::Message& to, wire::PublishAnswer* item) { to.mutable_publish_answers()->AddAllocated(item); }
void Add(wire::Message& to, wire::Done* item) { to.mutable_dones()->AddAllocated(item); }
void Add(wire::Message& to, wire::Verdict* item) { to.mutable_verdicts()->AddAllocated(item); }
void Add(wire::Message& to, wire::InventoryRequest* item) { to.mutable_inventory_requests()->AddAllocated(item); }
void Add(wire::Message& to, wire::Attached* item) { to.mutable_attacheds()->AddAllocated(item); }
void Add(wire::Message& to, wire::CopyOrder* item) { to.mutable_copy_orders()->AddAllocated(item); }
void Add(wire::Message& to, wire::Explanation* item) { to.set_allocated_explanation(item); }

}  // namespace

void HeldAnswers::Release(Round done, Outbox& outbox) {
  for (; !held_.empty() && held_.front().round <= done; held_.pop_front()) {
    wire::Message& message = outbox.To(held_.front().peer);
    std::visit([&](auto& item) { Add(message, item.release()); }, held_.front().item);
  }
}

}  // namespace kvtarn::meta
