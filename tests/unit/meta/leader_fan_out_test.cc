// When a leader spreads an object's readers, and how.
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

class FanOutTest : public LeaderTest {
 protected:
  static constexpr int kNodes = 64;
  static std::string Name(int node) { return "n" + std::to_string(node); }

  FanOutTest() {
    object_bytes_ = 40'000'000;
    for (int i = 0; i < kNodes; ++i) AddNodes({Name(i)});
    Put(1);
  }

  wire::LookupAnswer Read(uint64_t key, const std::string& local_node = "", uint64_t failed_relay = 0) {
    wire::Message message;
    wire::Lookup& lookup = *message.add_lookups();
    *lookup.mutable_key() = KeyOf(key);
    lookup.set_will_read(true);
    lookup.set_local_node(local_node);
    lookup.set_failed_relay(failed_relay);
    return Send("reader", message).lookup_answers().at(0);
  }

  void ReadFromEveryNode() {
    for (int i = 0; i < kNodes; ++i) Read(1, Name(i));
  }

  // Each copy's source.
  std::map<uint64_t, uint64_t> Parents() {
    std::map<uint64_t, uint64_t> parents;
    for (const auto& [name, node] : nodes_) {
      for (const auto& order : node.orders) parents[order.replica()] = order.source().replica();
    }
    return parents;
  }

  std::vector<uint64_t> LineOf(uint64_t copy) {
    const auto parents = Parents();
    std::vector<uint64_t> line;
    for (; parents.contains(copy); copy = parents.at(copy)) line.push_back(copy);
    return line;
  }
};

TEST_F(FanOutTest, DemandThatTheReplicasCanCarryMakesNoCopy) {
  Random random(1);
  for (int i = 0; i < 2000; ++i) {
    Read(1, Name(i % kNodes));
    Pass(random.Jitter(60ms));  // 0.9 GB/s.
  }
  for (int i = 0; i < 900; ++i) Lookup(1);
  EXPECT_TRUE(Parents().empty());
}

TEST_F(FanOutTest, LinksThatNodesHaveFoundSlowAreSwampedByFewerReaders) {
  for (const uint64_t bytes_per_s : {2'000'000'000, 60'000'000}) {
    EXPECT_TRUE(Parents().empty());
    for (auto& [name, node] : nodes_) node.link.set_bytes_per_s(bytes_per_s);
    Pass(1s);
    for (int i = 0; i < 8; ++i) {
      Read(1, Name(i));
      Pass(50ms);
    }
  }
  EXPECT_FALSE(Parents().empty());
}

TEST_F(FanOutTest, FastLinksCarryAShortRushButNotALongOne) {
  for (auto& [name, node] : nodes_) node.link.set_bytes_per_s(3'000'000'000);
  Pass(1s);
  for (int i = 0; i < 24; ++i) Read(1);
  EXPECT_TRUE(Parents().empty());
  for (int i = 0; i < 24; ++i) Read(1);
  EXPECT_FALSE(Parents().empty());
}

TEST_F(FanOutTest, ReadersWithNodesOfTheirOwnGrowABinaryTree) {
  ReadFromEveryNode();
  ReadFromEveryNode();
  std::map<uint64_t, int> children;
  for (const auto& [copy, parent] : Parents()) {
    EXPECT_LE(++children[parent], 2);
    EXPECT_LE(LineOf(copy).size(), 5);
  }
  EXPECT_EQ(Parents().size(), kNodes - 2);

  for (int i = 0; i < kNodes; ++i) {
    const wire::LookupAnswer answer = Read(1, Name(i));
    EXPECT_EQ(answer.locations(0).node(), Name(i));
    EXPECT_TRUE(answer.locations(0).local());
    EXPECT_EQ(answer.locations_size(), 2 + answer.locations(0).relay());
  }
}

TEST_F(FanOutTest, ASlowNodeGetsNoCopyAndPassesNoneOn) {
  int reader = 0;
  while (Parents().empty()) Read(1, Name(reader++));
  const std::string slow = Name(reader - 1);
  wire::Message report;
  report.add_slow_nodes(slow);
  for (int round = 0; round < 2; ++round) {
    for (int i = 0; i < 10; ++i) Send("client-" + std::to_string(i), report);
    Pass(timing_.node_heartbeat);
  }
  const uint64_t its_copy = nodes_[slow].orders.at(0).replica();

  ReadFromEveryNode();
  ReadFromEveryNode();
  for (int i = 0; i < 200; ++i) EXPECT_NE(Read(1).locations(0).node(), slow);
  EXPECT_EQ(nodes_[slow].orders.size(), 1);
  EXPECT_GT(Parents().size(), kNodes / 2);
  for (const auto& [copy, parent] : Parents()) EXPECT_NE(parent, its_copy);
}

TEST_F(FanOutTest, OtherReadersAreSpreadOverThePool) {
  std::map<std::string, int> readers;
  for (int i = 0; i < 900; ++i) {
    EXPECT_LE(++readers[Read(1).locations(0).node()], 25);
    Pass(1ms);
  }
  for (const auto& [name, node] : nodes_) EXPECT_LE(node.orders.size(), 1);
}

TEST_F(FanOutTest, ALongPromptThatCoversThePoolNeedsFewCopies) {
  constexpr uint64_t kChunks = 200;
  for (uint64_t key = 2; key <= kChunks; ++key) Put(key);
  for (int reader = 0; reader < 50; ++reader) {
    for (uint64_t key = 1; key <= kChunks; ++key) Read(key);
  }
  EXPECT_LT(Parents().size(), kChunks);
}

TEST_F(FanOutTest, NobodyIsSentDownABranchThatHasFailed) {
  ReadFromEveryNode();
  const uint64_t failed = LineOf(Read(1, Name(kNodes - 1)).locations(0).replica()).back();
  Read(1, "", failed);
  for (int i = 0; i < kNodes; ++i) {
    EXPECT_EQ(std::ranges::count(LineOf(Read(1, Name(i)).locations(0).replica()), failed), 0);
  }
}

TEST_F(FanOutTest, CopiesAreForgottenWhenDemandEndsAndNeverCountAsReplicas) {
  ReadFromEveryNode();
  EXPECT_EQ(Readable(1).size(), 2);
  const auto old_copies = Parents();
  Pass(timing_.fan_out_idle * 5 / 4);
  EXPECT_FALSE(Read(1, Name(kNodes - 1)).locations(0).relay());
  for (int i = 0; i < kNodes; ++i) EXPECT_FALSE(old_copies.contains(Read(1, Name(i)).locations(0).replica()));
}

TEST_F(FanOutTest, ANewObjectUnderTheKeyInheritsNoCopy) {
  ReadFromEveryNode();
  const auto old_copies = Parents();
  Remove(1);
  Put(1);
  for (int i = 0; i < kNodes; ++i) EXPECT_FALSE(old_copies.contains(Read(1, Name(i)).locations(0).replica()));
}

TEST_F(FanOutTest, CanBeTurnedOff) {
  leader_->DisableFanOut();
  ReadFromEveryNode();
  EXPECT_TRUE(Parents().empty());
}

}  // namespace
}  // namespace kvtarn::meta
