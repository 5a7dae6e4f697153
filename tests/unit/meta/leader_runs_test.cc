// Each promise holds for each key of a run.
#include "unit/meta/leader_fixture.h"
#include "unit/meta/played_archive.h"
#include "wire/joint_lookups.h"

namespace kvtarn::meta {
namespace {

using Keys = std::vector<uint64_t>;
using wire::ClaimAnswer;

class LeaderRunsTest : public LeaderTest {
 protected:
  explicit LeaderRunsTest(Archive* archive = nullptr) : LeaderTest(/*default_replicas=*/2, archive) {
    AddNodes({"a", "b"});
  }

  wire::Claim RunOf(const Keys& keys) {
    std::vector<RunMember> list;
    for (const uint64_t key : keys) list.push_back({.low = key});
    wire::Claim claim;
    *claim.mutable_key() = KeyOf(++last_run_);
    claim.set_attempt(last_run_);
    claim.set_size_bytes(object_bytes_ * keys.size());
    claim.set_members(MembersToWire(RunMembers(std::move(list))));
    return claim;
  }

  ClaimAnswer Ask(const wire::Claim& claim, const Address& writer = "writer") {
    wire::Message message;
    *message.add_claims() = claim;
    return *Send(writer, message).claim_answers().rbegin();
  }

  // Each member's checksum is its key.
  wire::Publish WriteRun(ClaimAnswer ticket) {
    std::vector<RunMember> list;
    ForEachPacked<RunMember>(ticket.object().members(), [&](const RunMember& member) {
      list.push_back({0, member.low, {0, member.low}});
    });
    ticket.mutable_object()->set_members(MembersToWire(RunMembers(std::move(list))));
    return Write(ticket);
  }

  ClaimAnswer PutRun(const Keys& keys) {
    ClaimAnswer ticket = Ask(RunOf(keys));
    EXPECT_EQ(Publish(WriteRun(ticket)).value().outcome(), wire::PublishAnswer::STORED);
    return ticket;
  }

  // Each key's tag is the key.
  wire::Message JointLookup(const Keys& keys) const {
    wire::Message message;
    for (const uint64_t key : keys) {
      wire::Lookup& lookup = *message.add_lookups();
      lookup.set_tag(key);
      lookup.set_term_us(ToMicros(1s));
      *lookup.mutable_key() = KeyOf(key);
      JoinLastLookup(message, 1);
    }
    return message;
  }

  // The id of the object that each key hits, or zero.
  std::vector<uint64_t> Objects(const Keys& keys) {
    std::vector<uint64_t> ids(keys.size());
    const wire::Message reply = Send("reader", JointLookup(keys));
    for (const wire::LookupAnswer& joint : reply.lookup_answers()) {
      ForEachAnswer(joint, [&](const wire::LookupAnswer& answer) {
        ids.at(std::ranges::find(keys, answer.tag()) - keys.begin()) = answer.object().id();
        EXPECT_EQ(answer.member_checksum().low(), answer.object().member_count() > 0 ? answer.tag() : 0);
      });
    }
    return ids;
  }

  // Nodes a and b are given up, with all that they hold, and others join.
  void LoseFirstNodes() {
    nodes_["a"].silent = nodes_["b"].silent = true;
    AddNodes({"c", "d", "e"});
    Pass(timing_.node_absent + 2 * timing_.grace);
  }

  void BringFirstNodesBack() {
    Restart("a", /*keeps_replicas=*/true);
    Restart("b", /*keeps_replicas=*/true);
  }

  uint64_t last_run_ = 1000;
};

std::pair<ClaimAnswer::Outcome, uint64_t> Said(const ClaimAnswer& answer) {
  return {answer.outcome(), answer.of_members()};
}
std::pair<ClaimAnswer::Outcome, uint64_t> Of(ClaimAnswer::Outcome outcome, MemberSet keys) {
  return {outcome, keys};
}

TEST_F(LeaderRunsTest, MembersHitThroughAFailoverAndARebuildButTheRunsOwnKeyDoesNot) {
  const uint64_t run = PutRun({1, 2, 3}).object().id();
  for (int step = 0; step < 4; ++step) {
    EXPECT_EQ(Objects({3, 1, 2, 4, last_run_}), (Keys{run, run, run, 0, 0}));
    EXPECT_EQ(Status().leads(0).objects(), 3);
    step < 2 ? FailOver() : Rebuild();
    Pass(2 * timing_.grace);
  }
}

TEST_F(LeaderRunsTest, OneAnswerAndOneLeaseServeAllOfARunAndAnotherAllMisses) {
  const ClaimAnswer odd = PutRun({1, 3, 5});
  PutRun({2, 4});
  const wire::Message lookups = JointLookup({1, 2, 3, 4, 5, 6, 7});
  EXPECT_EQ(lookups.lookups_size(), 1);
  const wire::Message reply = Send("reader", lookups);
  ASSERT_EQ(reply.lookup_answers_size(), 3);
  EXPECT_EQ(reply.lookup_answers(0).object().members(), "");
  EXPECT_EQ(Status().counters().at("lookup_hits"), 5);
  EXPECT_EQ(Status().counters().at("lookup_misses_unknown"), 2);
  EXPECT_EQ(Evict(odd.object().key().low(), odd.targets(0)).outcome(), wire::Verdict::KEEP);
  Pass(2s);
  EXPECT_EQ(Evict(odd.object().key().low(), odd.targets(0)).outcome(), wire::Verdict::FREE);
  EXPECT_EQ(Status().counters().at("evictions"), 3);
  EXPECT_EQ(Objects({1, 3, 5}), (Keys{0, 0, 0}));
}

TEST_F(LeaderRunsTest, EveryKeyOfAJointLookupIsToldThatItWasNotAnswered) {
  PutRun({1, 2});
  congested_ = true;
  EXPECT_EQ(Send("reader", JointLookup({1, 2, 3, 4})).deferrals_size(), 4);
  congested_ = rounds_finish_ = false;
  Send("reader", JointLookup({1, 2, 3, 4}));
  leader_->StopLeading(now_, ShardId{0});
  EXPECT_EQ(Send("reader", {}).deferrals_size(), 4);
}

TEST_F(LeaderRunsTest, OnlyTheMembersThatExistAreSaidTo) {
  Put(1);
  PutRun({3, 9});
  EXPECT_EQ(Said(Ask(RunOf({1, 2, 3, 4}))), Of(ClaimAnswer::EXISTS, 0b0101));
  EXPECT_EQ(Claim(9, 1).outcome(), ClaimAnswer::EXISTS);
  PutRun({2, 4});
}

TEST_F(LeaderRunsTest, OverlappingWritersWaitOnlyForWhatTheyShare) {
  const wire::Claim first = RunOf({1, 2, 3});
  ASSERT_EQ(Ask(first).outcome(), ClaimAnswer::GRANTED);
  EXPECT_TRUE(Lookup(2).being_written());
  EXPECT_EQ(Said(Ask(RunOf({4, 3}), "partly")), Of(ClaimAnswer::WAIT, 0b10));
  EXPECT_EQ(Said(Ask(RunOf({2, 3}), "wholly")), Of(ClaimAnswer::WAIT, 0b11));
  const wire::Claim impatient = RunOf({1, 2});
  Pass(1ms);
  Ask(impatient, "impatient");

  wire::Message abandons;
  for (const wire::Claim& claim : {impatient, first}) {
    wire::Abandon& abandon = *abandons.add_abandons();
    *abandon.mutable_key() = claim.key();
    abandon.set_attempt(claim.attempt());
  }
  Send("writer", abandons);
  EXPECT_EQ(heard_["wholly"].claim_answers().at(0).outcome(), ClaimAnswer::GRANTED);
  EXPECT_EQ(heard_["partly"].claim_answers_size() + heard_["impatient"].claim_answers_size(), 0);
  EXPECT_EQ(Claim(1, 1).outcome(), ClaimAnswer::GRANTED);
  EXPECT_EQ(Claim(3, 2).outcome(), ClaimAnswer::WAIT);
}

TEST_F(LeaderRunsTest, ARemoveTakesOneMemberAndTheLastTakesTheReplicas) {
  const ClaimAnswer ticket = PutRun({1, 2, 3});
  const uint64_t run = ticket.object().id();
  ASSERT_TRUE(Remove(2) && Remove(last_run_));
  FailOver();
  EXPECT_EQ(Objects({1, 2, 3}), (Keys{run, 0, run}));
  EXPECT_EQ(Status().leads(0).objects(), 2);
  const uint64_t later = PutRun({2, 4}).object().id();
  ASSERT_TRUE(Remove(1) && Remove(3));
  Pass(2s);
  EXPECT_FALSE(Holds(ticket.targets(0)) || Holds(ticket.targets(1)));
  EXPECT_EQ(Objects({1, 2, 3}), (Keys{0, later, 0}));
}

TEST_F(LeaderRunsTest, ARemovedMemberDoesNotReturnWithItsRun) {
  const uint64_t run = PutRun({1, 2, 3}).object().id();
  ASSERT_TRUE(Remove(2));
  LoseFirstNodes();
  ASSERT_EQ(Objects({1}), Keys{0});
  BringFirstNodesBack();
  EXPECT_EQ(Objects({1, 2, 3}), (Keys{run, 0, run}));
}

TEST_F(LeaderRunsTest, ARemoveEndsTheClaimOnItsKeysRun) {
  const wire::Publish publish = WriteRun(Ask(RunOf({1, 2})));
  ASSERT_TRUE(Remove(2));
  EXPECT_TRUE(Publish(publish).value().never_published());
}

TEST_F(LeaderRunsTest, AWriterInDoubtIsRefusedOnlyTheKeysThatWereRemoved) {
  const ClaimAnswer ticket = Ask(RunOf({1, 2, 3}));
  FailOver();
  ASSERT_TRUE(Remove(3));
  wire::Claim again = RunOf({2, 3});
  *again.mutable_in_doubt() = ticket.object();
  EXPECT_EQ(Said(Ask(again)), Of(ClaimAnswer::REFUSED, 0b10));
}

TEST_F(LeaderRunsTest, TheYoungerObjectWinsEachKeyWhicheverIsOfferedFirst) {
  const uint64_t older = PutRun({1, 2}).object().id();
  LoseFirstNodes();
  const uint64_t younger = PutRun({2, 3}).object().id();
  BringFirstNodesBack();
  EXPECT_EQ(Objects({1, 2, 3}), (Keys{older, younger, younger}));
  Rebuild();
  Pass(2 * timing_.grace);
  EXPECT_EQ(Objects({1, 2, 3}), (Keys{older, younger, younger}));
}

// Key 2 has been put again, while the nodes of its first run were away.
class SupersededMemberTest : protected WithArchive, public LeaderRunsTest {
 protected:
  SupersededMemberTest() : LeaderRunsTest(&etcd_) {
    Pass(timing_.node_absent);
    older_ = PutRun({1, 2}).object().id();
    LoseFirstNodes();
    younger_ = PutRun({2, 3}).object().id();
  }

  void RebuildWithoutTheYounger() {
    Pass(2s);
    for (const char* node : {"c", "d", "e"}) nodes_[node].silent = true;
    Rebuild();
    Pass(2 * timing_.grace);
  }

  bool IsRefused(uint64_t key) {
    wire::Message first;
    *first.add_removes()->mutable_key() = KeyOf(key);
    const wire::Message heard = Send("asker", first);
    return !heard.dones().empty() && !heard.dones(0).refusal().empty();
  }

  // Returns how many got a bar.
  uint64_t RemoveUntilRefused() {
    const uint64_t before = Status().counters().at("bars");
    for (uint64_t key = 100; key < 100 + most_bars_ && !IsRefused(key); ++key) Remove(key);
    Pass(1s);
    return Status().counters().at("bars") - before;
  }

  uint64_t older_ = 0;
  uint64_t younger_ = 0;
};

TEST_F(SupersededMemberTest, StaysOutOfARebuild) {
  BringFirstNodesBack();
  RebuildWithoutTheYounger();
  EXPECT_EQ(Objects({1, 2}), (Keys{older_, 0}));
}

TEST_F(SupersededMemberTest, IsBarredInEtcdByTheNextLeader) {
  etcd_.down = true;
  BringFirstNodesBack();
  Pass(1s);
  FailOver();
  etcd_.down = false;
  RebuildWithoutTheYounger();
  EXPECT_EQ(Objects({1, 2}), (Keys{older_, 0}));
}

TEST_F(SupersededMemberTest, LeavesItsRunIfThereIsNoRoomForItsBar) {
  most_bars_ = 7;
  FailOver();
  Pass(1s);
  BringFirstNodesBack();
  Pass(1s);
  EXPECT_EQ(Objects({1, 2}), (Keys{older_, younger_}));
  EXPECT_EQ(Status().counters().at("bars"), 0);
  Rebuild();
  Pass(2 * timing_.grace);
  EXPECT_EQ(Objects({1, 2}), (Keys{older_, younger_}));
}

TEST_F(SupersededMemberTest, IsBarredThoughRemovesHaveFilledTheirRoom) {
  most_bars_ = 16;
  FailOver();
  Pass(1s);
  ASSERT_EQ(RemoveUntilRefused(), 7);
  BringFirstNodesBack();
  RebuildWithoutTheYounger();
  EXPECT_EQ(Objects({1, 2}), (Keys{older_, 0}));
}

TEST_F(SupersededMemberTest, TakesNoRoomOfRemovesEvenAfterARebuild) {
  most_bars_ = 16;
  BringFirstNodesBack();
  RebuildWithoutTheYounger();
  ASSERT_EQ(Status().counters().at("bars"), 1);
  EXPECT_EQ(RemoveUntilRefused(), 7);
}

TEST_F(LeaderRunsTest, ARunThatIsWhollyReplacedLeavesNoBars) {
  PutRun({1, 2, 3});
  LoseFirstNodes();
  const uint64_t younger = PutRun({1, 2, 3, 4}).object().id();
  for (const char* node : {"c", "d", "e"}) nodes_[node].silent = true;
  Rebuild();
  BringFirstNodesBack();
  Pass(2 * timing_.grace);
  ASSERT_NE(Objects({1}), Keys{0});
  for (const char* node : {"c", "d", "e"}) Restart(node, /*keeps_replicas=*/true);
  Pass(1s);
  EXPECT_EQ(Objects({1, 2, 3}), (Keys{younger, younger, younger}));
  EXPECT_EQ(Status().counters().at("bars"), 0);
}

TEST_F(LeaderRunsTest, AWriterThatNamesAnUnreadableRunDoesNotFreeIt) {
  const uint64_t run = PutRun({1, 2}).object().id();
  nodes_["a"].silent = nodes_["b"].silent = true;
  AddNodes({"c", "d", "e"});
  Pass(2 * timing_.node_absent);
  EXPECT_EQ(Claim(last_run_, 1).outcome(), ClaimAnswer::REFUSED);
  BringFirstNodesBack();
  EXPECT_EQ(Objects({1, 2}), (Keys{run, run}));
}

TEST_F(LeaderRunsTest, APublishMustRepeatItsTicketsKeys) {
  wire::Publish publish = WriteRun(Ask(RunOf({1, 2})));
  publish.mutable_object()->set_members(RunOf({1, 3}).members());
  EXPECT_TRUE(Publish(publish).value().never_published());
}

TEST_F(LeaderRunsTest, UnsoundListsAreRefused) {
  PutRun({8, 9});
  const std::function<void(wire::Claim&)> faults[] = {
      [&](wire::Claim& claim) { *claim.mutable_key() = KeyOf(1001); },
      [&](wire::Claim& claim) { *claim.mutable_key() = KeyOf(1); },
      [&](wire::Claim& claim) { claim = RunOf({1}); },
      [&](wire::Claim& claim) {
        claim = RunOf({1, 2, 1});
      },
      [&](wire::Claim& claim) { claim = RunOf(Keys(kMaxRunMembers + 1)); },
      [](wire::Claim& claim) { claim.mutable_members()->pop_back(); },
      [](wire::Claim& claim) { claim.set_size_bytes(201); }};
  for (const auto& spoil : faults) {
    wire::Claim claim = RunOf({1, 2});
    spoil(claim);
    EXPECT_EQ(Ask(claim).outcome(), ClaimAnswer::REFUSED) << claim.ShortDebugString();
  }
  wire::Claim stray = RunOf({1, 2});
  ++(*stray.mutable_members())[sizeof(RunMember)];
  EXPECT_EQ(Said(Ask(stray)), Of(ClaimAnswer::REFUSED, 0b10));
}

// Members, plain objects and runs' own keys are drawn from the same few keys, as no honest writer's would be.
TEST_F(LeaderRunsTest, KeysThatCollideInEveryWayEachKeepOneHome) {
  const Keys all = {1, 2, 3, 4, 5, 6, 7, 8};
  Random random(1);
  const auto any_key = [&] { return all[random.Below(all.size())]; };
  std::vector<wire::Publish> written;
  for (int step = 0; step < 5000; ++step) {
    Keys members(random.Below(4));
    std::ranges::generate(members, any_key);
    wire::Claim claim = RunOf(members);
    claim.set_size_bytes(600);
    *claim.mutable_key() = KeyOf(any_key());
    if (const ClaimAnswer ticket = Ask(claim); ticket.outcome() == ClaimAnswer::GRANTED)
      written.push_back(WriteRun(ticket));
    if (!written.empty() && random.Chance(0.5))
      Publish(written.rbegin()[random.Below(std::min<size_t>(written.size(), 3))]);
    if (random.Chance(0.3)) Remove(any_key());
    if (random.Chance(0.02)) FailOver();
    if (random.Chance(0.01)) {
      Rebuild();
      Pass(2 * timing_.grace);
    }
    const uint64_t misses = std::ranges::count(Objects(all), 0);
    ASSERT_EQ(Status().leads(0).objects(), all.size() - misses) << "at step " << step;
  }
  EXPECT_GT(written.size(), 500);
}

TEST_F(LeaderRunsTest, ARunThatWouldFillItsNodesIsToBeSplit) {
  object_bytes_ = 256 << 10;
  nodes_["a"].memory_bytes = 1 << 20;
  Pass(1s);
  EXPECT_EQ(Said(Ask(RunOf({1, 2}))), Of(ClaimAnswer::REFUSED, 0));
  Put(1);
}

TEST_F(LeaderRunsTest, NodesAreGivenTheListWithAVerdictAndARepair) {
  const wire::Publish publish = WriteRun(Ask(RunOf({1, 2})));
  Publish(publish);
  EXPECT_EQ(nodes_["a"].verdicts.at(0).members(), publish.object().members());
  FailOver();
  AddNodes({"c"});
  Restart("b", /*keeps_replicas=*/false);
  nodes_["b"].silent = true;
  Pass(timing_.node_absent + 2 * timing_.grace);
  EXPECT_EQ(nodes_["c"].orders.at(0).object().members(), publish.object().members());
}

TEST_F(LeaderRunsTest, ExplainsEachMember) {
  PutRun({1, 2, 3});
  ASSERT_TRUE(Remove(1));
  const auto explain = [&](uint64_t key) {
    wire::Message message;
    *message.mutable_explain()->mutable_key() = KeyOf(key);
    return Send("operator", message).explanation().summary();
  };
  EXPECT_TRUE(explain(1).starts_with("It was removed"));
  EXPECT_NE(explain(2).find("It is key 2 of the 3 in run"), std::string::npos);
}

}  // namespace
}  // namespace kvtarn::meta
