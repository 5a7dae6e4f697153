// The fixture for scripted executions. They use production's timing, run under the same checks as a
// campaign's seeds, and end by requiring the pool to recover. KVTARN_TRACE=1 prints all that happens.
#pragma once

#include <gtest/gtest.h>

#include "sim/world.h"

namespace kvtarn::sim {

class Scenario : public testing::Test {
 protected:
  using Processes = std::vector<Process*>;
  using Match = std::function<bool(const Packet&)>;
  static constexpr Timing kTiming{};

  // Starts a pool and waits until it is ready.
  void Boot(const Settings& settings);
  void TearDown() override;

  World& world() { return *world_; }
  ClientHost& client(size_t index = 0) { return world_->clients[index]; }
  // A key that TearDown will try, too.
  Item NewItem() { return items_.emplace_back(world_->NewItem()); }
  Item Saved();
  // Pushes the item out of memory with others.
  void Demote(const Item& item);
  PutResult Put(const Item& item, Duration timeout = 5s) { return world_->Put(client(), item, timeout); }
  StopReason Get(const Item& item) { return world_->Get(client(), item); }
  StopReason Lookup(const Item& item) { return world_->Lookup(client(), item); }
  // The result appears once the call has ended.
  const std::optional<PutResult>& BeginPut(const Item& item, Duration timeout = 5s, size_t by = 0);

  void RunFor(Duration duration) { world_->RunFor(duration); }
  // Stops at the very event that makes `condition` true.
  bool RunUntil(const std::function<bool()>& condition, Duration limit = 30s);
  bool AwaitReady() {
    return world_->Await(60s, [this] { return world_->Ready(); });
  }
  // Whether the logic has taken this KVTARN_REACHED branch in this scenario.
  bool Reached(const std::string& branch) const;

  // Of the first shard, as etcd has it.
  const meta::ShardRecord& shard() const { return world_->etcd.record().shards.front(); }
  MetaHost& leader() { return *world_->LeaderOf(ShardId{}); }
  MetaHost& backup(size_t index);
  Processes Metas();
  Processes MetasBut(const Processes& these);
  // The sealed replicas of the key, in one tier.
  std::vector<ReplicaFacts*> ReplicasOf(const Item& item, wire::Tier tier = wire::MEMORY);
  Processes HoldersOf(const Item& item);

  // Both ways.
  void Separate(const Processes& these, const Processes& those);
  void Restart(const Processes& processes);
  // From now on such messages go to `held_`, and no further.
  void Hold(Match match);
  void StopHolding() { world_->network.filter = nullptr; }
  void Release();

  std::vector<Packet> held_;

 private:
  std::optional<World> world_;
  std::vector<Item> items_;
  std::deque<std::optional<PutResult>> results_;
  std::map<std::string, uint64_t, std::less<>> reached_before_;
};

}  // namespace kvtarn::sim
