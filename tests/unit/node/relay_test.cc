// Fan-out copies: when a node fetches them, from whom, and what it tells their readers meanwhile.
#include "base/fan_out_room.h"
#include "unit/node/node_fixture.h"

namespace kvtarn::node {
namespace {

class RelayTest : public NodeTest {
 protected:
  static constexpr uint64_t kBlock = kQuarter / 4;

  RelayTest() { simulated_block_bytes = kBlock; }
  ~RelayTest() override { simulated_block_bytes = kBlockBytes; }

  // Later reads of object n carry this plan.
  void Plan(
      uint64_t n, const std::function<void(wire::Plan&)>& change = [](wire::Plan&) {}) {
    if (!sent_.has_heartbeat()) Pass(timing_.node_heartbeat * 5 / 4);
    wire::Plan plan;
    *plan.mutable_object() = ObjectOf(n, kQuarter);
    plan.set_term_us(ToMicros(timing_.LongestPlan()));
    for (const std::string name : {"node", "parent", "grandparent", "holder"}) {
      wire::Plan::Place& place = name == "holder" ? *plan.add_holders() : *plan.add_relays();
      place.set_node(name);
      place.set_replica(n);
    }
    plan.mutable_relays(0)->set_stamp(sent_.heartbeat().stamp());
    change(plan);
    plans_[n].set_plan(plan.SerializeAsString());
  }

  static void StraightFromHolder(wire::Plan& plan) { plan.mutable_relays()->DeleteSubrange(1, 2); }

  std::unique_ptr<Source> Ask(uint64_t n, uint64_t bytes = kQuarter, bool local = false) {
    wire::Read read = ReadOf(n);
    read.set_relay(true);
    *read.mutable_plan() = plans_[n];
    read.set_length(bytes);
    read.set_local(local);
    std::unique_ptr<Source> reading = Open(read);
    EXPECT_TRUE(Pull(reading).awaits_source);
    Poll();
    return reading;
  }

  HandMover::Started& Latest() { return mover_.started.back(); }
  ReadPart& Part() { return Latest().transfer.reads.at(0); }

  static Checksum SumOf(uint64_t n, uint64_t offset, uint64_t bytes) {
    const std::vector<std::byte> all(bytes, static_cast<std::byte>(n));
    return PayloadSum({std::span(all)}, offset);
  }

  // Ends the latest transfer, after so many bytes of object n.
  void End(wire::TransferStatus status, uint64_t n = 0, uint64_t bytes = 0) {
    Fill(Slice(Part().into, 0, bytes), n);
    Latest().done(now_, {{.status = status,
                          .bytes = bytes,
                          .sum = SumOf(n, Part().request.offset(), bytes),
                          .stored_sum = SumOf(n, 0, kQuarter)}});
    Poll();
  }

  static void InPiecesFromHolder(wire::Plan& plan) {
    plan.mutable_object()->set_data_pieces(2);
    StraightFromHolder(plan);
  }

  // Returns how long it took the node to cancel its latest transfer, which then ends.
  Duration TimeToLeave() {
    const Instant began = now_;
    while (!Latest().cancelled && now_ < began + 10s) Pass(10ms);
    const Duration took = now_ - began;
    End(wire::CANCELLED);
    return took;
  }

  std::map<uint64_t, wire::SignedPlan> plans_;
};

TEST_F(RelayTest, FetchesOnlyWhatIsReadAndOnceForAllItsReaders) {
  Plan(1);
  Plan(2);
  const auto early = Ask(1);
  const auto late = Ask(1);
  ASSERT_EQ(mover_.started.size(), 1);
  EXPECT_EQ(Latest().transfer.node, "parent");
  EXPECT_EQ(Part().request.plan().plan(), plans_[1].plan());
  EXPECT_TRUE(Latest().transfer.job.due) << "it takes its place among the restores";
  End(wire::OK, 1, kQuarter);
  EXPECT_EQ(SizeOf(Pull(early).bytes), kQuarter);
  EXPECT_EQ(SizeOf(Pull(late).bytes), kQuarter);
}

TEST_F(RelayTest, PassesOnWholeBlocksAsTheyArriveAndTheLastOnlyOnceItIsVerified) {
  Plan(1);
  const auto first_block = Ask(1, kBlock);
  const auto all = Ask(1);
  Part().on_bytes(kBlock - 1, {});
  EXPECT_TRUE(Pull(first_block).awaits_source);
  wakes_ = 0;
  Part().on_bytes(kQuarter, {});
  EXPECT_GT(wakes_, 0);
  EXPECT_EQ(SizeOf(Pull(first_block).bytes), kBlock);
  EXPECT_EQ(SizeOf(Pull(all).bytes), kQuarter - kBlock);
  EXPECT_TRUE(Pull(all).awaits_source);

  Latest().done(now_, {{.status = wire::OK, .bytes = kQuarter, .sum = {1, 1}, .stored_sum = {2, 2}}});
  Poll();
  EXPECT_EQ(Pull(all).status, wire::BUSY);
}

TEST_F(RelayTest, WaitsForAParentForAsLongAsThatSaysThatItWaits) {
  Plan(1);
  const auto reading = Ask(1);
  for (uint32_t i = 1; i < 80; ++i) {
    Latest().progress.heard_at = now_;
    Latest().progress.waiting = true;
    Pass(timing_.node_heartbeat);
    ASSERT_TRUE(Pull(reading).awaits_source);
  }
  EXPECT_FALSE(Latest().cancelled);
}

TEST_F(RelayTest, ASilentParentIsReplacedByItsOwnAndNotWaitedForAgain) {
  Plan(1);
  Plan(2);
  const auto reading = Ask(1);
  Pass(timing_.node_absent + timing_.resend);
  ASSERT_TRUE(Latest().cancelled);
  End(wire::CANCELLED, 1, kBlock);
  EXPECT_EQ(Latest().transfer.node, "grandparent");
  EXPECT_EQ(Part().request.offset(), kBlock);
  EXPECT_TRUE(Pull(reading).awaits_source);
  End(wire::OK, 1, kQuarter - kBlock);
  EXPECT_EQ(SizeOf(Pull(reading).bytes), kQuarter);

  const auto next = Ask(2);
  EXPECT_EQ(Latest().transfer.node, "grandparent");
}

TEST_F(RelayTest, ASilentSourceIsLeftLongBeforeItCountsAsDead) {
  Plan(1);
  const auto in_a_crowd = Ask(1);
  Pass(350ms);
  EXPECT_FALSE(mover_.started.at(0).cancelled);
  Pass(250ms);
  EXPECT_TRUE(mover_.started.at(0).cancelled);
}

// Returns how long a reader with so much time stays with a silent parent.
class FedReaderTest : public RelayTest {
 protected:
  std::unique_ptr<Source> AskWithin(Duration time_left) {
    Plan(1, [](wire::Plan& plan) { plan.mutable_relays(0)->set_own(true); });
    wire::Read read = ReadOf(1);
    read.set_relay(true);
    *read.mutable_plan() = plans_[1];
    read.set_length(kQuarter);
    read.mutable_job()->set_time_left_us(ToMicros(time_left));
    auto reading = Open(read);
    Poll();
    return reading;
  }

  // The node's link has a million bytes to fetch, and brings so many in each second.
  void PassAtPace(Duration period, uint64_t bytes_per_s, bool source_reminds) {
    mover_.link.backlog_bytes = 1'000'000;
    for (const Instant end = now_ + period; now_ < end; Pass(50ms)) {
      mover_.link.carried_bytes += bytes_per_s / 20;
      Latest().progress.heard_at = now_;
      Latest().progress.waiting = source_reminds;
      if (!source_reminds) Latest().progress.awaited_since = kNever;
    }
  }

  Duration SilenceBorne(Duration time_left) {
    const auto reading = AskWithin(time_left);
    const Duration waited = TimeToLeave();
    EXPECT_EQ(Latest().transfer.node, "grandparent");
    return waited;
  }
};

TEST_F(FedReaderTest, WithAmpleTimeItLeavesASilentSourceOnlyOnceThatIsDead) {
  const Duration waited = SilenceBorne(40s);
  EXPECT_GE(waited, timing_.node_absent);
  EXPECT_LT(waited, timing_.node_absent + timing_.node_heartbeat);
}

TEST_F(FedReaderTest, ItLeavesARelayThatKeepsItInLineForALease) {
  Plan(1, [](wire::Plan& plan) { plan.mutable_relays(0)->set_own(true); });
  const auto reading = Ask(1);
  const Instant began = now_;
  while (!Latest().cancelled && now_ < began + 2 * timing_.max_lease) {
    Latest().progress.heard_at = now_;
    Latest().progress.waiting = true;
    Pass(100ms);
  }
  EXPECT_GE(now_ - began, timing_.max_lease);
  ASSERT_TRUE(Latest().cancelled);
  End(wire::CANCELLED);
  EXPECT_EQ(Latest().transfer.node, "grandparent");
}

TEST_F(FedReaderTest, ItSendsAReaderOnOnlyIfItsOwnLinkIsTooSlowForIt) {
  const auto reading = AskWithin(5s);
  PassAtPace(1500ms, 2'000'000, /*source_reminds=*/false);
  EXPECT_TRUE(Pull(reading).awaits_source);
  PassAtPace(1500ms, 100'000, /*source_reminds=*/false);
  EXPECT_EQ(Pull(reading).status, wire::BUSY);
}

TEST_F(FedReaderTest, InItsSourcesLineItKeepsItsReadersAndLeavesOnlyToMeetTheirDeadline) {
  const auto reading = AskWithin(5s);
  PassAtPace(1900ms, 100'000, /*source_reminds=*/true);
  EXPECT_TRUE(Pull(reading).awaits_source);
  EXPECT_FALSE(Latest().cancelled);
  PassAtPace(300ms, 100'000, /*source_reminds=*/true);
  EXPECT_TRUE(Latest().cancelled);
}

TEST_F(FedReaderTest, WithTheDefaultTimeoutItLeavesAsSoonAsACrowdDoes) {
  const Duration waited = SilenceBorne(5s);
  EXPECT_GT(waited, 450ms);
  EXPECT_LT(waited, 650ms);
}

TEST_F(RelayTest, AHolderThatPausedForOnePieceIsStillAskedForTheNext) {
  for (const uint64_t n : {1, 2}) Plan(n, InPiecesFromHolder);
  const auto first = Ask(1, kBlock);
  EXPECT_LT(TimeToLeave(), 650ms);
  EXPECT_EQ(Pull(first).status, wire::NO_REPLICA);

  const auto second = Ask(2, kBlock);
  ASSERT_EQ(mover_.started.size(), 2);
  Part().on_bytes(kBlock, {});
  EXPECT_EQ(SizeOf(Pull(second).bytes), kBlock);
}

TEST_F(RelayTest, ASourceInDoubtIsLeftSoonUnlessItShowsASignOfLife) {
  for (const uint64_t n : {1, 2, 3}) Plan(n, InPiecesFromHolder);
  const auto first = Ask(1, kBlock);
  TimeToLeave();
  const auto second = Ask(2, kBlock);
  EXPECT_LT(TimeToLeave(), 400ms);

  const auto third = Ask(3, kBlock);
  Latest().progress.heard_at = now_;
  EXPECT_GT(TimeToLeave(), 450ms);
}

TEST_F(RelayTest, SourcesThatHaveFailedComeLastAndTheOldestFailureFirst) {
  for (const uint64_t n : {1, 2}) Plan(n);
  const auto first = Ask(1);
  End(wire::BUSY);
  End(wire::BROKEN);
  Pass(10ms);
  End(wire::BROKEN);
  const auto second = Ask(2);
  for (const std::string_view node : {"parent", "grandparent", "holder"}) {
    ASSERT_EQ(Latest().transfer.node, node);
    End(wire::BROKEN);
  }
  EXPECT_EQ(mover_.started.size(), 6);
}

TEST_F(RelayTest, OneSilentParentDoesNotLengthenTheWaitForItself) {
  for (const uint64_t n : {1, 2}) Plan(n);
  const auto first = Ask(1);
  Pass(200ms);
  const auto second = Ask(2);
  Latest().progress.heard_at = now_;
  Pass(400ms);
  ASSERT_TRUE(mover_.started.at(0).cancelled);
  mover_.started.at(0).done(now_, {{.status = wire::CANCELLED}});
  Pass(250ms);
  EXPECT_TRUE(mover_.started.at(1).cancelled);
}

TEST_F(RelayTest, StaysWithAParentThatHasOnlyASmallShareOfABusyLink) {
  Plan(1);
  wire::Read read = ReadOf(1);
  read.set_relay(true);
  *read.mutable_plan() = plans_[1];
  read.set_length(kQuarter);
  read.mutable_job()->set_lacking_bytes(200 * kQuarter);
  read.mutable_job()->set_time_left_us(ToMicros(20s));
  const auto reading = Open(read);
  Poll();
  for (int i = 0; i < 30; ++i) {
    Pass(100ms);
    Latest().progress.moved_bytes += kQuarter / 40;
    Latest().progress.heard_at = now_;
  }
  EXPECT_FALSE(Latest().cancelled);
}

TEST_F(RelayTest, BearsLongerSilenceOnlyWhileLiveSourcesHaveLatelyKeptSome) {
  const auto time_to_leave_after = [&](uint64_t n, Duration rest) {
    Plan(n);
    const auto reading = Ask(n);
    Pass(450ms);
    End(wire::OK, n, kQuarter);
    Pass(rest);
    Plan(n + 1, InPiecesFromHolder);
    const auto next = Ask(n + 1, kBlock);
    return TimeToLeave();
  };
  const Duration on_a_busy_link = time_to_leave_after(1, 0s);
  EXPECT_GT(on_a_busy_link, 1s);
  EXPECT_LT(on_a_busy_link, timing_.node_absent);
  EXPECT_LT(time_to_leave_after(3, 25s), 650ms);
}

TEST_F(RelayTest, DoesNotTryAHolderThatHasFailedItsParent) {
  Plan(1);
  const auto reading = Ask(1);
  wakes_ = 0;
  End(wire::NO_REPLICA);
  EXPECT_GT(wakes_, 0);
  EXPECT_EQ(Pull(reading).status, wire::NO_REPLICA);
  EXPECT_EQ(Pull(Ask(1)).status, wire::NO_REPLICA);
  EXPECT_EQ(mover_.started.size(), 1);
  EXPECT_EQ(Stats().stale_reads(), 0);
}

TEST_F(RelayTest, ComplainsOfADamagedHolder) {
  Plan(1);
  const auto reading = Ask(1);
  End(wire::BUSY);
  End(wire::BUSY);
  ASSERT_EQ(Latest().transfer.node, "holder");
  End(wire::DAMAGED);
  EXPECT_EQ(Pull(reading).status, wire::NO_REPLICA);
  EXPECT_EQ(TakeSent().complaints_size(), 1);
}

TEST_F(RelayTest, ACopyStaysWhileItIsReadAndThenGoesUnasked) {
  Plan(1);
  Ask(1).reset();
  End(wire::OK, 1, kQuarter);
  for (int i = 0; i < 3; ++i) {
    Pass(timing_.fan_out_idle);
    EXPECT_TRUE(Holds(1));
  }
  Pass(2 * timing_.fan_out_idle);
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
  EXPECT_EQ(sent_.copy_progress_size() + sent_.verdict_requests_size(), 0);
}

class IdleRelayTest : public RelayTest {
 protected:
  // Fetches object n, which would take 2 s to send to this node's children.
  void Fetch(uint64_t n, uint64_t group, Duration term, bool passes_on = true) {
    Plan(n, [&](wire::Plan& plan) {
      plan.mutable_object()->set_group(group);
      plan.set_bytes_per_s(kQuarter);
      plan.set_term_us(ToMicros(term));
      plan.mutable_relays(0)->set_passes_on(passes_on);
    });
    Ask(n).reset();
    while (Part().request.offset() + Part().request.length() < kQuarter)
      End(wire::OK, n, Part().request.length());
    End(wire::OK, n, Part().request.length());
  }

  void ExpectCopiesToStayFor(Duration life) {
    const uint64_t held = Stats().memory_used_bytes();
    ASSERT_GT(held, 0);
    Pass(life - 500ms);
    EXPECT_EQ(Stats().memory_used_bytes(), held);
    Pass(1s);
    EXPECT_EQ(Stats().memory_used_bytes(), 0);
  }
};

TEST_F(IdleRelayTest, ACopyStaysInProportionToItsOwnPrompt) {
  for (uint64_t n = 1; n <= 2; ++n) Fetch(n, /*group=*/n, timing_.LongestPlan());
  ExpectCopiesToStayFor(6s);
  for (uint64_t n = 3; n <= 4; ++n) Fetch(n, /*group=*/3, timing_.LongestPlan());
  ExpectCopiesToStayFor(12s);
}

TEST_F(IdleRelayTest, ALeafsCopyGoesSoon) {
  Fetch(1, /*group=*/1, timing_.LongestPlan(), /*passes_on=*/false);
  ExpectCopiesToStayFor(timing_.FanOutCopyLife());
}

TEST_F(IdleRelayTest, ACopyStaysNoLongerThanAQuotaIsChargedForIt) {
  for (uint64_t n = 1; n <= 2; ++n) Fetch(n, /*group=*/1, /*term=*/2s);
  ExpectCopiesToStayFor(2s + timing_.FanOutCopyLife());
}

class OwnCopyTest : public IdleRelayTest {
 protected:
  void ReadOwn(uint64_t n, Duration term = Timing().LongestPlan()) {
    Plan(n, [&](wire::Plan& plan) {
      plan.set_term_us(ToMicros(term));
      plan.mutable_relays(0)->set_own(true);
    });
    wire::Read read = ReadOf(n);
    read.set_relay(true);
    read.set_local(true);
    *read.mutable_plan() = plans_[n];
    const size_t fetches = mover_.started.size();
    const auto reading = Open(read);
    Poll();
    if (mover_.started.size() > fetches) End(wire::OK, n, kQuarter);
    EXPECT_EQ(SizeOf(Pull(reading).bytes), kQuarter);
  }
};

TEST_F(OwnCopyTest, ItHasTheLongestLife) {
  ReadOwn(1);
  ExpectCopiesToStayFor(LongestCopyLife(timing_));
}

TEST_F(OwnCopyTest, EachPlanRenewsItForAsLongAsAQuotaIsCharged) {
  for (int i = 0; i < 5; ++i) {
    Pass(2 * timing_.FanOutCopyLife());
    ReadOwn(1, timing_.max_lease);
  }
  EXPECT_EQ(mover_.started.size(), 1);
  ExpectCopiesToStayFor(timing_.max_lease + timing_.FanOutCopyLife());
}

TEST_F(OwnCopyTest, TheOneThatWasReadLongestAgoMakesRoom) {
  for (const uint64_t n : {1, 2, 1, 3, 1}) {
    ReadOwn(n);
    Pass(timing_.resend);
  }
  EXPECT_EQ(mover_.started.size(), 3);
}

class FullRelayTest : public RelayTest {
 protected:
  FullRelayTest() { FillNode(); }

  void PlanOwn(uint64_t n, bool into_full_pool = true) {
    Plan(n, [&](wire::Plan& plan) {
      plan.set_into_full_pool(into_full_pool);
      plan.mutable_relays(0)->set_own(true);
    });
  }

  // The coldest replica goes for it.
  void Displace(uint64_t n) {
    PlanOwn(n);
    const auto reading = Ask(n, kQuarter, /*local=*/true);
    Rule(TakeProposals().at(0), wire::Verdict::FREE);
    End(wire::OK, n, kQuarter);
    EXPECT_EQ(SizeOf(Pull(reading).bytes), kQuarter);
  }

  void Settle() {
    Pass(2 * timing_.claim_term);
    TakeSent();
  }
};

TEST_F(FullRelayTest, AReaderIsRefusedAtOnceUnlessAFreshPlanSaysThatThePoolIsFull) {
  PlanOwn(5);
  Pass(timing_.max_lease);
  TakeSent();
  PlanOwn(6, /*into_full_pool=*/false);
  for (const uint64_t n : {5, 6}) EXPECT_EQ(Pull(Ask(n, kQuarter, /*local=*/true)).status, wire::BUSY);
  EXPECT_TRUE(TakeProposals().empty());
}

TEST_F(FullRelayTest, CopiesEvictForTheirShareAndThenReuseIt) {
  Settle();
  Displace(5);
  for (uint64_t n = 6; n < 10; ++n) {
    PlanOwn(n);
    const auto reading = Ask(n, kQuarter, /*local=*/true);
    End(wire::OK, n, kQuarter);
    EXPECT_EQ(SizeOf(Pull(reading).bytes), kQuarter);
    EXPECT_TRUE(TakeProposals().empty());
  }
}

TEST_F(FullRelayTest, APutEvictsAReplicaBeforeAReadersOwnCopy) {
  Settle();
  Displace(5);
  const auto put = Begin(6);
  EXPECT_EQ(TakeProposals(), std::vector<uint64_t>{2});
  EXPECT_EQ(Stats().relay_bytes(), kQuarter);
}

TEST_F(FullRelayTest, AReaderHardlyWaitsForRoomThatAnotherHolds) {
  Settle();
  Displace(5);
  const auto slow = Open(ReadOf(5));
  PlanOwn(6);
  const auto reading = Ask(6, kQuarter, /*local=*/true);
  Pass(2 * timing_.resend);
  EXPECT_EQ(Pull(reading).status, wire::BUSY);
}

TEST_F(RelayTest, APromptLargerThanTheRoomPassesThroughHalfTheMemory) {
  std::vector<std::unique_ptr<Source>> readings;
  for (uint64_t n = 1; n <= 8; ++n) {
    Plan(n);
    readings.push_back(Ask(n, kQuarter, /*local=*/true));
  }
  for (uint64_t n = 1; n <= 8; ++n) {
    ASSERT_EQ(mover_.started.size(), n);
    ASSERT_EQ(Part().request.key().high(), n);
    EXPECT_LE(Stats().memory_used_bytes(), kMemoryBytes / 2);
    Pass(timing_.claim_term * 5 / 4);
    End(wire::OK, n, kQuarter);
    EXPECT_EQ(SizeOf(Pull(readings[n - 1]).bytes), kQuarter);
    readings[n - 1].reset();
    Poll();
  }
  const auto straggler = Ask(1);
  EXPECT_EQ(Part().request.key().high(), 1);
}

TEST_F(RelayTest, RoomIsNotAwaitedForEverAndAPlanNotAtAll) {
  std::vector<std::unique_ptr<Source>> readings;
  for (uint64_t n = 1; n <= 3; ++n) Plan(n);
  for (uint64_t n = 1; n <= 4; ++n) readings.push_back(Ask(n));
  EXPECT_EQ(Stats().memory_used_bytes(), kMemoryBytes / 2);
  EXPECT_EQ(Pull(readings[3]).status, wire::BUSY);
  Pass(timing_.claim_term + timing_.resend);
  EXPECT_EQ(Pull(readings[2]).status, wire::BUSY);
}

TEST_F(RelayTest, AFetchThatNobodyWaitsForAnyMoreIsGivenUp) {
  Plan(1);
  Ask(1).reset();
  Pass(timing_.claim_term + 2 * timing_.resend);
  ASSERT_TRUE(Latest().cancelled);
  End(wire::CANCELLED);
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
  const auto later = Ask(1);
  EXPECT_EQ(Latest().transfer.node, "parent");
  EXPECT_TRUE(Pull(later).awaits_source);
}

TEST_F(RelayTest, FetchesThatWaitForOtherRelaysLeaveConnectionsForThoseThatOthersWaitFor) {
  constexpr uint64_t kMany = Relays::kFetchesPerLevel + 10;
  std::vector<std::unique_ptr<Source>> readings;
  for (uint64_t n = 1; n <= kMany + 1; ++n) {
    Plan(n, [&](wire::Plan& plan) {
      plan.mutable_object()->set_size_bytes(10);
      if (n > kMany) StraightFromHolder(plan);
    });
    readings.push_back(Ask(n, 10));
  }
  EXPECT_EQ(mover_.started.size(), Relays::kFetchesPerLevel + 1);
  EXPECT_EQ(Latest().transfer.node, "holder");
}

TEST_F(RelayTest, NoOtherNodeWaitsForAPlaceAmongTheFetchesByBacklog) {
  std::vector<std::unique_ptr<Source>> readings;
  const auto ask = [&](size_t count, bool local) {
    for (size_t i = 0; i < count; ++i) {
      Plan(readings.size() + 1, [&](wire::Plan& plan) {
        plan.mutable_object()->set_size_bytes(10);
        plan.mutable_relays(0)->set_own(true);
      });
      readings.push_back(Ask(readings.size() + 1, 10, local));
    }
  };
  ask(Relays::kFetchesByBacklog, /*local=*/true);
  EXPECT_EQ(mover_.started.size(), Relays::kFetchesByBacklog / 4 * 3);
  EXPECT_TRUE(Pull(readings.back()).awaits_source);
  ask(Relays::kFetchesByBacklog / 4 + 1, /*local=*/false);
  EXPECT_EQ(mover_.started.size(), Relays::kFetchesByBacklog);
  EXPECT_EQ(Pull(readings.back()).status, wire::BUSY);
}

TEST_F(RelayTest, APlanLastsForItsTermFromTheHeartbeatBeforeIt) {
  const auto brief = [](wire::Plan& plan) { plan.set_term_us(ToMicros(3s)); };
  for (const uint64_t n : {1, 2, 1}) {
    Plan(n, brief);
    Pass(n == 1 ? 1500ms : 2s);
  }
  const auto lapsed = Ask(2);
  EXPECT_TRUE(mover_.started.empty());
  const auto renewed = Ask(1);
  EXPECT_EQ(mover_.started.size(), 1);
}

TEST_F(RelayTest, APlanServesOnlyItsOwnKeyCopyAndNode) {
  Plan(1, [](wire::Plan& plan) { plan.mutable_object()->mutable_key()->set_name_space(9); });
  Plan(2, [](wire::Plan& plan) { plan.clear_relays(); });
  Plan(3, [](wire::Plan& plan) { plan.mutable_relays(0)->set_stamp(~plan.relays(0).stamp()); });
  plans_[4].set_plan("no plan");
  for (uint64_t n = 1; n <= 4; ++n) EXPECT_EQ(Pull(Ask(n)).status, wire::BUSY) << n;
  EXPECT_TRUE(mover_.started.empty());
}

TEST_F(RelayTest, AHolderThatTricklesIsLeftAndReportedOnlyIfThereIsParity) {
  std::vector<std::unique_ptr<Source>> readings;
  for (const uint32_t pieces : {1, 2}) {
    Plan(pieces, [&](wire::Plan& plan) {
      plan.mutable_object()->set_data_pieces(pieces);
      StraightFromHolder(plan);
    });
    readings.push_back(Ask(pieces, kBlock));
    for (int i = 0; i < 10; ++i) {
      Pass(timing_.resend);
      ++Latest().progress.moved_bytes;
      Latest().progress.heard_at = now_;
    }
    EXPECT_EQ(Latest().cancelled, pieces > 1);
  }
  End(wire::CANCELLED);
  EXPECT_EQ(Pull(readings.back()).status, wire::NO_REPLICA);
  EXPECT_EQ(TakeSent().slow_nodes_size(), 1);
}

TEST_F(RelayTest, AReaderAtHomeDoesNotWaitForAnotherTenantsFetches) {
  Plan(1);
  const auto other = Ask(1);
  Plan(2, [](wire::Plan& plan) {
    plan.set_tenant(7);
    plan.mutable_object()->set_size_bytes(100);
  });
  const auto own = Ask(2, 100, /*local=*/true);
  EXPECT_EQ(mover_.started.size(), 2);
}

}  // namespace
}  // namespace kvtarn::node
