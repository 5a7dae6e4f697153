// How a shard's bars are saved, read back, limited and cleared.
#include "meta/tenants/namespaces.h"
#include "unit/meta/leader_fixture.h"
#include "unit/meta/played_archive.h"

namespace kvtarn::meta {
namespace {

class BarsTest : protected WithArchive, public LeaderTest {
 protected:
  BarsTest() : LeaderTest(/*default_replicas=*/1, &etcd_) {
    AddNodes({"a"});
    Pass(timing_.node_absent);
  }

  // Nothing if there is no answer. Otherwise the refusal, if any.
  std::optional<std::string> AnswerTo(const wire::Message& remove) {
    wire::Message heard = Send("remover", remove);
    Pass(5ms);
    heard.MergeFrom(Send("remover", {}));
    return heard.dones().empty() ? std::nullopt : std::optional(heard.dones(0).refusal());
  }
  bool Confirmed(uint64_t key) { return AnswerTo(BeginRemove(key)) == ""; }
  bool Refused(uint64_t key) {
    wire::Message first;
    *first.add_removes()->mutable_key() = KeyOf(key);
    return !AnswerTo(first).value_or("").empty();
  }
  void Use(const std::string& name) {
    name_space_ = HashNamespace(name);
    leader_->namespaces().Connected(name, name_space_, name);
  }
  uint64_t RemoveUntilRefused() {
    uint64_t count = 0;
    while (!Refused(100 + count) && Confirmed(100 + count)) ++count;
    return count;
  }
  uint64_t bars() { return Status().counters().at("bars"); }
  void RebuildWholly() {
    Rebuild();
    Pass(timing_.grace + 1s);
  }
  // Keys 1 and 2 are on a node that is given up, and then the first is removed.
  void RemoveFromAbsentNode() {
    Put(1);
    Put(2);
    AddNodes({"b"});
    nodes_["a"].silent = true;
    Pass(2 * timing_.grace);
    ASSERT_TRUE(Confirmed(1));
  }
  void ExpectItStaysRemoved() {
    Restart("a", /*keeps_replicas=*/true);
    Pass(1s);
    EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
    EXPECT_EQ(Lookup(2).outcome(), wire::LookupAnswer::HIT);
  }
};

TEST_F(BarsTest, AreReadAgainAfterAFailoverInTheMiddleOfTheReading) {
  RemoveFromAbsentNode();
  congested_ = true;  // So none of those that have been read is logged.
  Rebuild();
  Pass(1s);
  ASSERT_EQ(etcd_.readings_of_bars, 1);
  congested_ = false;
  FailOver();
  Pass(3 * timing_.grace);
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, ReachEveryNewCopySoThatAFailoverNeedsNoEtcd) {
  for (uint64_t key = 100; key < 1'500; ++key) ASSERT_TRUE(Confirmed(key));
  RemoveFromAbsentNode();
  etcd_.down = true;
  FailOver();
  FailOver();
  EXPECT_EQ(bars(), 1'401);
  ExpectItStaysRemoved();
  EXPECT_EQ(etcd_.readings_of_bars, 0);
}

TEST_F(BarsTest, APackThatIsPutBackDuringAHoldTakesItsObjects) {
  RemoveFromAbsentNode();
  auto lost = std::exchange(etcd_.values, {});
  held_ = true;
  RebuildWholly();
  Restart("a", /*keeps_replicas=*/true);
  Pass(1s);
  ASSERT_EQ(Status().counters().at("records_held"), 2);
  etcd_.values.merge(lost);
  held_ = false;
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, APackThatCannotBeReadKeepsTheShardClosed) {
  RemoveFromAbsentNode();
  const auto intact = etcd_.values;
  for (auto& [key, value] : etcd_.values) {
    if (key.find("/bars/") != std::string::npos) value.pop_back();
  }
  Rebuild();
  Restart("a", /*keeps_replicas=*/true);
  Pass(3 * timing_.grace);
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::UNAVAILABLE);
  etcd_.values = intact;
  Pass(2 * timing_.grace);
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, RemovesThatComeOneByOneCostEtcdLittle) {
  constexpr uint64_t kRemoves = 4 * 512;
  for (uint64_t key = 0; key < kRemoves; ++key) ASSERT_TRUE(Confirmed(key));
  EXPECT_LT(etcd_.bytes_written, 150 * kRemoves);
  EXPECT_LT(etcd_.bytes_held(), 25 * kRemoves);
  RebuildWholly();
  EXPECT_EQ(bars(), kRemoves);
}

TEST_F(BarsTest, PastItsShareATenantIsRefusedAndLosesNothing) {
  most_bars_ = 100;
  FailOver();
  Use("greedy/model");
  Put(1);
  EXPECT_EQ(RemoveUntilRefused(), 49);
  EXPECT_TRUE(Refused(1));
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::HIT);
  EXPECT_TRUE(Confirmed(100));  // It has a bar already.
  RebuildWholly();
  Use("greedy/other");
  EXPECT_TRUE(Refused(1));
  Use("modest/model");
  EXPECT_EQ(RemoveUntilRefused(), 24);
}

TEST_F(BarsTest, AClearOfAPrefixGivesTheRoomBackThoughNoClientNamesTheNamespace) {
  Use("kept/model");
  RemoveFromAbsentNode();
  Use("cleared/model");
  for (uint64_t key = 0; key < 2'000; ++key) ASSERT_TRUE(Confirmed(key));
  RebuildWholly();
  ClearPrefix("cleared/*");
  Pass(2s);
  EXPECT_EQ(bars(), 1);
  EXPECT_LT(etcd_.bytes_held(), 500);
  RebuildWholly();
  Use("kept/model");
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, AClearLiftsNoLaterBar) {
  ASSERT_TRUE(Confirmed(3));
  ClearNamespace();
  RemoveFromAbsentNode();
  RebuildWholly();
  EXPECT_EQ(bars(), 1);
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, ANewPoolHasNoFirstRebuild) {
  RebuildWholly();
  EXPECT_FALSE(nodes_["a"].asked_in_first_rebuild);
}

TEST_F(BarsTest, OnlyARebuildThatHasEndedUsesUpTheFirst) {
  etcd_.values.clear();  // As a version without bars leaves it.
  for (const bool first : {true, false}) {
    Rebuild();
    Pass(1s);
    RebuildWholly();
    EXPECT_EQ(nodes_["a"].asked_in_first_rebuild, first);
    Restart("a", /*keeps_replicas=*/true);
    Pass(1s);
    EXPECT_FALSE(nodes_["a"].asked_in_first_rebuild);
  }
}

TEST_F(BarsTest, AreReadOnceWhetherOrNotThereAreAny) {
  Put(1);
  for (const int readings : {1, 2}) {
    Rebuild();
    Pass(1s);
    FailOver();
    Pass(2 * timing_.grace);
    FailOver();
    Pass(timing_.node_absent);
    EXPECT_EQ(etcd_.readings_of_bars, readings);
    ASSERT_TRUE(Confirmed(100));
  }
}

}  // namespace
}  // namespace kvtarn::meta
