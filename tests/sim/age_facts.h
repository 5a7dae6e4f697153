// Holds what leaders show to the greatest age of kLimitedNamespace.
#pragma once

#include "sim/ledger.h"
#include "sim/quota_facts.h"

namespace kvtarn::sim {

// A run sets one age at most, however often, and a scenario may then raise it. Neither sets a quota, whose
// confirmation would look the same.
class AgeFacts {
 public:
  AgeFacts(Scheduler& scheduler, Network& network) : scheduler_(scheduler) {
    network.on_sent.push_back([this](const Packet& packet) { Sent(packet); });
    network.on_received.push_back([this](const Packet& packet) {
      for (const wire::Claim& claim : packet.message->claims())
        claimed_at_.try_emplace(claim.tag(), scheduler_.now());
    });
  }

  bool confirmed() const { return confirmed_at_ != Time::max(); }

  void ForgetConfirmation() { confirmed_at_ = Time::max(); }

  void LetClocksRunAhead(Duration lead) { lead_ = lead; }

  void CheckShown(const ObjectFacts& object, Time asked_at) const {
    if (object.key.name_space != kLimitedNamespace || asked_at <= confirmed_at_) return;
    if (std::min(asked_at, raised_at_) - BeganAt(object) - Doubt() > max_age_)
      scheduler_.Fail("age", "object ", Raw(object.id), " is shown when it is too old");
  }

  bool MayHaveExpired(const ObjectFacts& object) const {
    if (object.key.name_space != kLimitedNamespace) return false;
    const Duration age = std::min(scheduler_.now(), raise_confirmed_at_) - object.puts.front()->began_at;
    return age + WayOfTicket(object) + Doubt() + lead_ >= max_age_;
  }

 private:
  struct Ticket {
    Time claimed_at{};
    std::optional<Time> published_at;  // These three are as of its first publish.
    Duration waited{};
    Duration writer_frozen_for{};
  };

  // The calendar follows the fastest clock, and so may have gained a hundredth of the run.
  Duration Doubt() const { return scheduler_.now() / 100 + 1ms; }

  // A writer times its own wait for a ticket, and cannot count the time for which it was frozen.
  Time BeganAt(const ObjectFacts& object) const {
    return std::min(object.granted_at,
                    object.puts.front()->began_at + tickets_.at(object.id).writer_frozen_for);
  }

  // Nor can it tell how much of that wait came after the ticket was dated, so it counts all.
  Duration WayOfTicket(const ObjectFacts& object) const {
    const Ticket& ticket = tickets_.at(object.id);
    const Time had_at =
        std::min(object.puts.front()->began_at + ticket.waited, ticket.published_at.value_or(Time{}));
    return std::max<Duration>(had_at - ticket.claimed_at, 0s);
  }

  void Sent(const Packet& packet) {
    const wire::Message& message = *packet.message;
    for (const wire::ClaimAnswer& answer : message.claim_answers()) {
      if (answer.outcome() == wire::ClaimAnswer::GRANTED)
        tickets_.try_emplace(ObjectId{answer.object().id()}, Ticket{.claimed_at = claimed_at_[answer.tag()]});
    }
    for (const wire::Publish& publish : message.publishes()) {
      Ticket& ticket = tickets_[ObjectId{publish.object().id()}];
      if (ticket.published_at) continue;
      ticket = {ticket.claimed_at, scheduler_.now(), 1ms * publish.object().waited_ms(),
                packet.from.frozen_for()};
    }
    if (message.set_quota().has_max_age()) {
      const Duration age = meta::MaxAge::FromStored(message.set_quota().max_age().age_us());
      if (age > max_age_) raised_at_ = std::min(raised_at_, scheduler_.now());
      max_age_ = std::min(max_age_, age);
    }
    if (max_age_ == meta::kNoMaxAge || !message.has_quota_answer() || message.quota_answer().again()) return;
    Time& confirmed_at = raised_at_ == Time::max() ? confirmed_at_ : raise_confirmed_at_;
    confirmed_at = std::min(confirmed_at, scheduler_.now());
  }

  Scheduler& scheduler_;
  Duration max_age_ = meta::kNoMaxAge;
  Duration lead_{};
  Time confirmed_at_ = Time::max();
  Time raised_at_ = Time::max();
  Time raise_confirmed_at_ = Time::max();
  absl::flat_hash_map<uint64_t, Time> claimed_at_;  // By tag: when the claim first reached a server.
  absl::flat_hash_map<ObjectId, Ticket> tickets_;
};

}  // namespace kvtarn::sim
