// The leader's side of demotion and promotion.
#include <gmock/gmock.h>

#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class TierTest : public LeaderTest {
 protected:
  TierTest() {
    AddNodes({"a", "b"});
    for (const wire::Target& replica : Put(1)) in_memory_[replica.node()] = replica;
    Pass(1s);
  }

  void Propose(const std::string& node, uint64_t replica, wire::Eviction::Demotion demotion,
               bool spare = false) {
    wire::Message message;
    auto& eviction = About(node, 1, message.add_evictions());
    eviction.set_replica(replica);
    eviction.set_idle_us(ToMicros(1s));
    eviction.set_demotion(demotion);
    eviction.set_spare(spare);
    SendFromNode(node, message);
  }
  void Propose(const std::string& node, wire::Eviction::Demotion demotion, bool spare = false) {
    Propose(node, in_memory_[node].replica(), demotion, spare);
  }

  std::vector<wire::Tier> TiersOf(const std::string& node) {
    std::vector<wire::Tier> tiers;
    for (const auto& [id, replica] : nodes_[node].published) tiers.push_back(replica.tier());
    std::ranges::sort(tiers);
    return tiers;
  }

  std::map<std::string, wire::Target> in_memory_;
};

TEST_F(TierTest, OneNodeDemotesAndTheOtherMatchesIt) {
  Propose("a", wire::Eviction::WANTED);
  EXPECT_THAT(TiersOf("a"), ElementsAre(wire::SSD));
  Propose("b", wire::Eviction::TO_MATCH);
  EXPECT_THAT(TiersOf("b"), ElementsAre(wire::SSD));
}

TEST_F(TierTest, WhatIsLeasedDuringItsDemotionStaysInMemoryUntilItIsProposedAgain) {
  PlayedNode& node = nodes_["a"];
  node.copies = false;
  Propose("a", wire::Eviction::WANTED);
  Lookup(1, 100ms);
  wire::Message message;
  auto& progress = About("a", 1, message.add_copy_progress());
  progress.set_replica(node.orders.back().replica());
  progress.set_state(wire::CopyProgress::SEALED);
  SendFromNode("a", message);
  EXPECT_EQ(node.verdicts.back().outcome(), wire::Verdict::PUBLISHED);
  EXPECT_TRUE(node.published.contains(in_memory_["a"].replica()));

  Pass(1200ms);
  EXPECT_TRUE(node.published.contains(in_memory_["a"].replica()));
  Propose("a", wire::Eviction::NONE, true);
  EXPECT_FALSE(node.published.contains(in_memory_["a"].replica()));
}

TEST_F(TierTest, ARemoveKeepsTheLeaseOfADemotionThatAnInventoryHasListed) {
  PlayedNode& node = nodes_["a"];
  node.copies = false;
  Propose("a", wire::Eviction::WANTED);
  const uint64_t on_ssd = node.orders.back().replica();
  auto& replica = node.published[on_ssd] = node.published.at(in_memory_["a"].replica());
  replica.set_id(on_ssd);
  replica.set_tier(wire::SSD);
  Restart("a", /*keeps_replicas=*/true);
  Lookup(1, 5s);
  Remove(1);
  ASSERT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
  Pass(4s);
  EXPECT_TRUE(node.published.contains(on_ssd));
  Pass(6s);
  EXPECT_FALSE(node.published.contains(on_ssd));
}

TEST_F(TierTest, WithNothingToMatchBothReplicasGo) {
  Propose("b", wire::Eviction::TO_MATCH);
  EXPECT_THAT(TiersOf("a"), IsEmpty());
  EXPECT_THAT(TiersOf("b"), IsEmpty());
}

TEST_F(TierTest, WhatIsReadElsewhereIsNotDemoted) {
  Lookup(1);
  Pass(100ms);
  Propose("a", wire::Eviction::WANTED);
  EXPECT_THAT(nodes_["a"].orders, IsEmpty());
  EXPECT_EQ(nodes_["a"].verdicts.back().outcome(), wire::Verdict::KEEP);
}

TEST_F(TierTest, ABadDiskCostsOnlyItsOwnReplica) {
  nodes_["a"].copies = false;
  Propose("a", wire::Eviction::UNABLE);
  EXPECT_THAT(TiersOf("a"), IsEmpty());
  EXPECT_THAT(TiersOf("b"), SizeIs(1));
}

TEST_F(TierTest, ABadDiskKeepsItsReplicaWhileTheOtherIsAway) {
  nodes_["a"].copies = false;
  nodes_["b"].silent = true;
  Pass(3s);
  Propose("a", wire::Eviction::UNABLE);
  ASSERT_THAT(TiersOf("a"), SizeIs(1));
  EXPECT_EQ(nodes_["a"].verdicts.back().idle_us(), 0) << "other victims must come first";
  nodes_["b"].silent = false;
  Pass(1s);
  Propose("a", wire::Eviction::UNABLE);
  EXPECT_THAT(TiersOf("a"), IsEmpty());
  EXPECT_THAT(TiersOf("b"), SizeIs(1));
}

TEST_F(TierTest, ABadDiskKeepsItsReplicaWhileTheOtherMayRestart) {
  nodes_["a"].copies = false;
  wire::Leave leave;
  (*leave.mutable_servers())["b"] = nodes_["b"].incarnation;
  leader_->NoteLeave(leave, now_ + 10s);
  Pass(11s);
  Propose("a", wire::Eviction::UNABLE);
  ASSERT_THAT(TiersOf("a"), SizeIs(1));
  Pass(1s);
  Propose("a", wire::Eviction::UNABLE);
  EXPECT_THAT(TiersOf("a"), IsEmpty());
}

TEST_F(TierTest, ABadDiskKeepsTheLastReplicaForARepair) {
  std::map<uint64_t, wire::Target> on_a;  // More than are repaired at once.
  for (uint64_t key = 2; key < 100; ++key) {
    for (const wire::Target& replica : Put(key)) {
      if (replica.node() == "a") on_a[key] = replica;
    }
  }
  Pass(1s);
  nodes_["b"].copies = false;
  Restart("b", /*keeps_replicas=*/false);
  wire::Eviction unable;
  unable.set_demotion(wire::Eviction::UNABLE);
  for (const auto& [key, replica] : on_a)
    ASSERT_EQ(Evict(key, replica, unable).outcome(), wire::Verdict::KEEP) << key;
  EXPECT_THAT(TiersOf("a"), SizeIs(99));
}

TEST_F(TierTest, ABadDiskEvictsWhatCannotBeRepaired) {
  nodes_["b"].silent = true;
  Pass(200s);
  Propose("a", wire::Eviction::UNABLE);
  EXPECT_THAT(TiersOf("a"), IsEmpty());
}

TEST_F(TierTest, ASpareOnSsdLeavesAHotObjectButOutlastsItsLease) {
  Propose("a", wire::Eviction::WANTED);
  const uint64_t on_ssd = nodes_["a"].orders.back().replica();
  wire::Message promote;
  About("a", 1, promote.add_copy_requests()).set_source(on_ssd);
  SendFromNode("a", promote);
  Lookup(1, 1s);
  Propose("a", on_ssd, wire::Eviction::NONE, true);
  Pass(900ms);
  Lookup(1, 5s);
  EXPECT_THAT(TiersOf("a"), SizeIs(2));
  Pass(300ms);
  EXPECT_THAT(TiersOf("a"), ElementsAre(wire::MEMORY));
}

TEST_F(TierTest, AnOverwhelmedServerPromotesNothingUntilItHasCaughtUp) {
  Propose("a", wire::Eviction::WANTED);
  wire::Message promote;
  About("a", 1, promote.add_copy_requests()).set_source(nodes_["a"].orders.back().replica());
  leader_->Overwhelmed();
  SendFromNode("a", promote);
  EXPECT_THAT(TiersOf("a"), ElementsAre(wire::SSD));
  Pass(timing_.node_heartbeat);
  SendFromNode("a", promote);
  EXPECT_THAT(TiersOf("a"), ElementsAre(wire::MEMORY, wire::SSD));
}

TEST_F(TierTest, APromotedReplicaStaysOnSsdForTheCrowdThatWasSentThere) {
  Propose("a", wire::Eviction::WANTED);
  const uint64_t on_ssd = nodes_["a"].orders.back().replica();
  AddNodes({"c", "d", "e", "f", "g", "h"});
  wire::Message read;
  wire::Lookup& lookup = *read.add_lookups();
  *lookup.mutable_key() = KeyOf(1);
  lookup.set_will_read(true);
  lookup.set_term_us(ToMicros(1s));
  for (int readers = 0; !Send("reader", read).lookup_answers().at(0).has_plan(); ++readers)
    ASSERT_LT(readers, 10'000);

  wire::Message promote;
  About("a", 1, promote.add_copy_requests()).set_source(on_ssd);
  SendFromNode("a", promote);
  const auto propose_between_leases = [&] {
    Lookup(1, 1s);
    Propose("a", on_ssd, {}, /*spare=*/true);
    Lookup(1, 3s);
    Pass(2s);
  };
  propose_between_leases();
  EXPECT_THAT(TiersOf("a"), ElementsAre(wire::MEMORY, wire::SSD));
  Pass(timing_.max_lease + 1s);
  propose_between_leases();
  EXPECT_THAT(TiersOf("a"), ElementsAre(wire::MEMORY));
}

TEST_F(TierTest, ARemovedKeyIsNotBroughtBackByADemotionThatWasUnderWay) {
  PlayedNode& node = nodes_["a"];
  node.copies = false;
  Propose("a", wire::Eviction::WANTED);
  wire::Inventory::Replica durable = node.published.begin()->second;
  durable.set_id(node.orders.back().replica());
  durable.set_tier(wire::SSD);
  node.silent = true;
  Remove(1);

  node.published = {{durable.id(), durable}};
  node.silent = false;
  Restart("a", true);
  Pass(1s);
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
  EXPECT_THAT(TiersOf("a"), IsEmpty());
}

}  // namespace
}  // namespace kvtarn::meta
