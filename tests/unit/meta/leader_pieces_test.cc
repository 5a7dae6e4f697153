// Objects in pieces, and prompts on few nodes: what a leader places, answers and repairs.
#include <ranges>

#include "unit/meta/leader_fixture.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

using Targets = std::vector<wire::Target>;

class PiecesTest : public LeaderTest {
 protected:
  PiecesTest() : LeaderTest(/*default_replicas=*/0) { object_bytes_ = 4 << 20; }

  void MakePool(int nodes, int racks = 0) {
    for (int i = 0; i < nodes; ++i)
      nodes_[std::to_string(i)].rack = racks == 0 ? "" : std::to_string(i % racks);
    AddNodes({});
  }

  void Lose(const std::string& node) {
    nodes_[node].silent = true;
    Pass(timing_.node_absent + timing_.grace + 3s);
  }

  std::set<std::string> RacksOf(const std::set<std::string>& nodes) {
    std::set<std::string> racks;
    for (const std::string& node : nodes) racks.insert(nodes_[node].rack);
    return racks;
  }

  std::vector<uint32_t> PiecesNamed(uint64_t key) {
    const wire::LookupAnswer answer = Lookup(key);
    std::vector<uint32_t> pieces;
    for (const auto& location : answer.locations())
      pieces.push_back(FromWire(answer.object()).PieceOf(ReplicaId{location.replica()}));
    return pieces;
  }

  // The nodes on which so many chunks of one group are placed.
  std::set<std::string> NodesOfGroup(uint32_t group, int chunks, uint32_t replicas = 0) {
    group_ = group;
    std::set<std::string> nodes;
    for (int i = 0; i < chunks; ++i) {
      for (const wire::Target& target : Put(++last_key_, replicas)) nodes.insert(target.node());
    }
    return nodes;
  }

  uint32_t GroupAfter(uint64_t key, uint32_t proposal) {
    wire::Message message;
    wire::GroupRequest& request = *message.add_group_requests();
    *request.mutable_key() = KeyOf(key);
    request.set_proposal(proposal);
    return Send("writer", message).group_answers().at(0).group();
  }

  // Returns how many of the chunks it is to read from fan-out copies.
  int Restore(uint64_t first_key, int chunks, const std::string& local_node) {
    wire::Message message;
    for (int i = 0; i < chunks; ++i) {
      wire::Lookup& lookup = *message.add_lookups();
      *lookup.mutable_key() = KeyOf(first_key + i);
      lookup.set_will_read(true);
      lookup.set_local_node(local_node);
    }
    const wire::Message reply = Send("reader", message);
    return static_cast<int>(
        std::ranges::count_if(reply.lookup_answers(), [](const wire::LookupAnswer& answer) {
          return std::ranges::any_of(answer.locations(), &wire::Location::relay);
        }));
  }

  uint64_t last_key_ = 1000;
};

TEST_F(PiecesTest, TheNumberOfPiecesFollowsTheNodesAndLeavesOneToRepairOnto) {
  constexpr std::pair<uint32_t, uint32_t> kPiecesAndReplicas[] = {{0, 0}, {1, 2}, {1, 2}, {2, 3},
                                                                  {3, 4}, {4, 5}, {4, 5}};
  for (int nodes = 1; nodes <= 7; ++nodes) {
    MakePool(nodes);
    const wire::ClaimAnswer ticket = Claim(nodes, 1);
    const auto [pieces, replicas] = kPiecesAndReplicas[nodes - 1];
    ASSERT_EQ(ticket.targets_size(), replicas) << nodes;
    if (replicas > 0) {
      EXPECT_EQ(FromWire(ticket.object()).data_pieces, pieces) << nodes;
    }
  }
}

TEST_F(PiecesTest, TheNumberOfPiecesFollowsTheRacksAndOneRackIsRefused) {
  for (int racks = 1; racks <= 6; ++racks) {
    MakePool(12, racks);
    const wire::ClaimAnswer ticket = Claim(racks, 1);
    std::set<std::string> used;
    for (const wire::Target& target : ticket.targets()) used.insert(nodes_[target.node()].rack);
    EXPECT_EQ(ticket.targets_size(), racks == 1 ? 0 : std::min(racks, 5));
    EXPECT_EQ(used.size(), ticket.targets_size());
  }
}

TEST_F(PiecesTest, SmallObjectsAndThoseAskedForWholeAreWholeCopies) {
  MakePool(8);
  EXPECT_EQ(Claim(1, 1, 3).object().data_pieces(), 0);
  object_bytes_ = (512 << 10) - 1;
  EXPECT_EQ(Claim(2, 1).object().data_pieces(), 0);
  EXPECT_EQ(Claim(2, 1).targets_size(), 2);
  ++object_bytes_;
  EXPECT_EQ(Claim(3, 1).object().data_pieces(), 2);
}

TEST_F(PiecesTest, AWriterThatCannotReachSomeNodesGetsOthers) {
  MakePool(32);
  const std::set<std::string> group = NodesOfGroup(7, 20);
  wire::Message message;
  wire::Claim& claim = *message.add_claims();
  claim.set_size_bytes(object_bytes_);
  claim.set_group(7);
  for (const std::string& node : group) claim.add_avoid_nodes(node);
  const wire::ClaimAnswer ticket = Send("writer", message).claim_answers().at(0);
  EXPECT_EQ(ticket.targets_size(), 5);
  for (const wire::Target& target : ticket.targets()) EXPECT_FALSE(group.contains(target.node()));
}

TEST_F(PiecesTest, ALookupNamesTheDataFirstAndNeedsFourPiecesOfFive) {
  MakePool(8);
  const Targets pieces = Put(1);
  EXPECT_EQ(PiecesNamed(1), (std::vector<uint32_t>{0, 1, 2, 3, 4}));

  nodes_[pieces[1].node()].silent = true;
  Pass(2 * timing_.node_absent);
  EXPECT_EQ(PiecesNamed(1), (std::vector<uint32_t>{0, 2, 3, 4}));
  EXPECT_EQ(Claim(1, 2).outcome(), wire::ClaimAnswer::EXISTS);

  nodes_[pieces[4].node()].silent = true;
  Pass(2 * timing_.node_absent);
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::UNAVAILABLE);
  EXPECT_EQ(Claim(1, 2).outcome(), wire::ClaimAnswer::GRANTED);
}

TEST_F(PiecesTest, AnObjectThatHasLostTwoPiecesIsAMissAndMakesWayForANewPut) {
  MakePool(8);
  const Targets pieces = Put(1);
  nodes_[pieces[0].node()].silent = true;
  Lose(pieces[1].node());
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
  EXPECT_EQ(Status().leads(0).objects(), 0);
  EXPECT_EQ(Status().leads(0).under_replicated(), 0);

  Put(1);
  for (const wire::Target& piece : pieces | std::views::drop(2)) EXPECT_FALSE(Holds(piece));
  EXPECT_EQ(PiecesNamed(1).size(), 5);
}

TEST_F(PiecesTest, NodesThatReturnOneByOneAfterARebuildBringTheirObjectBack) {
  MakePool(8);
  const Targets pieces = Put(1);
  for (const wire::Target& piece : pieces) nodes_[piece.node()].silent = true;
  Rebuild();
  for (size_t i = 0; i < 4; ++i) {
    Pass(2 * timing_.grace);
    EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
    Restart(pieces[i].node(), /*keeps_replicas=*/true);
  }
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::HIT);
}

TEST_F(PiecesTest, ALostPieceIsRebuiltFromAllTheOthersWithinItsGroup) {
  MakePool(32);
  const std::set<std::string> group = NodesOfGroup(7, 40);
  const std::string victim = *group.begin();
  Lose(victim);
  EXPECT_EQ(Status().leads(0).under_replicated(), 0);

  std::set<std::string> holders;
  for (uint64_t key = 1001; key <= last_key_; ++key) {
    EXPECT_EQ(PiecesNamed(key).size(), 5);
    holders.merge(Readable(key));
  }
  EXPECT_LE(holders.size(), 8);
  for (const auto& [name, node] : nodes_) {
    for (const wire::CopyOrder& order : node.orders) EXPECT_EQ(order.xor_with_size(), 3);
  }
}

TEST_F(PiecesTest, TheMostReadAreRepairedFirst) {
  MakePool(6);
  std::vector<uint64_t> at_risk;
  for (uint64_t key = 0; at_risk.size() < 40; ++key) {
    if (std::ranges::count(Put(key), "0", &wire::Target::node) > 0) at_risk.push_back(key);
  }
  const uint64_t hottest = at_risk[30];
  for (int read = 0; read < 8; ++read) Lookup(hottest);
  Pass(1s);
  for (const uint64_t key : at_risk) Lookup(key);
  for (auto& [name, node] : nodes_) node.copies = false;
  nodes_["0"].silent = true;

  std::set<uint64_t> ordered;
  while (ordered.empty()) {
    Pass(100us);
    for (const auto& [name, node] : nodes_) {
      for (const wire::CopyOrder& order : node.orders) ordered.insert(order.object().key().low());
    }
  }
  EXPECT_TRUE(ordered.contains(hottest));
  EXPECT_LE(ordered.size(), 10);  // Two for each node at most.
}

TEST_F(PiecesTest, ARepairIntoASharedRackIsReportedAndMovedWhenTheRackReturns) {
  MakePool(10, 5);
  Put(1);
  nodes_["5"].silent = true;
  Lose("0");
  EXPECT_EQ(Status().leads(0).under_replicated(), 0);
  EXPECT_EQ(Status().leads(0).rack_exposed(), 1);

  Restart("0", /*keeps_replicas=*/false);
  Pass(5s);
  EXPECT_EQ(Status().leads(0).rack_exposed(), 0);
  EXPECT_EQ(nodes_["0"].published.size(), 1);
}

TEST_F(PiecesTest, AnObjectIsExposedAgainWhenTheDuplicateThatStoodInIsLost) {
  MakePool(10, 5);
  for (auto& [name, node] : nodes_) node.rechecks = false;  // So the duplicate stays.
  Put(1);
  const std::string holder = nodes_["0"].published.empty() ? "5" : "0";
  nodes_["5"].silent = true;
  Lose("0");
  Restart(holder, /*keeps_replicas=*/true);
  Pass(5s);
  ASSERT_EQ(Status().leads(0).rack_exposed(), 0);

  for (auto& [name, node] : nodes_) node.copies = false;
  Restart(holder, /*keeps_replicas=*/false);
  Pass(1s);
  EXPECT_EQ(Status().leads(0).under_replicated(), 0);
  EXPECT_EQ(Status().leads(0).rack_exposed(), 1);
}

TEST_F(PiecesTest, NewLabelsAreCountedAndUntilThenTheCountIsUnknown) {
  MakePool(6);
  const Targets pieces = Put(1);
  for (auto& [name, node] : nodes_) node.copies = false;
  ASSERT_TRUE(Status().leads(0).racks_counted());

  congested_ = true;  // The leader does no chores.
  nodes_[pieces[0].node()].rack = nodes_[pieces[1].node()].rack = "shared";
  Pass(1s);
  EXPECT_FALSE(Status().leads(0).racks_counted());
  congested_ = false;
  Pass(1s);
  EXPECT_TRUE(Status().leads(0).racks_counted());
  EXPECT_EQ(Status().leads(0).rack_exposed(), 1);

  // An heir has to learn the label of every holder.
  nodes_[pieces[1].node()].silent = true;
  FailOver();
  Pass(1s);
  EXPECT_FALSE(Status().leads(0).racks_counted());
  nodes_[pieces[1].node()].silent = false;
  Pass(1s);
  EXPECT_TRUE(Status().leads(0).racks_counted());
  EXPECT_EQ(Status().leads(0).rack_exposed(), 1);

  EXPECT_EQ(Evict(1, pieces[2]).outcome(), wire::Verdict::FREE);
  EXPECT_EQ(Status().leads(0).rack_exposed(), 0);
}

TEST_F(PiecesTest, ASurplusPieceStaysIfTheRestWouldShareARack) {
  MakePool(10, 5);
  Put(1);
  const std::string holder = nodes_["0"].published.empty() ? "5" : "0";
  nodes_["5"].silent = true;
  Lose("0");
  nodes_[holder].eviction_age = 1s;  // It has more need of the room than the node that took its place.
  for (auto& [name, node] : nodes_) node.copies = false;
  Restart(holder, /*keeps_replicas=*/true);
  Pass(5s);
  EXPECT_EQ(Status().counters().at("replicas_drained"), 1);
  EXPECT_EQ(nodes_[holder].published.size(), 1);
}

TEST_F(PiecesTest, ASurplusThatTwoCrowdedRacksBothNeedIsFreedOnceAPieceHasMoved) {
  MakePool(10, 5);
  const Targets pieces = Put(1);
  Lose(pieces[0].node());
  const auto holders = [&] {
    std::set<std::string> names;
    for (const auto& [name, node] : nodes_) {
      if (!node.published.empty()) names.insert(name);
    }
    return names;
  };
  std::set<std::string> heirs = holders();
  for (const wire::Target& piece : pieces) heirs.erase(piece.node());
  ASSERT_EQ(heirs.size(), 1);

  for (auto& [name, node] : nodes_) node.rechecks = false;
  Restart(pieces[0].node(), /*keeps_replicas=*/true);
  Pass(500ms);
  for (auto& [name, node] : nodes_) node.rack = "spare";
  nodes_[pieces[0].node()].rack = nodes_[pieces[1].node()].rack = "one";
  nodes_[*heirs.begin()].rack = nodes_[pieces[2].node()].rack = "two";
  nodes_[pieces[3].node()].rack = "three";
  nodes_[pieces[4].node()].rack = "four";
  Pass(timing_.node_heartbeat);
  ASSERT_EQ(holders().size(), 6);

  for (auto& [name, node] : nodes_) node.rechecks = true, node.copies = false;
  Pass(10s);
  ASSERT_EQ(holders().size(), 6) << "without either duplicate, one rack's loss would take the object";
  for (auto& [name, node] : nodes_) node.copies = true;
  Pass(20s);
  std::set<std::string> racks;
  for (const std::string& name : holders()) racks.insert(nodes_[name].rack);
  EXPECT_EQ(holders().size(), 5);
  EXPECT_EQ(racks.size(), 5);
}

TEST_F(PiecesTest, RepairGoesOnWhilePutsAreShed) {
  MakePool(8);
  const Targets pieces = Put(1);
  rounds_finish_ = false;
  wire::Message flood;
  for (int i = 0; i < 20'000; ++i) *flood.add_lookups()->mutable_key() = KeyOf(2);
  *flood.add_claims()->mutable_key() = KeyOf(2);
  ASSERT_EQ(Send("writer", flood).deferrals_size(), 1);

  nodes_[pieces[0].node()].silent = true;
  Pass(timing_.node_absent + timing_.grace + 500ms);
  EXPECT_EQ(Status().counters().at("live_copies"), 1);
}

TEST_F(PiecesTest, AFragmentIsDemotedLikeAnyObjectForAnHour) {
  MakePool(8);
  wire::Eviction demotion;
  demotion.set_demotion(wire::Eviction::WANTED);
  const Targets pieces = Put(1);
  nodes_[pieces[0].node()].silent = true;
  Lose(pieces[1].node());
  EXPECT_EQ(Status().leads(0).fragments_lack(), 1);
  Pass(timing_.fragment_term - 1min);
  EXPECT_EQ(Evict(1, pieces[2], demotion).outcome(), wire::Verdict::PUBLISHED);
  EXPECT_TRUE(Holds(pieces[3]));
  Pass(1min);
  EXPECT_EQ(Evict(1, pieces[3], demotion).outcome(), wire::Verdict::FREE);
}

TEST_F(PiecesTest, AWishKeepsAFragmentUntilItsNodesReturn) {
  MakePool(8);
  const Targets pieces = Put(1);
  TellBackup(SetWish{FromWire(KeyOf(1)), now_ + 10min});
  FailOver();
  nodes_[pieces[0].node()].silent = true;
  Lose(pieces[1].node());
  EXPECT_TRUE(Evict(1, pieces[2]).by_wish());
  Restart(pieces[0].node(), /*keeps_replicas=*/true);
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::HIT);
}

TEST_F(PiecesTest, AFragmentOutlivesAPutThatFails) {
  MakePool(8);
  const Targets pieces = Put(1);
  nodes_[pieces[0].node()].silent = true;
  Lose(pieces[1].node());
  ASSERT_EQ(Claim(1, 2).outcome(), wire::ClaimAnswer::GRANTED);
  Pass(2 * timing_.claim_term);
  Restart(pieces[0].node(), /*keeps_replicas=*/true);
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::HIT);
}

TEST_F(PiecesTest, ADrainedPieceIsCopiedAsItIsBeforeItGoes) {
  MakePool(8);
  const wire::Target piece = Put(1)[2];
  nodes_[piece.node()].draining = true;
  Pass(1s);
  wire::Eviction leaving;
  leaving.set_leaving(true);
  EXPECT_EQ(Evict(1, piece, leaving).outcome(), wire::Verdict::KEEP);
  Pass(1s);
  EXPECT_EQ(Evict(1, piece, leaving).outcome(), wire::Verdict::FREE);
  EXPECT_EQ(PiecesNamed(1), (std::vector<uint32_t>{0, 1, 2, 3, 4}));
  for (const auto& [name, node] : nodes_) {
    for (const wire::CopyOrder& order : node.orders) EXPECT_EQ(order.source().replica(), piece.replica());
  }
}

TEST_F(PiecesTest, APieceThatTwoNodesHoldMakesWayForOneThatIsLost) {
  MakePool(4);
  const Targets pieces = Put(1);
  nodes_[pieces[0].node()].draining = true;
  Pass(1s);
  wire::Eviction leaving;
  leaving.set_leaving(true);
  EXPECT_EQ(Evict(1, pieces[0], leaving).outcome(), wire::Verdict::KEEP);
  Pass(1s);
  nodes_[pieces[0].node()].draining = false;
  Lose(pieces[2].node());
  Pass(3s);
  EXPECT_EQ(Status().leads(0).under_replicated(), 0);
  EXPECT_EQ(PiecesNamed(1), (std::vector<uint32_t>{0, 1, 2}));
}

TEST_F(PiecesTest, AllThePiecesAreEvictedTogether) {
  MakePool(8);
  const Targets pieces = Put(1);
  EXPECT_EQ(Evict(1, pieces.back()).outcome(), wire::Verdict::FREE);
  Pass(1s);
  for (const wire::Target& piece : pieces) EXPECT_FALSE(Holds(piece));
}

TEST_F(PiecesTest, AGroupIsTheSameFewNodesAtEveryServerAndGroupsCoverThePoolEvenly) {
  MakePool(200);
  Pass(5s);
  EXPECT_EQ(NodesOfGroup(9, 40, 1).size(), 5);
  const std::set<std::string> before = NodesOfGroup(7, 40);
  EXPECT_EQ(before.size(), 8);
  FailOver();
  EXPECT_EQ(NodesOfGroup(7, 40), before);

  std::map<std::string, int> pieces;
  for (group_ = 1; group_ <= 20'000; ++group_) {
    const wire::ClaimAnswer ticket = Claim(++last_key_, 1);
    for (const wire::Target& target : ticket.targets()) ++pieces[target.node()];
  }
  const auto [fewest, most] = std::ranges::minmax(pieces | std::views::values);
  EXPECT_EQ(pieces.size(), 200);
  EXPECT_GT(fewest, 500 * 0.8);
  EXPECT_LT(most, 500 * 1.2);
}

TEST_F(PiecesTest, PiecesGoByRoomWhateverTheNodesAges) {
  MakePool(8);
  for (auto& [name, node] : nodes_) node.eviction_age = 100s;
  nodes_["0"].fill = nodes_["1"].fill - 0.02;
  nodes_["2"].eviction_age = 40s;
  Pass(1s);
  std::map<std::string, int> pieces;
  for (int i = 0; i < 400; ++i) {
    for (const wire::Target& target : Put(++last_key_)) ++pieces[target.node()];
    Pass(250ms);
  }
  EXPECT_NEAR(pieces["0"], 1.5 * pieces["1"], 0.1 * pieces["1"]);
  EXPECT_NEAR(pieces["2"], pieces["1"], 0.1 * pieces["1"]);
}

TEST_F(PiecesTest, AWritersNodeTakesADataPieceButInTheLongRunOnlyItsShare) {
  MakePool(8);
  nodes_["0"].host = 7;
  Pass(1s);
  const auto held_of = [&](int puts) {
    int held = 0;
    for (int i = 0; i < puts; ++i) {
      held += std::ranges::count(Put(++last_key_), "0", &wire::Target::node) > 0 ? 1 : 0;
      Pass(250ms);
    }
    return held;
  };
  writers_host_ = 7;
  for (int i = 0; i < 10; ++i) EXPECT_EQ(Put(++last_key_)[0].node(), "0");
  held_of(400);
  EXPECT_NEAR(held_of(400), 250, 10);
}

TEST_F(PiecesTest, AWritersNodeOutsideTheGroupTakesNothing) {
  MakePool(24);
  uint64_t hosts = 0;
  for (auto& [name, node] : nodes_) node.host = ++hosts;
  Pass(1s);
  group_ = 7;
  std::set<std::string> holders;
  for (writers_host_ = 1; writers_host_ <= hosts; ++writers_host_) {
    for (const wire::Target& target : Put(++last_key_)) holders.insert(target.node());
  }
  EXPECT_LE(holders.size(), 8);
}

TEST_F(PiecesTest, AConversationIsFollowedAndASystemPromptIsNot) {
  MakePool(8);
  group_ = 7;
  Put(1);
  EXPECT_EQ(GroupAfter(2, 0x101), 0x101);  // Unknown.
  for (int repeat = 0; repeat < 10; ++repeat) EXPECT_EQ(GroupAfter(1, 0x101), 7);
  EXPECT_EQ(GroupAfter(1, 0x201), 7);
  EXPECT_EQ(GroupAfter(1, 0x301), 7);
  for (uint32_t proposal = 0x401; proposal < 0x40000; proposal += 0x100)
    ASSERT_EQ(GroupAfter(1, proposal), proposal);
}

TEST_F(PiecesTest, ALongPromptIsSpreadForReadersTooFewToSwampAnyOneChunk) {
  MakePool(32);
  for (auto& [name, node] : nodes_) node.link.set_bytes_per_s(1'250'000'000);
  Pass(1s);
  object_bytes_ = 20'000'000;
  NodesOfGroup(7, 64);
  // One server reads it at the speed of its link, and then twenty a second do.
  for (int reader = 0; reader < 10; ++reader) {
    EXPECT_EQ(Restore(1001, 64, "0"), 0);
    Pass(1s);
  }
  int relayed = 0;
  for (int reader = 0; reader < 20; ++reader) {
    relayed += Restore(1001, 64, std::to_string(reader));
    Pass(50ms);
  }
  EXPECT_GT(relayed, 14 * 64);
}

}  // namespace
}  // namespace kvtarn::meta
