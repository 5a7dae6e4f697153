#include "node/near/near_questions.h"

#include <algorithm>

#include "near/keeper.h"
#include "wire/joint_lookups.h"

namespace kvtarn::node {

// A run's members then travel together, and get one answer.
void NearQuestions::Ask(Instant now, std::vector<near::Item> items) {
  std::ranges::stable_sort(items, {}, [](const near::Item& item) {
    return std::tuple(item.key.name_space, item.key.high & kShardBits, item.object);
  });
  for (const near::Item& item : items) questions_.push_back({item, now});
}

void NearQuestions::Send(Instant now, const Leaders& leaders, Outbox& outbox) {
  for (; sent_ < questions_.size(); ++sent_) {
    const Key& key = questions_[sent_].item.key;
    const Address& leader = leaders.LeaderOf(key);
    if (leader.empty()) continue;
    wire::Message& batch = outbox.To(leader);
    wire::Lookup& lookup = *batch.add_lookups();
    lookup.set_tag(first_tag_ + sent_);
    lookup.set_intent(wire::Lookup::PROBE);
    ToWire(key, lookup.mutable_key());
    JoinLastLookup(batch, leaders.shard_count());
  }
  for (; sent_ > 0 && now >= questions_.front().asked_at + 2 * near::kDoubtAgainAfter; --sent_, ++first_tag_)
    questions_.pop_front();
}

void NearQuestions::Hear(const wire::LookupAnswer& joint) {
  if (joint.outcome() != wire::LookupAnswer::PRESENT && joint.outcome() != wire::LookupAnswer::MISS) return;
  ForEachAnswer(joint, [&](const wire::LookupAnswer& answer) {
    const uint64_t index = answer.tag() - first_tag_;
    if (index >= sent_) return;
    const auto& [item, asked_at] = questions_[index];
    const bool present = answer.outcome() == wire::LookupAnswer::PRESENT;
    answers_.push_back({item, asked_at, present && ObjectId{answer.object_id()} == item.object});
  });
}

}  // namespace kvtarn::node
