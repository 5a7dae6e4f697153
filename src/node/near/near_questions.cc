#include "node/near/near_questions.h"

#include <algorithm>

#include "near/keeper.h"
#include "wire/joint_lookups.h"

namespace kvtarn::node {

namespace {

near::Sighting SightingOf(const wire::Watch& watch) {
  return {.standing = {watch.cohort(), watch.removes(), watch.put_date()},
          .listed_from = watch.listed_from(),
          .removed = {watch.removed().begin(), watch.removed().end()},
          .earliest_date = watch.earliest_date(),
          .latest_date = watch.latest_date()};
}

}  // namespace

// A run's members then travel together, and get one answer.
void NearQuestions::Ask(Instant now, std::vector<near::Doubt> doubts) {
  std::ranges::stable_sort(doubts, {}, [](const near::Doubt& doubt) {
    return std::tuple(doubt.item.key.name_space, doubt.item.key.high & kShardBits, doubt.item.object);
  });
  for (const near::Doubt& doubt : doubts) questions_.push_back({doubt, now});
}

void NearQuestions::Send(Instant now, const Leaders& leaders, Outbox& outbox) {
  for (; sent_ < questions_.size(); ++sent_) {
    const near::Doubt& doubt = questions_[sent_].doubt;
    const Key& key = doubt.item.key;
    const Address& leader = leaders.LeaderOf(key);
    if (leader.empty()) continue;
    wire::Message& batch = outbox.To(leader);
    wire::Lookup& lookup = *batch.add_lookups();
    lookup.set_tag(first_tag_ + sent_);
    lookup.set_intent(wire::Lookup::PROBE);
    lookup.set_watch_from(doubt.list_from ? *doubt.list_from + 1 : UINT64_MAX);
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
    const auto& [doubt, asked_at] = questions_[index];
    const bool present = answer.outcome() == wire::LookupAnswer::PRESENT;
    const bool is_live = present && ObjectId{answer.object_id()} == doubt.item.object;
    answers_.push_back({doubt, asked_at, is_live ? std::optional(SightingOf(answer.watch())) : std::nullopt});
  });
}

}  // namespace kvtarn::node
