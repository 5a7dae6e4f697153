#include "node/sessions/purger.h"

namespace kvtarn::node {
namespace {

// Transfers wait for a step.
constexpr size_t kRecordsPerStep = 256;
constexpr Duration kStepPeriod = 1ms;

}  // namespace

void Purger::Hear(const Address& from, const wire::Purge& purge) {
  if (!sessions_.Accept(from, purge.scope())) return;
  const auto [found, added] = walks_.try_emplace(static_cast<ShardId>(purge.scope().shard()));
  Walk& walk = found->second;
  if (added || !sessions_.IsCurrent(walk.scope)) walk = {.scope = purge.scope()};
  walk.next = {};
  for (const wire::Purge::Space& space : purge.spaces()) {
    ObjectId& before = walk.before_id[{NamespaceId{space.name_space()}, Generation{space.generation()},
                                       Epoch{space.epoch()}}];
    before = std::max(before, ObjectId{space.before_id()});
  }
}

bool Purger::Step(ShardId shard, Walk& walk) {
  if (!sessions_.IsCurrent(walk.scope)) return false;
  const std::optional<ReplicaTable::Position> end = table_.Advance(shard, walk.next, kRecordsPerStep);
  for (Replica* replica : table_.InShard(shard, walk.next, end)) {
    const Object& object = replica->object;
    const auto before = walk.before_id.find({object.key.name_space, object.generation, object.epoch});
    if (replica->state == ReplicaState::kPublished && before != walk.before_id.end() &&
        object.id < before->second)
      free_(*replica);
  }
  if (end) walk.next = *end;
  return end.has_value();
}

Instant Purger::Poll(Instant now) {
  if (!walks_.empty() && now >= next_step_) {
    next_step_ = now + kStepPeriod;
    if (const auto first = walks_.begin(); !Step(first->first, first->second)) walks_.erase(first);
  }
  return walks_.empty() ? kNever : next_step_;
}

}  // namespace kvtarn::node
