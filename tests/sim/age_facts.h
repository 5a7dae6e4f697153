// Holds what leaders show to the greatest age of kLimitedNamespace.
#pragma once

#include "sim/ledger.h"
#include "sim/quota_facts.h"

namespace kvtarn::sim {

// A run sets one age at most, however often. It then sets no quota, whose confirmation would look the same.
class AgeFacts {
 public:
  AgeFacts(Scheduler& scheduler, Network& network) : scheduler_(scheduler) {
    network.on_sent.push_back([this](const Packet& packet) { Sent(packet); });
  }

  bool confirmed() const { return confirmed_at_ != Time::max(); }

  void LetClocksRunAhead(Duration lead) { lead_ = lead; }

  void CheckShown(const ObjectFacts& object, Time asked_at) const {
    if (object.key.name_space == kLimitedNamespace && asked_at > confirmed_at_ &&
        asked_at - object.granted_at - Doubt() - Suspended(object.granted_at, Time::max()) > max_age_)
      scheduler_.Fail("age", "object ", Raw(object.id), " is shown when it is too old");
  }

  bool MayHaveExpired(const ObjectFacts& object) const {
    if (object.key.name_space != kLimitedNamespace) return false;
    const Duration lead = lead_ + Suspended(Time{}, object.granted_at);
    return scheduler_.now() - object.puts.front()->began_at + Doubt() + lead >= max_age_;
  }

 private:
  // The calendar follows the fastest clock, and so may have gained a hundredth of the run.
  Duration Doubt() const { return scheduler_.now() / 100 + 1ms; }

  // A server's calendar lacks the time for which it was frozen, until it hears a peer (docs/tenants.md). So
  // an object from before that may seem so much younger, and one from after it so much older.
  Duration Suspended(Time from, Time until) const {
    Duration total{};
    for (const auto& [at, length] : thaws_) total += from <= at && at <= until ? length : 0s;
    return total;
  }

  void Sent(const Packet& packet) {
    const wire::Message& message = *packet.message;
    if (message.has_replication() || message.lookup_answers_size() > 0 || message.claim_answers_size() > 0 ||
        message.publish_answers_size() > 0) {
      const Duration frozen_for = packet.from.frozen_for();
      const Duration more = frozen_for - std::exchange(frozen_for_[packet.from.index()], frozen_for);
      if (more > 0s) thaws_.emplace_back(scheduler_.now(), more);
    }
    if (message.set_quota().has_max_age())
      max_age_ = meta::MaxAge::FromStored(message.set_quota().max_age().age_us());
    if (max_age_ != meta::kNoMaxAge && message.has_quota_answer() && !message.quota_answer().again())
      confirmed_at_ = std::min(confirmed_at_, scheduler_.now());
  }

  Scheduler& scheduler_;
  Duration max_age_ = meta::kNoMaxAge;
  Duration lead_{};
  Time confirmed_at_ = Time::max();
  absl::flat_hash_map<size_t, Duration> frozen_for_;  // Of each metadata server, when it last spoke.
  std::vector<std::pair<Time, Duration>> thaws_;
};

}  // namespace kvtarn::sim
