// What a leader has decided to say, kept back until a round shows that it still led when it decided, and that
// every in-sync copy has the entries behind the decision (R9).
//
// A leader changes its index at once, and cannot tell at that moment whether it has been replaced. If it
// answered at once too:
//   1. Leader A is cut off from its backup B, which takes the shard over.
//   2. A, knowing nothing of that, grants a reader a lease on a key.
//   3. B has no entry for that lease. It evicts the key, and the space is reused while the reader reads.
// So A's answer waits here for the next round, which begins after the decision and carries its entries. B
// either acknowledges that round, and then has the lease if it takes over, or has stopped acknowledging
// (backup_log.h), and then the answer is never sent. A miss changes nothing, but waits all the same, because
// B may have stored the key in the meantime. So do orders to nodes.
//
// Rounds are done in order, so what is held is a queue.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <variant>

#include "meta/replicated.h"
#include "wire/actor.h"

namespace kvtarn::meta {

// Needs no round, since it says only that nothing is promised.
void Defer(Outbox& outbox, const Address& peer, uint64_t tag, wire::Deferral::Reason reason);

class HeldAnswers {
 public:
  // An empty item, to be filled in, that goes to `peer` once `round` is done. It counts against `payer`.
  template <typename Item>
  Item& Hold(Instant now, Round round, const Address& peer, uint64_t payer, Outbox& outbox) {
    while (!held_.empty() && now - held_.front().since > kLongestHold) PopFirst();
    Item* item = Outbox::Arena::CreateMessage<Item>(outbox.arena().get());
    held_.push_back({now, round, peer, payer, outbox.arena(), item});
    ++by_payer_[payer];
    return *item;
  }

  // Counts into `lookup_latency` how long each answer to a lookup was held.
  void Release(Instant now, Round done, Outbox& outbox, wire::Histogram& lookup_latency);

  // The rounds will never be done. Sends clients to the next leader, where that says nothing of an outcome.
  void Redirect(Outbox& outbox, absl::btree_set<Address>& redirected);

  size_t size() const { return held_.size(); }
  size_t SizeOf(uint64_t payer) const;

 private:
  // Any message may be lost, and after this long it has been asked for again. Each keeps a whole turn's
  // arena, so without a limit a shard that is stalled would grow for as long as its nodes repeat themselves.
  static constexpr Duration kLongestHold = 5s;

  template <typename... Items>
  using OneOf = std::variant<Items*...>;

  struct Held {
    Instant since;
    Round round;
    Address peer;
    uint64_t payer;
    std::shared_ptr<Outbox::Arena> arena;
    OneOf<wire::LookupAnswer, wire::ClaimAnswer, wire::PublishAnswer, wire::Cutoff, wire::Done, wire::Verdict,
          wire::InventoryRequest, wire::Attached, wire::KeyQuestion, wire::CopyOrder, wire::Purge,
          wire::Explanation>
        item;
  };

  void PopFirst();

  std::deque<Held> held_;
  absl::btree_map<uint64_t, size_t> by_payer_;  // None is zero.
};

}  // namespace kvtarn::meta
