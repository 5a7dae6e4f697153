// Which part of a leader decides each kind of item, and whether it may.
#include "base/probe.h"
#include "meta/lane.h"
#include "wire/joint_lookups.h"

namespace kvtarn::meta {
namespace {

// Each of these is for an item that came under the node's current session.
void Act(Leader& leader, Slot from, const wire::Inventory& item) {
  const uint64_t adopted = leader.leadership.counters().replicas_adopted;
  leader.inventories.Receive(from, item);
  if (leader.leadership.counters().replicas_adopted > adopted) leader.repairs.HoldOff();
}
void Act(Leader& leader, Slot from, const wire::KeyQuestion& item) {
  leader.rebuild.Hear(leader.sessions.NodeIdOf(from), item);
}
void Act(Leader& leader, Slot from, const wire::ReplicaReport& item) { Report(leader, from, item); }
void Act(Leader& leader, Slot from, const wire::CopyProgress& item) {
  if (!leader.copies.Progress(from, item))
    GiveVerdict(leader, from, FromWire(item.key()), ReplicaId{item.replica()});
}
void Act(Leader& leader, Slot from, const wire::VerdictRequest& item) {
  GiveVerdict(leader, from, FromWire(item.key()), ReplicaId{item.replica()});
}
void Act(Leader& leader, Slot from, const wire::CopyRequest& item) { leader.copies.Request(from, item); }
void Act(Leader& leader, Slot from, const wire::Eviction& item) { Evict(leader, from, item); }
void Act(Leader& leader, Slot from, const wire::UnlistedReplica& item) { ChargeUnlisted(leader, from, item); }

template <typename... Items>
bool IsOneOf(const Task& task) {
  return (std::holds_alternative<const Items*>(task.item) || ...);
}

}  // namespace

void Lane::Prefetch(std::span<const Task> tasks) {
  const auto prefetch_tombstone = [&](ShardId shard, ReplicaId replica) {
    if (const Leader* leader = Find(shard)) leader->leadership.index().tombstones().prefetch(replica);
  };
  Prefetcher prefetcher;
  for (const Task& task : tasks) {
    std::visit([](const auto* item) { __builtin_prefetch(item); }, task.item);
    const Leader* leader = Find(task.shard);
    if (leader == nullptr) continue;
    if (IsOneOf<wire::Lookup, wire::Claim>(task))
      prefetcher.AddHome(leader->leadership.index().records(), task.key);
    if (IsOneOf<wire::Eviction, wire::CopyRequest, wire::CopyProgress>(task))
      prefetcher.Add(leader->leadership.index().records(), task.key);
  }
  for (const Task& task : tasks) {
    if (const auto* report = std::get_if<const wire::ReplicaReport*>(&task.item)) {
      if ((*report)->state() == wire::ReplicaReport::MISSING)
        prefetch_tombstone(task.shard, ReplicaId{(*report)->replica()});
    } else if (IsOneOf<wire::Heartbeat>(task)) {
      for (const auto& [shard, replica] : state_.FreesDueTo(task.sender->node))
        prefetch_tombstone(shard, replica);
    }
  }
  prefetcher.Finish();
}

void Lane::Do(const Task& task) {
  state_.payer = task.sender->message.sender_token();
  std::visit([&](const auto* item) { Decide(task, *item); }, task.item);
  state_.payer = 0;
}

Leader* Lane::Admit(const Task& task, Priority priority, std::optional<uint64_t> tag) {
  Leader* leader = Wake(task.shard);
  if (leader != nullptr && leader->leadership.Admits(priority)) return leader;
  if (leader != nullptr) KVTARN_REACHED("request_shed");
  ++(leader != nullptr ? state_.counters.requests_shed : state_.counters.requests_misdirected);
  const auto reason = leader != nullptr ? leader->leadership.TurnAway() : wire::Deferral::NOT_LEADER;
  if (tag) Defer(outbox(), task.sender->peer, *tag, reason);
  if (tag && leader == nullptr) state_.misdirected.insert(task.sender->peer);
  return nullptr;
}

void Lane::Decide(const Task& task, const wire::Lookup& item) {
  if (Leader* leader = Admit(task, Priority::kLookup, item.tag()))
    return Lookup(*leader, task.sender->peer, item, task.sender->message.sender_host());
  // Its other keys are turned away likewise.
  ForEachLookup(item, [&](uint64_t tag, const Key&) {
    if (tag != item.tag()) Admit(task, Priority::kLookup, tag);
  });
}

void Lane::Decide(const Task& task, const wire::Publish& item) {
  if (Leader* leader = Admit(task, Priority::kWorkUnderWay, item.tag()))
    Publish(*leader, task.sender->peer, item);
}

void Lane::Decide(const Task& task, const wire::Abandon& item) {
  if (Leader* leader = Admit(task, Priority::kWorkUnderWay, {})) leader->claims.Abandon(item);
}

void Lane::Decide(const Task& task, const wire::Claim& item) {
  const Priority priority = item.renewal() ? Priority::kWorkUnderWay : Priority::kNewPut;
  if (Leader* leader = Admit(task, priority, item.tag()))
    leader->claims.Claim(task.sender->peer, item, task.sender->message.sender_host());
}

void Lane::Decide(const Task& task, const wire::GroupRequest& item) {
  if (Leader* leader = Admit(task, Priority::kNewPut, item.tag()))
    leader->groups.Answer(task.sender->peer, item);
}

void Lane::Decide(const Task& task, const wire::Remove& item) {
  if (Leader* leader = Admit(task, Priority::kNewPut, item.tag())) Remove(*leader, task.sender->peer, item);
}

void Lane::Decide(const Task& task, const wire::Complaint& item) {
  if (Leader* leader = Admit(task, Priority::kLookup, {}))
    Complain(*leader, item, /*from_node=*/!task.sender->message.node().empty());
}

void Lane::Decide(const Task& task, const wire::Explain& item) {
  if (Leader* leader = Admit(task, Priority::kLookup, 0)) Explain(*leader, task.sender->peer, item);
}

void Lane::Decide(const Task& task, const wire::Heartbeat& item) {
  const NodeId node = task.sender->node;
  for (const uint32_t shard : item.unattached_shards()) {
    if (Leader* leader = Wake(ShardId{shard})) leader->inventories.Unattached(node);
  }
  if (task.sender->message.node().empty()) return;
  SharedState::FreesDue& due = state_.FreesDueTo(node);
  for (const auto& [shard, replica] : due) {
    // The holders of an object often propose it at about the same time, and one that has just done so has its
    // answer.
    const auto& proposals = task.sender->message.evictions();
    const auto first_few =
        std::ranges::subrange(proposals.begin(), proposals.begin() + std::min(proposals.size(), 64));
    if (std::ranges::count(first_few, Raw(replica), &wire::Eviction::replica) > 0) continue;
    Leader* leader = Find(shard);
    if (leader != nullptr && leader->leadership.Admits(Priority::kWorkUnderWay))
      leader->removals.SendDueFree(node, replica);
  }
  due.clear();
}

// It counts only if it is addressed to a leader here, under the node's current session. One that is about a
// replica also needs that session to be open.
template <typename NodesItem>
void Lane::Decide(const Task& task, const NodesItem& item) {
  Leader* leader = Wake(task.shard);
  if (leader == nullptr || !leader->leadership.Admits(Priority::kWorkUnderWay)) return;
  const std::optional<Slot> slot = leader->sessions.CurrentOf(task.sender->node);
  if (!slot || Raw(leader->sessions.IdOf(*slot)) != item.scope().session()) return;
  if (IsOneOf<wire::Inventory, wire::KeyQuestion>(task) ||
      (ShardOf(task.key, state_.shard_count) == task.shard && leader->sessions.IsOpen(*slot)))
    Act(*leader, *slot, item);
}

}  // namespace kvtarn::meta
