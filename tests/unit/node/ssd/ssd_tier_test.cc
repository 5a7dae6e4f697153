// A node with an SSD, with the test playing its leaders and turning the disk's crank.
#include <gmock/gmock.h>

#include "unit/node/node_fixture.h"
#include "unit/node/ssd/fake_disk.h"

namespace kvtarn::node {
namespace {

using testing::IsEmpty;

struct WithDisk {
  static constexpr uint64_t kSlotBytes = 4 * kSectorBytes;  // Holds a quarter of the memory.
  FakeDisk disk_;
};

// The copy of object n in the other tier is replica n + 100, then n + 200.
class SsdStartTest : public WithDisk, public NodeTest {
 protected:
  explicit SsdStartTest(uint64_t ssd_bytes = 2 * kSlotBytes, SsdPolicy policy = {})
      : WithDisk{FakeDisk(ssd_bytes)}, NodeTest({&disk_}, policy) {}

  void BeforePull() override {
    if (disk_.pending.empty()) disk_.FinishReads(now_);
  }

  void Crank() {
    disk_.Finish(now_);
    Poll();
  }

  void OpenDisk() {
    Crank();
    for (const uint32_t shard : {0, 1}) AskInventory(shard, 1);
  }

  void AttachAll() {
    for (const uint32_t shard : {0, 1}) Attach(shard);
    TakeSent();
  }

  void RuleOn(uint64_t replica, wire::Verdict::Outcome outcome) {
    wire::Message message = VerdictOn(replica % 100, outcome);
    message.mutable_verdicts(0)->set_replica(replica);
    Deliver(replica, message);
  }

  void OrderCopyOf(uint64_t source, wire::Tier tier) {
    wire::Message message;
    auto& order = *message.add_copy_orders();
    *order.mutable_scope() = ScopeOf(source);
    *order.mutable_object() = ObjectOf(source % 100, kQuarter);
    order.mutable_source()->set_replica(source);
    order.set_replica(source + 100);
    order.set_tier(tier);
    order.set_purpose(wire::CopyOrder::CHANGE_TIER);
    Deliver(source, message);
  }

  void PutOnSsd(uint64_t n) {
    Put(n);
    OrderCopyOf(n, wire::SSD);
    Crank();
    RuleOn(n + 100, wire::Verdict::PUBLISHED);
    Rule(n, wire::Verdict::FREE);
    TakeSent();
  }

  std::unique_ptr<Source> OpenReplica(uint64_t replica) {
    wire::Read read = ReadOf(replica % 100);
    read.set_replica(replica);
    return Open(read);
  }
  bool Serves(uint64_t replica) { return AllAre(Pull(OpenReplica(replica)).bytes, replica % 100); }

  bool ReportedSealed() {
    const wire::Message sent = TakeSent();
    return std::ranges::count(sent.copy_progress(), wire::CopyProgress::SEALED, &wire::CopyProgress::state) >
           0;
  }
};

class SsdTest : public SsdStartTest {
 protected:
  explicit SsdTest(uint64_t ssd_bytes = 2 * kSlotBytes, SsdPolicy policy = {})
      : SsdStartTest(ssd_bytes, policy) {
    OpenDisk();
    AttachAll();
  }
};

class ProbeTest : public SsdTest {
 protected:
  // How many drives have not passed.
  uint32_t Probe() {
    node_.ProbeDrives();
    EXPECT_EQ(node_.Status(now_).drives_probing(), 1);
    Crank();
    return node_.Status(now_).drives_probing();
  }
};

TEST_F(ProbeTest, AnEmptyDriveMustTakeAWriteButIsNotGivenUpForFailingIt) {
  disk_.error = absl::InternalError("read-only");
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(Probe(), 1);
    Pass(2s);
  }
  EXPECT_EQ(Stats().ssd_failed(), 0);
  disk_.error = absl::ResourceExhaustedError("full");
  EXPECT_EQ(Probe(), 0);
  disk_.error = absl::OkStatus();
  EXPECT_EQ(Probe(), 0);
}

TEST_F(ProbeTest, WritesAFreeSectorOrElseAReplicasAndKeepsNoSpace) {
  PutOnSsd(1);
  EXPECT_EQ(Probe(), 0);
  PutOnSsd(2);
  EXPECT_EQ(Probe(), 0);
  EXPECT_THAT(disk_.rewritten, testing::ElementsAre(kSlotBytes, 0));
  EXPECT_TRUE(Serves(101));
  EXPECT_TRUE(Serves(102));
}

TEST_F(ProbeTest, ADriveThatHangsInItIsGivenUpAndThenNoLongerAsked) {
  node_.ProbeDrives();
  Pass(35s);
  EXPECT_EQ(Stats().ssd_failed(), 1);
  node_.ProbeDrives();
  EXPECT_EQ(node_.Status(now_).drives_probing(), 0);
}

TEST_F(SsdStartTest, OffersItsCatalogueButServesNothingUntilThatIsChecked) {
  const auto entry = [&](uint64_t replica, Extent extent) {
    return CatalogueEntry{ReplicaId{replica}, FromWire(ObjectOf(replica % 100, kQuarter)), {}, {extent}};
  };
  Fill({disk_.bytes}, 2);
  disk_.catalogue = {entry(104, {0, kSlotBytes}),             // Overlapped by a newer entry.
                     entry(106, {kSlotBytes, kSectorBytes}),  // Too short for its object.
                     entry(108, {~uint64_t{0} - kSectorBytes + 1, kSlotBytes}),
                     entry(110, {kSlotBytes + 1, kSlotBytes}), entry(102, {0, kSlotBytes})};
  AskInventory(0, 1);
  EXPECT_THAT(TakeSent().inventories(), IsEmpty());

  OpenDisk();
  const wire::Inventory inventory = TakeSent().inventories(0);
  ASSERT_EQ(inventory.replicas_size(), 1);
  EXPECT_EQ(inventory.replicas(0).id(), 102);
  EXPECT_EQ(inventory.replicas(0).tier(), wire::SSD);
  EXPECT_EQ(Pull(OpenReplica(102)).status, wire::BUSY);

  AttachAll();
  Crank();
  EXPECT_TRUE(Serves(102));
  EXPECT_EQ(disk_.catalogue.size(), 1);
}

TEST_F(SsdStartTest, WaitsForALongCatalogueWhileThatIsBeingRead) {
  for (; disk_.rows_read < 60; ++disk_.rows_read) Pass(1s);
  OpenDisk();
  EXPECT_GT(Stats().ssd_bytes(), 0);
  EXPECT_FALSE(Stats().ssd_ailing());
}

TEST_F(SsdStartTest, GoesOnWithoutADiskThatNeverOpens) {
  Pass(31s);
  for (const uint32_t shard : {0, 1}) AskInventory(shard, 1);
  AttachAll();
  Put(1);
  Crank();
  EXPECT_TRUE(Holds(1));
  EXPECT_EQ(Stats().ssd_bytes(), 0);
}

TEST_F(SsdTest, ADemotionIsDurableBeforeItIsSealedAndPublishedBeforeItsSourceGoes) {
  for (uint64_t n = 1; n <= 4; ++n) Put(n);
  const auto waiting = Begin(5);
  const wire::Eviction proposal = TakeSent().evictions(0);
  EXPECT_EQ(proposal.replica(), 1);
  EXPECT_EQ(proposal.demotion(), wire::Eviction::WANTED);

  OrderCopyOf(1, wire::SSD);
  Pass(500ms);
  EXPECT_FALSE(ReportedSealed());
  Crank();
  EXPECT_TRUE(ReportedSealed());

  RuleOn(101, wire::Verdict::PUBLISHED);
  const wire::Eviction spare = TakeSent().evictions(0);
  EXPECT_EQ(spare.replica(), 1);
  EXPECT_TRUE(spare.spare());
  Rule(1, wire::Verdict::FREE);
  EXPECT_EQ(waiting->state(), Store::Space::State::kOpen);
  EXPECT_TRUE(Serves(101));
}

TEST_F(SsdTest, AReplicaWhoseSpareIsDamagedIsProposedOnlyOnceItCanBeDemotedAgain) {
  for (uint64_t n = 1; n <= 4; ++n) Put(n);
  const auto waiting = Begin(5);
  OrderCopyOf(1, wire::SSD);
  Crank();
  RuleOn(101, wire::Verdict::PUBLISHED);
  Fill({disk_.bytes}, 9);
  RuleOn(101, wire::Verdict::RECHECK);
  Crank();
  TakeSent();
  const auto proposals_of_it = [&] {
    Pass(2s);
    std::vector<wire::Eviction::Demotion> wishes;
    const wire::Message sent = TakeSent();
    for (const wire::Eviction& each : sent.evictions()) {
      if (each.replica() == 1) wishes.push_back(each.demotion());
    }
    return wishes;
  };
  EXPECT_THAT(proposals_of_it(), IsEmpty());
  RuleOn(101, wire::Verdict::FREE);
  Crank();
  EXPECT_THAT(proposals_of_it(),
              testing::AllOf(testing::Not(IsEmpty()), testing::Each(wire::Eviction::WANTED)));
}

TEST_F(SsdTest, SpaceIsRewrittenOnlyAfterItsReadersAndItsEntryHaveGone) {
  PutOnSsd(1);
  PutOnSsd(2);
  auto reading = OpenReplica(101);
  Put(3);
  OrderCopyOf(3, wire::SSD);

  TakeSent();
  RuleOn(101, wire::Verdict::FREE);
  EXPECT_THAT(disk_.pending, IsEmpty());
  EXPECT_TRUE(AllAre(Pull(reading).bytes, 1));
  reading.reset();
  Poll();
  EXPECT_EQ(disk_.pending.size(), 1);  // The erasure alone.
  RuleOn(101, wire::Verdict::RECHECK);
  EXPECT_THAT(TakeSent().replica_reports(), IsEmpty());

  Crank();
  RuleOn(101, wire::Verdict::RECHECK);
  EXPECT_EQ(TakeSent().replica_reports(0).state(), wire::ReplicaReport::MISSING);
  Crank();
  EXPECT_TRUE(ReportedSealed());
}

TEST_F(SsdTest, ACopyThatIsCancelledOnTheDiskKeepsBothEndsPinnedAndLeavesNoEntry) {
  Put(1);
  OrderCopyOf(1, wire::SSD);
  RuleOn(101, wire::Verdict::FREE);
  Rule(1, wire::Verdict::FREE);
  EXPECT_EQ(Stats().memory_used_bytes(), kQuarter);
  Crank();
  Crank();
  EXPECT_FALSE(ReportedSealed());
  EXPECT_THAT(disk_.catalogue, IsEmpty());
  EXPECT_EQ(Stats().replicas(), 0);
}

TEST_F(SsdTest, TheSecondReadPromotesAndTheReplicaOnSsdThenGoesFirstAsASpare) {
  PutOnSsd(1);
  EXPECT_TRUE(Serves(101));
  Poll();
  EXPECT_THAT(TakeSent().copy_requests(), IsEmpty());
  EXPECT_TRUE(Serves(101));
  Poll();
  EXPECT_EQ(TakeSent().copy_requests(0).source(), 101);

  PutOnSsd(2);
  Pass(1s);
  OrderCopyOf(101, wire::MEMORY);
  Crank();
  EXPECT_TRUE(Serves(101));
  RuleOn(201, wire::Verdict::PUBLISHED);
  EXPECT_TRUE(Serves(201));

  Put(3);
  OrderCopyOf(3, wire::SSD);
  const wire::Eviction proposal = TakeSent().evictions(0);
  EXPECT_EQ(proposal.replica(), 101);
  EXPECT_TRUE(proposal.spare());
}

class RoomySsdTest : public SsdStartTest {
 protected:
  RoomySsdTest() : SsdStartTest(256 * kSlotBytes, {.drive_writes_per_day = 3}) {
    OpenDisk();
    AttachAll();
  }
};

TEST_F(RoomySsdTest, NoPromotionIsAskedForThatWouldHaveToWaitForMemory) {
  PutOnSsd(1);
  for (const uint64_t n : {2, 3}) Put(n);
  Pass(2s);
  const auto writes = std::array{Begin(4), Begin(5)};
  const auto is_promoted_when_read = [&] {
    TakeSent();
    EXPECT_TRUE(Serves(101) && Serves(101));
    Poll();
    return !TakeSent().copy_requests().empty();
  };
  EXPECT_FALSE(is_promoted_when_read());
  for (const uint64_t n : {2, 3}) Rule(n, wire::Verdict::FREE);
  EXPECT_TRUE(is_promoted_when_read());
}

TEST_F(SsdTest, ASourceIsKeptUntilItsCopyIsKnownToBePublished) {
  Put(1);
  OrderCopyOf(1, wire::SSD);
  Crank();
  Rule(1, wire::Verdict::FREE);
  EXPECT_EQ(Stats().replicas(), 2);
  RuleOn(101, wire::Verdict::PUBLISHED);
  Rule(1, wire::Verdict::FREE);
  EXPECT_EQ(Stats().replicas(), 1);
}

TEST_F(SsdTest, BadBytesAreNotPromotedAndAreReported) {
  PutOnSsd(1);
  disk_.bytes[7] ^= std::byte{1};
  OrderCopyOf(101, wire::MEMORY);
  Crank();
  const wire::Message sent = TakeSent();
  EXPECT_EQ(sent.copy_progress(0).state(), wire::CopyProgress::FAILED);
  EXPECT_EQ(sent.replica_reports(0).state(), wire::ReplicaReport::DAMAGED);
  EXPECT_EQ(Pull(OpenReplica(101)).status, wire::DAMAGED);
  EXPECT_FALSE(Pull(OpenReplica(101)).unreadable);
}

TEST_F(SsdTest, ADrivesErrorIsToldApartFromBadBytesBeforeAndAfterTheRecheck) {
  PutOnSsd(1);
  disk_.error = absl::UnavailableError("broken");
  EXPECT_TRUE(Pull(OpenReplica(101)).unreadable);
  Poll();  // The recheck begins.
  Crank();
  disk_.error = absl::OkStatus();
  const Source::Slice refusal = Pull(OpenReplica(101));
  EXPECT_EQ(refusal.status, wire::DAMAGED);
  EXPECT_TRUE(refusal.unreadable);
}

// Five replicas from before the start, 102 to 110, of which 106 is torn.
class ScrubTest : public SsdStartTest {
 protected:
  ScrubTest() : SsdStartTest(8 * kSlotBytes) {
    for (uint64_t slot = 0; slot < 5; ++slot) {
      const uint64_t n = 2 + 2 * slot;
      const Checksum sum = Fill({std::span(disk_.bytes).subspan(slot * kSlotBytes, kQuarter)}, n);
      disk_.catalogue.push_back(
          {ReplicaId{100 + n}, FromWire(ObjectOf(n, kQuarter)), sum, {{slot * kSlotBytes, kSlotBytes}}});
    }
    disk_.bytes[2 * kSlotBytes] ^= std::byte{1};
  }

  void Start(bool closed_cleanly) {
    disk_.closed_cleanly = closed_cleanly;
    OpenDisk();
    AttachAll();
  }

  void CrankFor(Duration duration, Duration step) {
    for (const Instant end = now_ + duration; now_ < end; now_ += step) Crank();
  }
};

TEST_F(ScrubTest, AfterAnUncleanStartABadReplicaStaysUncheckedUntilItsLeaderHasDroppedIt) {
  Start(/*closed_cleanly=*/false);
  EXPECT_EQ(Stats().unchecked_bytes(), 5 * kQuarter);
  CrankFor(1s, 1ms);
  EXPECT_EQ(Stats().unchecked_replicas(), 1);
  const wire::Message sent = TakeSent();
  ASSERT_THAT(sent.replica_reports(), testing::Not(IsEmpty()));
  for (const auto& report : sent.replica_reports()) {
    EXPECT_EQ(report.replica(), 106);
    EXPECT_EQ(report.state(), wire::ReplicaReport::DAMAGED);
  }
  RuleOn(106, wire::Verdict::FREE);
  EXPECT_EQ(Stats().unchecked_replicas(), 1) << "a clean stop now would leave its entry behind";
  Crank();
  EXPECT_EQ(Stats().unchecked_bytes(), 0);
  EXPECT_EQ(Stats().ssd_bytes_scrubbed(), 5 * kQuarter);
}

TEST_F(ScrubTest, RestsFourTimesAsLongAsACheckTook) {
  Start(/*closed_cleanly=*/false);
  Pass(100ms);
  Crank();
  disk_.bytes[0] ^= std::byte{1};
  RuleOn(102, wire::Verdict::RECHECK);
  Crank();
  ASSERT_EQ(Stats().unchecked_replicas(), 5);
  Pass(399ms);
  EXPECT_THAT(disk_.pending, IsEmpty());
  Pass(1ms);
  EXPECT_EQ(disk_.pending.size(), 3);
}

TEST_F(ScrubTest, AfterACleanStartNothingIsDoubtedUntilOneReplicaProvesBad) {
  Start(/*closed_cleanly=*/true);
  CrankFor(1s, 1ms);
  EXPECT_EQ(Stats().unchecked_replicas(), 0);
  EXPECT_EQ(Stats().ssd_bytes_scrubbed(), 0);
  RuleOn(106, wire::Verdict::RECHECK);
  Crank();
  EXPECT_EQ(Stats().unchecked_replicas(), 5);
  CrankFor(1s, 1ms);
  EXPECT_EQ(Stats().unchecked_replicas(), 1);
}

TEST_F(ScrubTest, RotThatNobodyReadsIsFoundWithinAWeek) {
  Start(/*closed_cleanly=*/true);
  CrankFor(12h, 10s);
  EXPECT_EQ(Stats().ssd_bytes_scrubbed(), kQuarter);
  CrankFor(6 * 24h, 10s);
  EXPECT_EQ(Stats().damaged_replicas(), 1);
}

TEST_F(SsdTest, ADiskThatHangsIsWaitedForAndThenGivenUp) {
  PutOnSsd(9);
  FillNode();
  OrderCopyOf(1, wire::SSD);
  const auto reading = OpenReplica(109);
  EXPECT_THAT(Pull(reading).bytes, IsEmpty());
  Pass(4s);
  EXPECT_GT(wakes_, 0);
  EXPECT_EQ(Pull(reading).status, wire::BUSY);

  TakeSent();
  const auto waiting = Begin(5);
  Pass(timing_.resend);
  EXPECT_THAT(TakeSent().evictions(), IsEmpty());

  Pass(30s);
  EXPECT_EQ(Stats().ssd_bytes(), 0);
  EXPECT_NE(TakeSent().heartbeat().incarnation(), incarnation_);
  EXPECT_EQ(Pull(OpenReplica(109)).status, wire::NO_REPLICA);
  // The first writer has been refused. Until another comes, there is no cause to evict.
  Pass(timing_.claim_term);
  EXPECT_THAT(TakeSent().evictions(), IsEmpty());
  const auto also_waiting = Begin(6);
  Pass(timing_.resend);
  EXPECT_THAT(TakeSent().evictions(),
              testing::Contains(testing::Property(&wire::Eviction::demotion, wire::Eviction::UNABLE)));
  Crank();  // It wakes up after all.
  EXPECT_FALSE(ReportedSealed());
  EXPECT_TRUE(Holds(1));
}

// Memory is full, and the demotion of replica 1 is taking long.
class StallTest : public SsdTest {
 protected:
  StallTest() {
    FillNode();
    OrderCopyOf(1, wire::SSD);
  }

  void OrderRepair(uint64_t n) {
    wire::Message message;
    auto& order = *message.add_copy_orders();
    *order.mutable_scope() = ScopeOf(n);
    *order.mutable_object() = ObjectOf(n, kQuarter);
    order.set_replica(n);
    Deliver(n, message);
  }

  std::vector<wire::Eviction::Demotion> WishesWithin(Duration duration) {
    Pass(duration);
    const wire::Message sent = TakeSent();
    std::vector<wire::Eviction::Demotion> wishes;
    for (const wire::Eviction& each : sent.evictions()) wishes.push_back(each.demotion());
    return wishes;
  }
};

TEST_F(StallTest, NeitherARepairNorAPutThatWaitsForSpaceLosesAReplica) {
  Pass(2800ms);
  OrderRepair(6);
  EXPECT_THAT(WishesWithin(5s),
              testing::AllOf(testing::Not(IsEmpty()), testing::Each(wire::Eviction::WANTED)));
  ASSERT_TRUE(Stats().ssd_ailing());
  const auto waiting = Begin(5);
  EXPECT_THAT(WishesWithin(2 * timing_.claim_term), IsEmpty());
  EXPECT_EQ(waiting->state(), Store::Space::State::kEnded);
}

TEST_F(StallTest, TheHeadroomIsRestoredOnlyOnceTheDiskHasRecovered) {
  Pass(4s);
  ASSERT_TRUE(Stats().ssd_ailing());
  for (const uint64_t n : {2, 3, 4}) Rule(n, wire::Verdict::FREE);
  TakeSent();
  for (uint64_t n = 10; n < 21; ++n) Put(n, kSectorBytes);
  EXPECT_THAT(WishesWithin(200ms), testing::Not(testing::Contains(wire::Eviction::UNABLE)));
  Crank();
  EXPECT_THAT(WishesWithin(200ms),
              testing::AllOf(testing::Not(IsEmpty()), testing::Each(wire::Eviction::WANTED)));
}

TEST_F(SsdTest, WhatAFullDiskCannotEraseCountsAsUnwiped) {
  PutOnSsd(1);
  for (int second = 0; second < 30; ++second) {
    Crank();
    Pass(1s);
  }
  ASSERT_EQ(Stats().ssd_unwiped_bytes(), 0);
  disk_.error = absl::ResourceExhaustedError("full");
  RuleOn(101, wire::Verdict::FREE);
  Crank();
  EXPECT_EQ(Stats().ssd_unwiped_bytes(), kSlotBytes);
}

// `kvtarn drain` waits for a count of zero.
TEST_F(SsdTest, ErasuresThatADiskDiedOfHoldUpNoDrain) {
  PutOnSsd(1);
  disk_.error = absl::UnavailableError("broken");
  RuleOn(101, wire::Verdict::FREE);
  for (int attempt = 0; attempt < 20; ++attempt) {
    Crank();
    Pass(timing_.claim_term + timing_.resend);
  }
  ASSERT_TRUE(Stats().ssd_failed());
  EXPECT_EQ(Stats().replicas(), 0);
}

// Its leader answers as in a rebuild, and then not at all.
TEST_F(SsdTest, ADriveThatCanBeReadIsGivenUpOnlyOnceItIsEmpty) {
  PutOnSsd(1);
  PutOnSsd(2);
  disk_.error = absl::UnavailableError("broken");
  RuleOn(101, wire::Verdict::FREE);
  for (int attempt = 0; attempt < 20; ++attempt) {
    Crank();
    Pass(timing_.claim_term + timing_.resend);
  }
  ASSERT_TRUE(node_.drive(0).evacuating());
  disk_.error = absl::OkStatus();
  for (int second = 0; second < 120; ++second) {
    RuleOn(102, wire::Verdict::KEEP);
    Pass(1s);
  }
  Pass(120s);
  ASSERT_EQ(Stats().ssd_failed(), 0);
  EXPECT_EQ(Stats().ssd_denied_bytes(), kSlotBytes);
  EXPECT_TRUE(Serves(102));
  RuleOn(102, wire::Verdict::FREE);
  Pass(1s);
  EXPECT_EQ(Stats().ssd_failed(), 1);
}

TEST_F(SsdTest, WorkThatADiskHungOnHoldsUpNoDrain) {
  PutOnSsd(1);
  RuleOn(101, wire::Verdict::FREE);
  Put(2);
  OrderCopyOf(2, wire::SSD);
  Pass(31s);
  ASSERT_TRUE(Stats().ssd_failed());
  EXPECT_EQ(Stats().replicas(), 1);
  Rule(2, wire::Verdict::FREE);
  EXPECT_EQ(Stats().replicas(), 0);
  EXPECT_EQ(Stats().memory_used_bytes(), kQuarter);  // The disk may yet read it.

  Crank();
  EXPECT_EQ(Stats().replicas(), 0);
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
}

TEST_F(SsdTest, ASaturatedDiskTurnsAwayOnlyOptionalReadsThatItHasNotBegun) {
  PutOnSsd(1);
  PutOnSsd(2);
  Put(3);
  const auto status_of = [&](uint64_t replica, bool optional, uint32_t length = kQuarter) {
    wire::Read read = ReadOf(replica % 100, length);
    read.set_replica(replica);
    read.mutable_job()->set_optional(optional);
    return Pull(Open(read)).status;
  };
  disk_.pending.push_back([](Instant) {});
  std::vector<std::unique_ptr<Source>> queue;
  for (int i = 0; i < 9; ++i) Pull(queue.emplace_back(OpenReplica(101)));
  Pass(timing_.claim_term / 4);
  EXPECT_EQ(status_of(102, true), wire::OK);

  Pass(timing_.claim_term / 2);
  EXPECT_EQ(status_of(102, true), wire::BEHIND);
  EXPECT_EQ(status_of(102, false), wire::OK);
  EXPECT_EQ(status_of(3, true), wire::OK);
  EXPECT_EQ(Stats().ssd_reads_shed(), 1);
  queue.push_back(OpenReplica(102));
  EXPECT_EQ(status_of(102, true, kQuarter / 2), wire::OK);
  EXPECT_EQ(status_of(101, true, kQuarter / 2), wire::BEHIND);  // It has more than one reader already.

  queue.clear();
  EXPECT_EQ(status_of(102, true), wire::OK);
}

// The budget is deep in debt, and memory has room for one more object. Replica 2 is the coldest.
class SpentBudgetTest : public SsdTest {
 protected:
  SpentBudgetTest() : SsdTest(2 * kSlotBytes, {.drive_writes_per_day = 1}) {
    PutOnSsd(1);
    RuleOn(101, wire::Verdict::FREE);
    Crank();
    for (uint64_t n = 2; n <= 4; ++n) Put(n);
    TakeSent();
  }

  // With a Put after it, the repair cannot answer for more than its own bytes.
  void OrderRepair(uint64_t n, bool put_follows = true) {
    wire::Message message;
    auto& order = *message.add_copy_orders();
    *order.mutable_scope() = ScopeOf(n);
    *order.mutable_object() = ObjectOf(n, kQuarter);
    order.set_replica(n);
    node_.Receive(now_, Leader(n), message);
    if (put_follows) Begin(n + 50, 1);
    Poll();
  }
};

TEST_F(SpentBudgetTest, APutEvicts) {
  Put(5);
  EXPECT_EQ(TakeSent().evictions(0).demotion(), wire::Eviction::NONE);
}

TEST_F(SpentBudgetTest, RepairsBorrowHoweverMuchIsOwedAlready) {
  for (const uint64_t coldest : {2, 3, 4}) {
    OrderRepair(coldest + 3);
    const wire::Eviction proposal = TakeSent().evictions(0);
    ASSERT_EQ(proposal.replica(), coldest);
    EXPECT_EQ(proposal.demotion(), wire::Eviction::WANTED);
    OrderCopyOf(coldest, wire::SSD);
    Crank();
    RuleOn(coldest + 100, wire::Verdict::PUBLISHED);
    Rule(coldest, wire::Verdict::FREE);
    EXPECT_EQ(Stats().ssd_loan_bytes(), (coldest - 1) * kSlotBytes);
    RuleOn(coldest + 100, wire::Verdict::FREE);
    Crank();
    TakeSent();
  }
}

// On a starved machine a repair ends late, and the node proposes other replicas in place of those that its
// leaders are slow to answer.
TEST_F(SpentBudgetTest, ARepairAnswersForAllThatLeavesMemoryHoweverLate) {
  OrderRepair(5, /*put_follows=*/false);
  now_ += 3 * timing_.claim_term;
  const Checksum sum = Fill(mover_.started.at(0).transfer.reads.at(0).into, 5);
  mover_.started.at(0).done(now_, {{.status = wire::OK, .bytes = kQuarter, .sum = sum, .stored_sum = sum}});
  Rule(5, wire::Verdict::PUBLISHED);
  Pass(3 * timing_.resend);
  const wire::Message sent = TakeSent();
  EXPECT_THAT(sent.evictions(), testing::Contains(testing::Property(&wire::Eviction::replica, 3)));
  EXPECT_THAT(sent.evictions(),
              testing::Each(testing::Property(&wire::Eviction::demotion, wire::Eviction::WANTED)));
}

// Writers of small objects, and a disk that takes up to 200 ms over each.
class SaturationTest : public SsdTest {
 protected:
  static constexpr uint32_t kSize = kMemoryBytes / 16;

  // Plays the leaders and the disk, with this many Puts always under way.
  void Run(size_t writers, Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; Pass(10ms)) {
      while (puts_.size() < writers) puts_.emplace_back(Begin(++last_, kSize), now_);
      std::erase_if(puts_, [&](auto& put) { return Ended(put.first, now_ - put.second); });
      if (now_.time_since_epoch() % 200ms == 0ms) Crank();
      Answer(TakeSent());
    }
  }

  bool Ended(std::unique_ptr<Store::Space>& put, Duration waited) {
    longest_wait_ = std::max(longest_wait_, waited);
    if (put->state() != Store::Space::State::kOpen) return put->state() == Store::Space::State::kEnded;
    const uint64_t n = objects_.at(put.get());
    Finish(std::move(put));
    Rule(n, wire::Verdict::PUBLISHED);
    return true;
  }

  void Tell(const wire::Key& key, uint64_t replica, wire::Verdict::Outcome outcome) {
    wire::Message message = VerdictOn(key.high(), outcome);
    message.mutable_verdicts(0)->set_replica(replica);
    Deliver(key.high(), message);
  }

  void Answer(const wire::Message& sent) {
    for (const wire::CopyProgress& copy : sent.copy_progress()) {
      if (copy.state() == wire::CopyProgress::SEALED)
        Tell(copy.key(), copy.replica(), wire::Verdict::PUBLISHED);
    }
    for (const wire::Eviction& eviction : sent.evictions()) {
      if (eviction.demotion() != wire::Eviction::WANTED) {
        lost_ += !eviction.spare();
        Tell(eviction.key(), eviction.replica(), wire::Verdict::FREE);
        continue;
      }
      wire::Message message;
      auto& order = *message.add_copy_orders();
      *order.mutable_scope() = eviction.scope();
      *order.mutable_object() = ObjectOf(eviction.replica(), kSize);
      order.mutable_source()->set_replica(eviction.replica());
      order.set_replica(eviction.replica() + 1'000'000);
      order.set_tier(wire::SSD);
      order.set_purpose(wire::CopyOrder::CHANGE_TIER);
      Deliver(eviction.replica(), message);
    }
  }

  SaturationTest() : SsdTest(4 << 20) {}

  std::vector<std::pair<std::unique_ptr<Store::Space>, Instant>> puts_;
  uint64_t last_ = 0;
  uint64_t lost_ = 0;
  Duration longest_wait_{};
};

TEST_F(SaturationTest, ALoneWriterWaitsAndLosesNothingHoweverLongItGoesOn) {
  Run(4, 10s);
  EXPECT_GT(last_, 100);
  EXPECT_GT(longest_wait_, 100ms);
  EXPECT_EQ(lost_, 0);
}

TEST_F(SaturationTest, OnePublishIsNeitherRefusedNorSkippedHoweverManyPutsItOffers) {
  one_publish_ = true;
  Run(100, 10s);
  EXPECT_GT(longest_wait_, 2 * timing_.claim_term);
  EXPECT_EQ(lost_, 0);
}

TEST_F(SaturationTest, BurstsOfManyWritersWaitAndLoseNothing) {
  for (int burst = 0; burst < 10; ++burst) {
    Run(12, 300ms);
    Run(0, 3s);
  }
  EXPECT_GT(longest_wait_, 400ms);
  EXPECT_EQ(lost_, 0);
}

TEST_F(SaturationTest, AStandingQueueStopsWaitingForTheDiskUntilThatHasCaughtUp) {
  Run(8, 2s);
  EXPECT_TRUE(Stats().ssd_behind());
  const uint64_t written = Stats().ssd_bytes_written();
  longest_wait_ = {};
  Run(8, 3s);
  EXPECT_LT(longest_wait_, 50ms);
  EXPECT_GT(Stats().ssd_bytes_written(), written + 10 * kSize);
  EXPECT_GT(lost_, 100);
  EXPECT_EQ(Stats().ssd_demotions_skipped(), lost_);

  Run(0, 6s);
  EXPECT_FALSE(Stats().ssd_behind());
  lost_ = 0;
  Run(4, 3s);
  EXPECT_EQ(lost_, 0);
}

TEST_F(SsdTest, APausedProcessDoesNotBlameItsDisk) {
  Put(1);
  OrderCopyOf(1, wire::SSD);
  now_ += 1h;
  Pass(timing_.resend);
  EXPECT_GT(Stats().ssd_bytes(), 0);
}

TEST_F(SsdTest, AFullDiskIsReportedUntilItTakesAWrite) {
  Put(1);
  for (const bool full : {true, false}) {
    disk_.error = full ? absl::ResourceExhaustedError("full") : absl::OkStatus();
    OrderCopyOf(1, wire::SSD);
    Crank();
    disk_.error = absl::OkStatus();
    Crank();
    Pass(2 * timing_.claim_term);
    EXPECT_EQ(Stats().ssd_drives_full(), full);
  }
}

TEST_F(SsdTest, AnIdleDiskIsReportedFullOnlyWhileItIs) {
  Put(1);
  disk_.error = absl::ResourceExhaustedError("full");
  OrderCopyOf(1, wire::SSD);
  for (const bool full : {true, false}) {
    if (!full) disk_.error = absl::OkStatus();
    for (int term = 0; term < 15; ++term) {
      Crank();
      Pass(timing_.claim_term);
    }
    EXPECT_EQ(Stats().ssd_drives_full(), full);
  }
}

TEST_F(SsdTest, AFullDiskIsRestedButAFailingOneIsGivenUp) {
  Put(1);
  for (const bool full : {true, false}) {
    disk_.error = full ? absl::ResourceExhaustedError("full") : absl::UnavailableError("broken");
    for (int attempt = 0; attempt < 20; ++attempt) {
      OrderCopyOf(1, wire::SSD);
      Crank();
      Pass(timing_.claim_term + timing_.resend);
    }
    EXPECT_EQ(Stats().ssd_bytes() > 0, full);
  }
  EXPECT_TRUE(Holds(1));
}

}  // namespace
}  // namespace kvtarn::node
