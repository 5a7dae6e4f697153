// Holds what leaders show to the greatest age of kLimitedNamespace.
#pragma once

#include "sim/ledger.h"
#include "sim/quota_facts.h"

namespace kvtarn::sim {

// A run sets one age at most, however often. It then sets no quota, whose confirmation would look the same.
class AgeFacts {
 public:
  AgeFacts(Scheduler& scheduler, Network& network) : scheduler_(scheduler) {
    network.on_sent.push_back([this](const Packet& packet) { Sent(*packet.message); });
  }

  bool confirmed() const { return confirmed_at_ != Time::max(); }

  void LetClocksRunAhead(Duration lead) { lead_ = lead; }

  void CheckShown(const ObjectFacts& object, Time asked_at) const {
    if (object.key.name_space == kLimitedNamespace && asked_at > confirmed_at_ &&
        asked_at - object.granted_at - Doubt() > max_age_)
      scheduler_.Fail("age", "object ", Raw(object.id), " is shown when it is too old");
  }

  bool MayHaveExpired(const ObjectFacts& object) const {
    return object.key.name_space == kLimitedNamespace &&
           scheduler_.now() - object.puts.front()->began_at + Doubt() + lead_ >= max_age_;
  }

 private:
  // The calendar follows the fastest clock, and so may have gained a hundredth of the run.
  Duration Doubt() const { return scheduler_.now() / 100 + 1ms; }

  void Sent(const wire::Message& message) {
    if (message.set_quota().has_max_age())
      max_age_ = meta::MaxAge::FromStored(message.set_quota().max_age().age_us());
    if (max_age_ != meta::kNoMaxAge && message.has_quota_answer() && !message.quota_answer().again())
      confirmed_at_ = std::min(confirmed_at_, scheduler_.now());
  }

  Scheduler& scheduler_;
  Duration max_age_ = meta::kNoMaxAge;
  Duration lead_{};
  Time confirmed_at_ = Time::max();
};

}  // namespace kvtarn::sim
