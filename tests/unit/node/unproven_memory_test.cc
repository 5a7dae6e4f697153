// Kept memory that no token has signed is offered only in a shard's first rebuild.
#include "unit/node/node_fixture.h"

namespace kvtarn::node {
namespace {

// The fixture's own node only lends its helpers. Replica 2 is in shard 0, and replica 1 in shard 1.
class UnprovenMemoryTest : public NodeTest {
 protected:
  UnprovenMemoryTest() {
    KeptMemory kept{.pool = PoolId{1}, .horizons = std::nullopt, .unproven = true};
    for (const uint64_t n : {1, 2}) {
      kept.replicas.push_back({.entry = {ReplicaId{n}, FromWire(ObjectOf(n, 4096)), {}, {{n * 4096, 4096}}}});
      kept.replicas.back().entry.object.wanted_replicas = 1;
    }
    Start(std::move(kept));
  }

  void Start(KeptMemory kept) {
    restarted_ = std::make_unique<StorageNode>(NodeConfig{.name = "node", .meta_servers = {Leader(0)}},
                                               memory_, mover_);
    restarted_->RestoreMemory(std::move(kept));
    restarted_->Receive(now_, Leader(0), MapOf(1));
  }

  void Ask(uint32_t shard, bool first_rebuild) {
    ++sessions_[shard];
    wire::Message message;
    wire::InventoryRequest& request = *message.add_inventory_requests();
    *request.mutable_scope() = ScopeOf(shard);
    request.set_incarnation(restarted_->Status(now_).incarnation());
    request.set_first_rebuild(first_rebuild);
    restarted_->Receive(now_, Leader(shard), message);
  }

  bool Has(uint64_t n) { return restarted_->table().Find(ReplicaId{n}) != nullptr; }

  std::unique_ptr<StorageNode> restarted_;
};

TEST_F(UnprovenMemoryTest, EachShardsFirstRequestDecides) {
  Ask(0, /*first_rebuild=*/true);
  Ask(0, /*first_rebuild=*/false);
  Ask(1, /*first_rebuild=*/false);
  EXPECT_TRUE(Has(2));
  EXPECT_FALSE(Has(1));
  EXPECT_FALSE(restarted_->KeepMemory(now_).unproven);
}

TEST_F(UnprovenMemoryTest, ARestartProvesNothing) {
  Start(restarted_->KeepMemory(now_));
  ASSERT_TRUE(Has(1));
  Ask(1, /*first_rebuild=*/false);
  EXPECT_FALSE(Has(1));
}

}  // namespace
}  // namespace kvtarn::node
