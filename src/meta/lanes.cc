#include "meta/lanes.h"

#include "base/check.h"
#include "wire/joint_lookups.h"

namespace kvtarn::meta {
namespace {

// Rough costs, by which a turn is kept short.
constexpr Duration kItemTakes = 2us;
constexpr Duration kFurtherKeyTakes = 200ns;
constexpr Duration kOfferedReplicaTakes = 500ns;
constexpr Duration kHeartbeatTakes = 200ns;

Key KeyOf(const auto& item) { return FromWire(item.key()); }
Key KeyOf(const wire::Publish& item) { return FromWire(item.object().key()); }
Key KeyOf(const wire::Inventory&) { return {}; }

Duration LengthOf(const auto&) { return kItemTakes; }
Duration LengthOf(const wire::Lookup& lookup) {
  return kItemTakes + static_cast<int>(KeysIn(lookup) - 1) * kFurtherKeyTakes;
}
Duration LengthOf(const wire::Inventory& page) {
  return kItemTakes + page.replicas_size() * kOfferedReplicaTakes;
}

}  // namespace

Lanes::Lanes(ServerState& server, uint32_t count, Workers workers, Outbox& outbox)
    : copies_messages_(!workers), workers_(workers ? std::move(workers) : OneAfterAnother(outbox)) {
  while (lanes_.size() < count) stints_.push_back(&lanes_.emplace_back(server));
  by_shard_.assign(server.shard_count, &lanes_.front());
}

Lane& Lanes::Assign(ShardId shard) {
  KVTARN_CHECK(Of(shard).Find(shard) == nullptr);
  return *(by_shard_[Raw(shard)] = &*std::ranges::min_element(lanes_, {}, &Lane::shards_led));
}

void Lanes::Deal(const Address& from, const wire::Message& message, std::optional<NodeId> node,
                 std::optional<NodeId> beating) {
  // One that is on no arena was not parsed by the shell, but made by the caller.
  const bool is_kept = !copies_messages_ && message.GetArena() != nullptr;
  const wire::Message& lasting = is_kept ? message : copies_.emplace_back(message);
  const Sender& sender = senders_.emplace_back(Sender{from, lasting, node.value_or(NodeId{})});
  if (node) DealNodesItems(sender);
  if (beating) {
    const Sender& heard = senders_.emplace_back(Sender{from, lasting, *beating});
    for (Lane& lane : lanes_) lane.Add({&lasting.heartbeat(), &heard}, kHeartbeatTakes);
  }
  DealClientsItems(sender);
}

void Lanes::DealClientsItems(const Sender& sender) {
  const auto deal = [&](const auto& items) {
    for (const auto& item : items) {
      const Key key = KeyOf(item);
      const ShardId shard = ShardOf(key, by_shard_.size());
      Of(shard).Add({&item, &sender, shard, key}, LengthOf(item));
    }
  };
  const wire::Message& message = sender.message;
  deal(message.lookups());
  deal(message.publishes());
  deal(message.abandons());  // A writer that starts again sends its Abandon and its new Claim together.
  deal(message.claims());
  deal(message.group_requests());  // One of the claims may be for the chunk that is asked about.
  deal(message.removes());
  deal(message.complaints());
  if (message.has_explain()) deal(std::span(&message.explain(), 1));
}

void Lanes::DealNodesItems(const Sender& sender) {
  const auto deal = [&](const auto& items) {
    for (const auto& item : items) {
      const ShardId shard{item.scope().shard()};
      if (Raw(shard) < by_shard_.size()) Of(shard).Add({&item, &sender, shard, KeyOf(item)}, LengthOf(item));
    }
  };
  const wire::Message& message = sender.message;
  deal(message.inventories());
  deal(message.key_answers());
  deal(message.replica_reports());
  deal(message.copy_progress());
  deal(message.verdict_requests());
  deal(message.copy_requests());
  deal(message.evictions());
  deal(message.unlisted_replicas());
}

Duration Lanes::Backlog() const { return std::ranges::max_element(lanes_, {}, &Lane::backlog)->backlog(); }

void Lanes::Work() {
  workers_(stints_);
  KVTARN_CHECK(Backlog() == 0s);
  senders_.clear();
  copies_.clear();
}

}  // namespace kvtarn::meta
