#include "sim/scenarios/scenario.h"

#include "base/log.h"
#include "base/probe.h"
#include "sim/run.h"

namespace kvtarn::sim {

void Scenario::Boot(const Settings& settings) {
  const bool tracing = std::getenv("KVTARN_TRACE") != nullptr;
  SetLogLevel(tracing ? LogLevel::kDebug : LogLevel::kOff);
  reached_before_ = ReachedBranches();
  world_.emplace(1, settings, tracing).Heal();
  ASSERT_TRUE(AwaitReady());
}

void Scenario::TearDown() {
  CheckRecovery(*world_, items_);
  if (!world_->scheduler.failure().empty()) ADD_FAILURE() << "failed " << world_->scheduler.failure();
  for (const auto& [branch, count] : ReachedBranches()) {
    if (Reached(branch) && std::getenv("KVTARN_BRANCHES")) std::cout << "reached " << branch << " 1\n";
  }
}

Item Scenario::Saved() {
  const Item item = NewItem();
  EXPECT_EQ(Put(item), PutResult::kStored);
  return item;
}

void Scenario::Demote(const Item& item) {
  for (int puts = 0; puts < 20 && !ReplicasOf(item).empty(); ++puts) {
    Put(world().NewItem());
    RunFor(10ms);
  }
  ASSERT_TRUE(ReplicasOf(item).empty());
  ASSERT_FALSE(ReplicasOf(item, wire::SSD).empty());
}

const std::optional<PutResult>& Scenario::BeginPut(const Item& item, Duration timeout, size_t by) {
  auto& result = results_.emplace_back();
  client(by).Publish({item}, timeout,
                     [&result](const std::vector<PutResult>& results) { result = results[0]; });
  return result;
}

bool Scenario::RunUntil(const std::function<bool()>& condition, Duration limit) {
  return world_->scheduler.RunUntil(limit, condition);
}

bool Scenario::Reached(const std::string& branch) const {
  const auto count = [&](const auto& branches) {
    return branches.contains(branch) ? branches.at(branch) : 0;
  };
  return count(ReachedBranches()) > count(reached_before_);
}

MetaHost& Scenario::backup(size_t index) {
  const Address& address = world_->etcd.record().Server(shard().backups.at(index))->address;
  return static_cast<MetaHost&>(*world_->network.Find(address));
}

Scenario::Processes Scenario::Metas() { return MetasBut({}); }

Scenario::Processes Scenario::MetasBut(const Processes& these) {
  Processes others;
  for (MetaHost& server : world_->metas) {
    if (std::ranges::count(these, &server) == 0) others.push_back(&server);
  }
  return others;
}

std::vector<ReplicaFacts*> Scenario::ReplicasOf(const Item& item, wire::Tier tier) {
  std::vector<ReplicaFacts*> replicas;
  for (const NodeHost& node : world_->nodes) {
    for (ReplicaFacts* replica : node.held()) {
      if (std::ranges::count(replica->object->keys, item.key.key) > 0 &&
          replica->on_ssd == (tier == wire::SSD))
        replicas.push_back(replica);
    }
  }
  return replicas;
}

Scenario::Processes Scenario::HoldersOf(const Item& item) {
  Processes holders;
  for (const ReplicaFacts* replica : ReplicasOf(item)) holders.push_back(replica->node);
  return holders;
}

void Scenario::Separate(const Processes& these, const Processes& those) {
  for (const Process* here : these) {
    for (const Process* there : those) {
      world_->network.Cut(*here, *there);
      world_->network.Cut(*there, *here);
    }
  }
}

void Scenario::Restart(const Processes& processes) {
  for (Process* process : processes) process->Kill();
  for (Process* process : processes) process->Start();
}

void Scenario::Hold(Match match) {
  world_->network.filter = [this, match = std::move(match)](Packet& packet) {
    const bool holds = match(packet);
    if (holds) held_.push_back(packet);
    return !holds;
  };
}

void Scenario::Release() {
  StopHolding();
  for (const Packet& packet : std::exchange(held_, {})) world_->network.Deliver(packet);
}

}  // namespace kvtarn::sim
