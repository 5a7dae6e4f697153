// A node's standing with each shard: who leads it, and the session under which the two talk (R11).
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "node/replicas/replica_table.h"
#include "wire/actor.h"

namespace kvtarn::node {

class Sessions {
 public:
  Sessions(ReplicaTable& table, Outbox& outbox) : table_(table), outbox_(outbox) {}

  // The first map fixes the number of shards. Until then every message is stale.
  void Learn(const wire::ShardMap& map);

  // Answers with a page. Returns whether the request ended a session and began another.
  using InDoubt = absl::FunctionRef<bool(const Replica& replica)>;
  bool OnInventoryRequest(const Address& from, const wire::InventoryRequest& request, uint32_t most_replicas,
                          InDoubt in_doubt);
  uint64_t page_bytes_sent() const { return page_bytes_sent_; }
  void OnKeyQuestion(const Address& from, const wire::KeyQuestion& question);
  // Returns whether that opened the session.
  bool OnAttached(const Address& from, const wire::Attached& attached);

  // Whether an item about `key` belongs to the open session and the newest epoch. Any other is dropped.
  bool Accept(const Address& from, const wire::Scope& scope, const Key& key);

  // The same for an item about a whole shard.
  bool Accept(const Address& from, const wire::Scope& scope) {
    return HearFrom(from, scope) != nullptr && IsCurrent(scope);
  }
  // Whether it would still be accepted.
  bool IsCurrent(const wire::Scope& scope) const;

  // Zero unless the key's shard is attached. Without a session a node takes no write and frees nothing.
  SessionId OpenSession(const Key& key) const;
  bool IsOpen(const Key& key) const { return OpenSession(key) != SessionId{}; }
  // Whether the shard has checked an inventory since this process started.
  bool ServesReads(const Key& key) const;
  Epoch newest_epoch() const;
  std::vector<ShardId> Unattached() const;
  bool IsIn(ShardId shard, const Key& key) const { return ShardOf(key, shard_count()) == shard; }

  // These are for a key whose shard is attached.
  const Address& LeaderOf(const Key& key) const { return ShardFor(key).leader; }
  Epoch EpochOf(const Key& key) const { return ShardFor(key).epoch; }
  // Adds an item about a replica to the leader's batch, with its scope and key filled in:
  //   Tell(key, &wire::Message::add_evictions).set_replica(id);
  template <typename Item>
  Item& Tell(const Key& key, Item* (wire::Message::*add)()) {
    Item& item = *(outbox_.To(LeaderOf(key)).*add)();
    FillScope(ShardOf(key, shard_count()), item.mutable_scope());
    ToWire(key, item.mutable_key());
    return item;
  }
  wire::ReplicaReport& Report(const Key& key, ReplicaId replica, wire::ReplicaReport::State state);

 private:
  struct Shard {
    Epoch epoch{};
    Address leader;
    Epoch session_began_in{};
    SessionId session{};
    bool open = false;
    bool ever_open = false;
    // While the session is being opened: where each page of the inventory begins, as far as that has been
    // asked for. Nothing, for the page after the last.
    std::vector<std::optional<ReplicaTable::Position>> pages;
  };

  uint32_t shard_count() const { return static_cast<uint32_t>(shards_.size()); }
  const Shard& ShardFor(const Key& key) const { return shards_[Raw(ShardOf(key, shard_count()))]; }
  Shard* HearFrom(const Address& leader, const wire::Scope& scope);
  void FillScope(ShardId id, wire::Scope* scope) const;
  void SendPage(ShardId id, uint32_t page, uint32_t most_replicas, InDoubt in_doubt);

  ReplicaTable& table_;
  Outbox& outbox_;
  std::vector<Shard> shards_;
  uint64_t page_bytes_sent_ = 0;
};

}  // namespace kvtarn::node
