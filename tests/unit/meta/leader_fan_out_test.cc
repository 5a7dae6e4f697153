// When a leader spreads an object's readers, and how.
#include <ranges>

#include "base/fan_out_room.h"
#include "meta/leader/reads/tree_plan.h"
#include "unit/meta/leader_fixture.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

class FanOutTest : public LeaderTest {
 protected:
  struct Copy {
    std::string node;
    std::vector<wire::Plan::Place> sources;
  };

  static constexpr int kNodes = 64;
  static std::string Name(int node) { return "n" + std::to_string(node); }

  explicit FanOutTest(uint32_t replicas = 2) : LeaderTest(replicas) {
    object_bytes_ = 40'000'000;
    for (int i = 0; i < kNodes; ++i) AddNodes({Name(i)});
    SetLinks(1'250'000'000);
    Put(1);
  }

  void SetLinks(uint64_t bytes_per_s) {
    for (auto& [name, node] : nodes_) node.link.set_bytes_per_s(bytes_per_s);
    Pass(1s);
  }

  wire::LookupAnswer Read(uint64_t key, const std::string& local_node = "", uint64_t failed_relay = 0) {
    wire::Message message;
    wire::Lookup& lookup = *message.add_lookups();
    *lookup.mutable_key() = KeyOf(key);
    message.set_sender_host(host_);
    lookup.set_machine(machine_);
    lookup.set_will_read(!renewing_);
    lookup.set_without_relays(renewing_ && !has_relays_);
    lookup.set_term_us(ToMicros(term_));
    lookup.set_local_node(local_node);
    lookup.set_failed_relay(failed_relay);
    wire::LookupAnswer answer = Send("reader", message).lookup_answers().at(0);
    NoteCopies(answer);
    return answer;
  }

  void NoteCopies(const wire::LookupAnswer& answer) {
    wire::Plan plan;
    EXPECT_TRUE(plan.ParseFromString(answer.plan().plan()));
    const Object object = FromWire(plan.object());
    std::vector<wire::Plan::Place> places(plan.relays().begin(), plan.relays().end());
    places.insert(places.end(), plan.holders().begin(), plan.holders().end());
    for (int i = 0; i < plan.relays_size(); ++i) {
      Copy& copy = copies_[places[i].replica()] = {places[i].node(), {}};
      for (const wire::Plan::Place& later : std::span(places).subspan(i + 1)) {
        if (object.PieceOf(ReplicaId{later.replica()}) == object.PieceOf(ReplicaId{places[i].replica()}))
          copy.sources.push_back(later);
      }
    }
    for (const wire::Location& location : answer.locations())
      EXPECT_EQ(std::ranges::count(plan.relays(), location.replica(), &wire::Plan::Place::replica),
                location.relay());
  }

  std::vector<uint64_t> CopiesAt(const std::string& node) const {
    std::vector<uint64_t> ids;
    for (const auto& [id, copy] : copies_) {
      if (copy.node == node) ids.push_back(id);
    }
    return ids;
  }

  std::vector<std::string> NonHolders() {
    const auto holders = Readable(1);
    std::vector<std::string> names;
    for (const auto& [name, node] : nodes_) {
      if (!holders.contains(name)) names.push_back(name);
    }
    return names;
  }

  void ReadFromEveryNode() {
    for (int i = 0; i < kNodes; ++i) Read(1, Name(i));
  }

  // Each copy's source.
  std::map<uint64_t, uint64_t> Parents() {
    std::map<uint64_t, uint64_t> parents;
    for (const auto& [id, copy] : copies_) parents[id] = copy.sources.at(0).replica();
    return parents;
  }

  std::vector<uint64_t> LineOf(uint64_t copy) {
    const auto parents = Parents();
    std::vector<uint64_t> line;
    for (; parents.contains(copy); copy = parents.at(copy)) line.push_back(copy);
    return line;
  }

  std::map<uint64_t, Copy> copies_;  // Each as in the latest plan that named it.
  uint64_t host_ = 0;                // These three are of the next reader.
  uint64_t machine_ = 0;
  bool renewing_ = false;
  bool has_relays_ = false;  // If it is renewing.
  Duration term_ = 0s;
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
    SetLinks(bytes_per_s);
    for (int i = 0; i < 8; ++i) {
      Read(1, Name(i));
      Pass(50ms);
    }
  }
  EXPECT_FALSE(Parents().empty());
}

TEST_F(FanOutTest, FastLinksCarryAShortRushButNotALongOne) {
  SetLinks(12'500'000'000);
  for (int i = 0; i < 24; ++i) Read(1);
  EXPECT_TRUE(Parents().empty());
  for (int i = 0; i < 24; ++i) Read(1);
  EXPECT_FALSE(Parents().empty());
}

TEST_F(FanOutTest, APoolThatKnowsNothingOfItsLinksExpectsTheWorst) {
  SetLinks(0);
  for (int i = 0; i < 4; ++i) Read(1, Name(i));
  EXPECT_FALSE(Parents().empty());
}

TEST_F(FanOutTest, AReadersNodeIsFoundByItsAddressUnlessSeveralHaveThat) {
  for (int i = 0; i < kNodes; ++i) nodes_[Name(i)].host = std::min(i + 1, kNodes - 1);
  Pass(1s);
  for (int i = 0; i < 20; ++i) Read(1);
  for (int i = 0; i < kNodes; ++i) {
    host_ = nodes_[Name(i)].host;
    const wire::Location first = Read(1).locations(0);
    EXPECT_EQ(first.local() && first.node() == Name(i), i < kNodes - 2);
  }
}

TEST_F(FanOutTest, AReaderWithAnAddressOfItsOwnIsFoundByItsMachineUnlessSeveralNodesAreOnThat) {
  for (int i = 0; i < kNodes; ++i) {
    nodes_[Name(i)].host = i + 1;
    nodes_[Name(i)].machine = 1000 + std::min(i, kNodes - 2);
  }
  Pass(1s);
  for (int i = 0; i < 20; ++i) Read(1);
  host_ = 500;
  for (int i = 0; i < kNodes; ++i) {
    machine_ = nodes_[Name(i)].machine;
    const wire::Location first = Read(1).locations(0);
    EXPECT_EQ(first.local() && first.node() == Name(i), i < kNodes - 2);
  }
}

TEST_F(FanOutTest, OneServersReadersAreNoCrowd) {
  SetLinks(50'000'000'000);
  const std::string server = NonHolders().front();
  EXPECT_FALSE(Read(1, server).has_plan());
  for (int i = 0; i < 7; ++i) Read(1, server);
  EXPECT_LE(copies_.size(), 1);
  EXPECT_EQ(copies_.size(), CopiesAt(server).size());
  EXPECT_FALSE(Read(1, NonHolders().back()).has_plan());
}

TEST_F(FanOutTest, ANodeWithALowCapRelaysNothingEvenToItsOwnServer) {
  const std::string capped = NonHolders().front();
  nodes_[capped].cap_bytes_per_s = 1'000'000;
  Pass(1s);
  for (int i = 0; i < 40; ++i) Read(1, capped);
  ReadFromEveryNode();
  EXPECT_TRUE(CopiesAt(capped).empty());
  EXPECT_GT(copies_.size(), kNodes / 2);
}

TEST_F(FanOutTest, ARenewalJoinsACrowdButNeverMakesOne) {
  const std::string server = NonHolders().front();
  EXPECT_FALSE(Read(1, server).has_plan());
  renewing_ = true;
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(Read(1, server).has_plan());
  renewing_ = false;
  for (int i = 0; i < 20; ++i) Read(1);
  renewing_ = true;
  const wire::Location first = Read(1, server).locations(0);
  EXPECT_TRUE(first.relay() && first.local());
  EXPECT_FALSE(Read(1).has_plan()) << "a reader without a node shares no copy";
}

TEST_F(FanOutTest, ReadersWithNodesOfTheirOwnGrowABinaryTree) {
  ReadFromEveryNode();
  ReadFromEveryNode();
  std::map<uint64_t, int> children;
  for (const auto& [copy, parent] : Parents()) {
    EXPECT_LE(++children[parent], 3);
    EXPECT_LE(LineOf(copy).size(), 6);
  }
  // The group's own nodes relay nothing, so when every node reads, a few others must stand in for them.
  EXPECT_LE(std::ranges::count(children | std::views::values, 3), 8);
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
  for (auto& [name, node] : nodes_)
    node.link.set_sent_bytes_per_s(name == slow ? 100'000'000 : 1'000'000'000);
  wire::Message report;
  report.add_slow_nodes(slow);
  for (int round = 0; round < 2; ++round) {
    for (int i = 0; i < 10; ++i) Send("client-" + std::to_string(i), report);
    Pass(timing_.node_heartbeat);
  }
  const uint64_t its_copy = CopiesAt(slow).at(0);

  ReadFromEveryNode();
  ReadFromEveryNode();
  for (int i = 0; i < 200; ++i) EXPECT_NE(Read(1).locations(0).node(), slow);
  EXPECT_EQ(CopiesAt(slow).size(), 1);
  EXPECT_GT(Parents().size(), kNodes / 2);
  for (const auto& [copy, parent] : Parents()) EXPECT_NE(parent, its_copy);
}

// One whole copy has one of the two trees, and so 28 inner nodes.
TEST_F(FanOutTest, OtherReadersAreSpreadEvenlyOverATree) {
  std::map<std::string, int> readers;
  for (int i = 0; i < 900; ++i) {
    EXPECT_LE(++readers[Read(1).locations(0).node()], 900 / 28 + 2);
    Pass(1ms);
  }
  for (const auto& [name, node] : nodes_) EXPECT_LE(CopiesAt(name).size(), 1);
}

TEST_F(FanOutTest, ALongPromptThatCoversThePoolNeedsFewCopies) {
  constexpr uint64_t kChunks = 200;
  for (uint64_t key = 2; key <= kChunks; ++key) Put(key);
  for (int reader = 0; reader < 50; ++reader) {
    for (uint64_t key = 1; key <= kChunks; ++key) Read(key);
  }
  EXPECT_LT(Parents().size(), kChunks);
}

TEST_F(FanOutTest, EveryCopyKnowsAllThatAreAboveItAndTheReplicas) {
  ReadFromEveryNode();
  ASSERT_FALSE(copies_.empty());
  for (const auto& [id, copy] : copies_) {
    std::vector<uint64_t> known = {id};
    for (const wire::Plan::Place& source : copy.sources) {
      if (copies_.contains(source.replica())) known.push_back(source.replica());
    }
    EXPECT_EQ(known, LineOf(id));
    EXPECT_EQ(copy.sources.size(), known.size() - 1 + 2);
  }
}

TEST_F(FanOutTest, ALineStaysTheSameForAsLongAsItIsHandedOut) {
  ReadFromEveryNode();
  const std::string reader = Name(kNodes - 1);
  const uint64_t copy = Read(1, reader).locations(0).replica();
  const std::vector<uint64_t> line = LineOf(copy);
  for (int second = 0; second < 100; ++second) {
    if (second == 95) copies_.clear();
    ASSERT_EQ(Read(1, reader).locations(0).replica(), copy);
    Pass(1s);
  }
  EXPECT_GT(line.size(), 1);
  EXPECT_EQ(LineOf(copy), line);
}

TEST_F(FanOutTest, ManyOtherHotPromptsDoNotKeepACrowdFromItsTrees) {
  for (group_ = 2; group_ < 400; ++group_) {
    Put(group_);
    for (int rank = 0; rank < 3; ++rank) Read(group_, Name(static_cast<int>(group_ % kNodes)));
  }
  int relayed = 0;
  for (int i = 0; i < 100; ++i) relayed += Read(1).locations(0).relay();
  EXPECT_GT(relayed, 50) << "it takes a while for its holders to stand out in so busy a pool";
}

TEST_F(FanOutTest, CopiesAreForgottenWhenDemandEndsAndNeverCountAsReplicas) {
  ReadFromEveryNode();
  EXPECT_EQ(Readable(1).size(), 2);
  const auto old_copies = Parents();
  Pass(timing_.fan_out_idle * 5 / 4);
  EXPECT_FALSE(Read(1, Name(kNodes - 1)).locations(0).relay());
  Pass(timing_.max_lease);
  for (int i = 0; i < kNodes; ++i) EXPECT_FALSE(old_copies.contains(Read(1, Name(i)).locations(0).replica()));
}

TEST_F(FanOutTest, IdleCopiesAreForgottenThoughTheirObjectIsStillRead) {
  ReadFromEveryNode();
  const auto old_copies = Parents();
  const Duration longest = timing_.max_lease + LongestCopyLife(timing_) + timing_.fan_out_idle / 4;
  for (Duration passed = 0s; passed < longest; passed += 1s) {
    Pass(1s);
    ASSERT_FALSE(Read(1).locations(0).relay());
  }
  copies_.clear();
  ReadFromEveryNode();
  ASSERT_FALSE(copies_.empty());
  for (const auto& [id, copy] : copies_) EXPECT_FALSE(old_copies.contains(id));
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

TEST_F(FanOutTest, OverlappingRestoresOnOneServerShareAFetchThoughAnotherServersComesBetween) {
  SetLinks(50'000'000'000);
  const std::vector<std::string> servers = NonHolders();
  EXPECT_FALSE(Read(1, servers[0]).has_plan());
  EXPECT_FALSE(Read(1, servers[1]).has_plan());
  const wire::Location second = Read(1, servers[0]).locations(0);
  EXPECT_TRUE(second.relay() && second.local());
  renewing_ = true;
  EXPECT_EQ(Read(1, servers[0]).locations(0).replica(), second.replica());
  EXPECT_FALSE(Read(1, servers[1]).has_plan());
  EXPECT_EQ(copies_.size(), 1);
}

// A prompt that takes a link two seconds, of which the object is a small part.
class SteadyReadersTest : public FanOutTest {
 protected:
  SteadyReadersTest() { term_ = 4s; }

  // The node that feeds the reader's own.
  std::string FeederOf(const std::string& server) {
    const wire::Location first = Read(1, server).locations(0);
    EXPECT_TRUE(first.relay() && first.local());
    return first.relay() ? copies_.at(first.replica()).sources.at(0).node() : "";
  }

  // These read one after another, and all but the first are left with a copy.
  void ReadInTurn(size_t readers) {
    for (size_t i = 0; i < readers; ++i) {
      Read(1, servers_[i]);
      Pass(1s);
    }
    Pass(2s);
  }

  void SetBacklogsBut(const std::string& idle) {
    for (auto& [name, node] : nodes_) node.link.set_backlog_bytes(name == idle ? 0 : 12'500'000'000);
    Pass(timing_.node_heartbeat);
  }

  const std::vector<std::string> servers_ = NonHolders();
};

TEST_F(SteadyReadersTest, FromTheSecondEachReadsThroughItsOwnNodeAndNoOtherGetsACopy) {
  EXPECT_FALSE(Read(1, servers_[0]).has_plan());
  for (size_t i = 1; i < servers_.size(); ++i) {
    Pass(500ms);
    wire::Plan plan;
    ASSERT_TRUE(plan.ParseFromString(Read(1, servers_[i]).plan().plan()));
    EXPECT_EQ(plan.relays(0).node(), servers_[i]);
    EXPECT_LE(plan.relays_size(), 9);
    EXPECT_EQ(plan.bytes_per_s(), 0);
    for (const wire::Plan::Place& place : plan.relays()) EXPECT_TRUE(place.own() && !place.passes_on());
    EXPECT_EQ(copies_.size(), i);
  }
}

TEST_F(SteadyReadersTest, NoLineHasMoreThanEightCopiesThatAreFilling) {
  term_ = timing_.max_lease;
  size_t longest = 0;
  for (size_t i = 0; i < 20; ++i) {
    SetBacklogsBut(servers_[i == 0 ? 0 : i - 1]);
    wire::Plan plan;
    ASSERT_TRUE(plan.ParseFromString(Read(1, servers_[i]).plan().plan()));
    longest = std::max<size_t>(longest, plan.relays_size());
  }
  EXPECT_EQ(longest, 8);
}

TEST_F(SteadyReadersTest, ThoseOfAShortPromptOrWhoComeFarApartGetNoCopy) {
  for (const auto& [term, apart] : {std::pair(4000ms, 6000ms), {900ms, 500ms}}) {
    term_ = term;
    for (size_t i = 0; i < 8; ++i) {
      EXPECT_FALSE(Read(1, servers_[i]).has_plan());
      Pass(apart);
    }
  }
}

TEST_F(SteadyReadersTest, ThePieceComesFromTheNodeWithTheLeastBacklog) {
  ReadInTurn(6);
  for (size_t idle = 1; idle < 4; ++idle) {
    SetBacklogsBut(servers_[idle]);
    EXPECT_EQ(FeederOf(servers_[10 + idle]), servers_[idle]);
  }
}

TEST_F(SteadyReadersTest, WhatHasJustBeenPromisedCountsAsBacklog) {
  ReadInTurn(6);
  std::set<std::string> feeders;
  for (size_t i = 10; i < 14; ++i) feeders.insert(FeederOf(servers_[i]));
  EXPECT_EQ(feeders.size(), 4);
}

TEST_F(SteadyReadersTest, ACopyIsNotOfferedForLongerThanItsNodeKeepsIt) {
  ReadInTurn(2);
  SetBacklogsBut(servers_[1]);
  size_t next = 2;
  for (Duration passed = 3s; passed < LongestCopyLife(timing_); passed += 3s) {
    Read(1, servers_[next++]);
    Pass(3s);
  }
  EXPECT_NE(FeederOf(servers_[next]), servers_[1]);
}

TEST_F(SteadyReadersTest, AReaderThatTakesLongStillFeedsOthersAfterwards) {
  ReadInTurn(2);
  has_relays_ = true;
  size_t next = 2;
  for (Duration passed = 3s; passed < LongestCopyLife(timing_); passed += 2s) {
    renewing_ = true;
    Read(1, servers_[1]);
    renewing_ = false;
    Read(1, servers_[next++]);
    Pass(2s);
  }
  Pass(1s);
  SetBacklogsBut(servers_[1]);
  EXPECT_EQ(FeederOf(servers_[next]), servers_[1]);
}

TEST_F(SteadyReadersTest, AReaderWhoseServerAwaitsOtherRestoresIsPassedOver) {
  nodes_.at(servers_[1]).link.set_awaited_bytes(125'000'000'000);
  Pass(timing_.node_heartbeat);
  for (size_t i = 0; i < 3; ++i) Read(1, servers_[i]);
  for (size_t i = 3; i < 12; ++i) EXPECT_NE(FeederOf(servers_[i]), servers_[1]);
}

TEST_F(SteadyReadersTest, ASuddenCrowdGetsTheFixedTrees) {
  ReadFromEveryNode();
  std::map<uint64_t, int> children;
  for (const auto& [copy, parent] : Parents()) {
    EXPECT_LE(++children[parent], 4);
    EXPECT_LE(LineOf(copy).size(), 6);
  }
  wire::Plan plan;
  ASSERT_TRUE(plan.ParseFromString(Read(1, servers_.back()).plan().plan()));
  EXPECT_GT(plan.bytes_per_s(), 0);
}

// A prompt of chunks in four pieces, in a pool of 200.
class SplitTreesTest : public FanOutTest {
 protected:
  static constexpr int kWide = 200;
  static constexpr uint64_t kChunks = 8;

  SplitTreesTest() : FanOutTest(/*replicas=*/0) {
    for (int i = kNodes; i < kWide; ++i) AddNodes({Name(i)});
    SetLinks(12'500'000);
    Remove(1);
    group_ = 7;
    for (uint64_t key = 1; key <= kChunks; ++key) Put(key);
  }

  // How many pieces each node is to send, to readers and to other relays, for each of a prompt's.
  std::map<std::string, double> Crowd(int readers, bool with_nodes) {
    std::map<std::string, double> sent;
    for (int reader = 0; reader < readers; ++reader) {
      for (uint64_t key = 1; key <= kChunks; ++key) {
        std::set<uint64_t> pieces;
        const wire::LookupAnswer answer = Read(key, with_nodes ? Name(reader % kWide) : "");
        for (const wire::Location& location : answer.locations()) {
          if (pieces.size() < 4 && pieces.insert(location.replica() % 5).second && !location.local())
            sent[location.node()] += 1.0 / (4 * kChunks);
        }
      }
      Pass(1ms);
    }
    for (const auto& [id, copy] : copies_) sent[copy.sources.at(0).node()] += 1.0 / (4 * kChunks);
    return sent;
  }
};

TEST_F(SplitTreesTest, RelaysSendOnePromptEachAndNoneIsFarFromAReplica) {
  std::set<std::string> holders;
  for (uint64_t key = 1; key <= kChunks; ++key) holders.merge(Readable(key));
  // The holders also serve the readers who came before anybody knew of a crowd.
  // They relay nothing, so when every node reads, a few others have one child more.
  size_t overloaded = 0;
  for (const auto& [name, prompts] : Crowd(kWide + 20, /*with_nodes=*/true)) {
    EXPECT_LE(prompts, 1.25) << name;
    overloaded += prompts > 1 && !holders.contains(name);
  }
  EXPECT_LE(overloaded, 2 * holders.size());
  for (const auto& [copy, parent] : Parents()) EXPECT_LE(LineOf(copy).size(), 4);
}

TEST_F(SplitTreesTest, ReadersWithoutNodesAreSpreadOverThePool) {
  for (const auto& [name, prompts] : Crowd(900, /*with_nodes=*/false))
    EXPECT_LE(prompts, 1.25 * 900 / kWide + 1) << name;
}

TEST_F(SplitTreesTest, ACrowdCostsNoOrderToAnyNode) {
  Crowd(kWide, /*with_nodes=*/true);
  EXPECT_GT(copies_.size(), kWide * kChunks);
  for (const auto& [name, node] : nodes_) EXPECT_TRUE(node.orders.empty()) << name;
}

TEST_F(SplitTreesTest, ASmallCrowdUsesFewOtherNodes) {
  Crowd(16, /*with_nodes=*/true);
  EXPECT_LE(Parents().size(), 2 * 16 * 4 * kChunks);
}

TEST(TreePlanTest, EveryParentGetsHalfOfItsLeavesBeforeAnyGetsTheRest) {
  for (const uint32_t stripes : {2U, 3U, 4U, 8U}) {
    for (uint32_t inner = 0; inner < 70; ++inner) {
      const Roster roster(std::vector<NodeId>(size_t{inner} * stripes), Instant{});
      const TreePlan plan(roster, stripes, 0);
      const uint32_t room = (inner + 1) * stripes - inner;
      std::map<TreePlan::Place, uint32_t> children;
      for (uint32_t place = 0; place < inner; ++place) ++children[plan.ParentOf(place)];
      for (uint32_t leaf = 0; leaf < room; ++leaf) {
        const bool early = leaf < room / stripes * (stripes / 2);
        ASSERT_LE(++children[plan.ParentOfLeaf(leaf)], early ? stripes / 2 : stripes);
      }
      EXPECT_EQ(children.size(), inner + 1);
    }
  }
}

TEST_F(SplitTreesTest, AReaderThatIsTurnedBackGetsTheParityAtHomeAndTheRestElsewhere) {
  Crowd(kWide, /*with_nodes=*/true);
  const auto holders = Readable(1);
  const std::string server =
      std::ranges::find_if(nodes_, [&](auto& node) { return !holders.contains(node.first); })->first;
  const uint64_t failed = Read(1, server).locations(0).replica();
  std::set<uint64_t> relayed;
  const wire::LookupAnswer answer = Read(1, server, failed);
  for (const wire::Location& location : answer.locations()) {
    if (!location.relay()) continue;
    relayed.insert(location.replica() % 5);
    EXPECT_EQ(location.local(), location.replica() % 5 == 4);
  }
  EXPECT_EQ(relayed.size(), 5);
}

}  // namespace
}  // namespace kvtarn::meta
