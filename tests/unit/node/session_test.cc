// Whose word a node takes (R11).
#include <gmock/gmock.h>

#include "unit/node/node_fixture.h"

namespace kvtarn::node {
namespace {

using wire::Verdict;

TEST_F(NodeTest, ADeposedLeaderFreesNothing) {
  Put(1);
  const wire::Message late = VerdictOn(1, Verdict::FREE);
  epoch_ = 2;
  Rule(1, Verdict::PUBLISHED);
  Deliver(1, late);
  EXPECT_TRUE(Holds(1));
}

TEST_F(NodeTest, ANewSessionVoidsEarlierVerdicts) {
  Put(1);
  const wire::Message late = VerdictOn(1, Verdict::FREE);
  AskInventory(1, 2);
  Rule(1, Verdict::FREE);  // Too early.
  Attach(1);
  Deliver(1, late);
  EXPECT_TRUE(Holds(1));
}

class PurgeTest : public NodeTest {
 protected:
  wire::Message PurgeOf(uint32_t shard, uint64_t before_id, uint64_t generation = 0) {
    wire::Message message;
    wire::Purge& purge = *message.add_purges();
    *purge.mutable_scope() = ScopeOf(shard);
    wire::Purge::Space& space = *purge.add_spaces();
    space.set_generation(generation);
    space.set_before_id(before_id);
    return message;
  }
};

TEST_F(PurgeTest, TakesOnlyThePublishedReplicasOfItsShardAndSpaceBelowItsId) {
  ASSERT_EQ(Finish(Begin(1, 1)), wire::OK);
  for (uint64_t n = 2; n < 2000; ++n) Put(n, 1);
  Deliver(0, PurgeOf(0, UINT64_MAX, /*generation=*/1));
  Deliver(1, PurgeOf(1, 1501));
  Pass(1s);
  for (uint64_t n = 1; n < 2000; ++n) EXPECT_EQ(Holds(n), n % 2 == 0 || n == 1 || n >= 1501) << n;
}

TEST_F(PurgeTest, EndsWithItsSession) {
  for (uint64_t n = 1; n <= 1000; ++n) Put(2 * n, 1);
  const wire::Message purge = PurgeOf(0, UINT64_MAX);
  Deliver(0, purge);
  const uint64_t left = Stats().replicas();
  ASSERT_GT(left, 0);
  AskInventory(0, 2);
  Attach(0);
  Deliver(0, purge);
  Pass(1s);
  EXPECT_EQ(Stats().replicas(), left);
}

TEST_F(NodeTest, NoPutOvertakesAnInventory) {
  Put(1, 10);
  Put(2, 10);
  ASSERT_EQ(Finish(Begin(3, 10)), wire::OK);
  auto arriving = Begin(5, 10);

  AskInventory(1, 2);
  const wire::Inventory inventory = TakeSent().inventories(0);
  ASSERT_EQ(inventory.replicas_size(), 1);
  EXPECT_EQ(inventory.replicas(0).id(), 1);
  EXPECT_EQ(Finish(std::move(arriving)), wire::BUSY);
  EXPECT_EQ(Begin(7), nullptr);
  EXPECT_NE(Begin(8), nullptr);
  Pass(1s);
  EXPECT_THAT(TakeSent().heartbeat().unattached_shards(), testing::Contains(1));

  // The sealed one may have been published and leased, so it waits for a verdict.
  Attach(1);
  Pass(1s);
  EXPECT_TRUE(Holds(3));
  EXPECT_EQ(TakeSent().verdict_requests(0).scope().session(), 2);
}

TEST_F(NodeTest, AnInventoryNamesWhatThePoolsOwnTokenWrote) {
  wire::Write write;
  *write.mutable_object() = ObjectOf(2, 10);
  write.mutable_object()->mutable_key()->set_name_space(Raw(HashNamespace("chat/model")));
  write.mutable_target()->set_replica(2);
  auto space = node_.store().BeginWrite(now_, write, {.name_space = "chat/model"}, [] {});
  objects_[space.get()] = 2;
  ASSERT_EQ(Finish(std::move(space)), wire::OK);
  wire::Message published = VerdictOn(2, Verdict::PUBLISHED);
  *published.mutable_verdicts(0)->mutable_key() = write.object().key();
  Deliver(2, published);

  TakeSent();
  AskInventory(0, 2);
  EXPECT_THAT(sent_.inventories(0).names(), testing::ElementsAre("chat/model"));
}

TEST_F(NodeTest, AnInventoryComesInPages) {
  for (uint64_t n = 1; n <= 2048; ++n) Put(2 * n, 1);
  std::set<uint64_t> listed;
  for (const uint32_t page : {0, 0, 1, 2, 3, 4, 5, 6, 7}) {
    TakeSent();
    AskInventory(0, 2, page);
    EXPECT_EQ(sent_.inventories(0).last(), page == 7);
    for (const auto& replica : sent_.inventories(0).replicas()) listed.insert(replica.id());
  }
  EXPECT_EQ(listed.size(), 2048);
}

TEST_F(NodeTest, ARepeatedPageKeepsItsBoundsWhateverHasBeenDroppedSince) {
  auto arriving = Begin(2, 1);
  for (uint64_t n = 2; n <= 600; ++n) Put(2 * n, 1);
  std::set<uint64_t> listed;
  const auto take = [&](uint32_t page) {
    TakeSent();
    AskInventory(0, 2, page);
    for (const auto& replica : sent_.inventories(0).replicas()) listed.insert(replica.id());
  };
  take(0);
  arriving.reset();
  AskInventory(0, 2, 0);  // The leader has had this page, and drops the repeat.
  take(1);
  take(2);
  EXPECT_EQ(listed.size(), 599);
}

TEST_F(NodeTest, IgnoresAnInventoryRequestForAnotherIncarnation) {
  ++incarnation_;
  AskInventory(0, 2);
  EXPECT_EQ(TakeSent().inventories_size(), 0);
}

TEST_F(NodeTest, NeverMixesTwoPools) {
  Put(1);
  Deliver(1, MapOf(2));
  AskInventory(1, 2);
  Pass(1s);
  EXPECT_EQ(sent_.inventories_size(), 0);
  EXPECT_EQ(sent_.heartbeat().pool(), 1);
}

}  // namespace
}  // namespace kvtarn::node
