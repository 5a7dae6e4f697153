// The memory that near copies borrow and earn.
#include <gmock/gmock.h>

#include "node/near/shares.h"
#include "unit/node/node_fixture.h"

namespace kvtarn::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Pages = NearLoan::Pages;
using State = Store::Space::State;

constexpr uint64_t kPages = 32;
constexpr uint64_t kWholeMemory = kPages * kLoanBytes;

class NearLoanTest : public NodeTest {
 protected:
  NearLoanTest() : NodeTest({}, {}, kWholeMemory) {
    node_.table().OnExposedSpaceFreed([this](std::span<std::byte> bytes) { discarded_ += bytes.size(); });
    loan().OnChange([this] { ++changes_; });
  }

  NearLoan& loan() { return node_.near_loan(); }

  // As the regions' host does, while the leaders grant every proposal.
  void Settle(Pages wanted) {
    for (int round = 0; round < 100; ++round) {
      const uint64_t due = loan().Ask(wanted).all;
      if (held_ > due) loan().Return(std::exchange(held_, due) - due);
      while (loan().Borrow()) ++held_;
      Poll();
      for (const uint64_t n : TakeProposals()) {
        Rule(n, wire::Verdict::FREE);
        ++evicted_;
      }
    }
  }

  void PutPages(uint64_t count) {
    for (uint64_t i = 0; i < count; ++i) Put(++last_, kLoanBytes);
  }

  uint64_t held_ = 0;
  uint64_t last_ = 0;
  uint64_t evicted_ = 0;
  uint64_t discarded_ = 0;
  int changes_ = 0;
};

TEST_F(NearLoanTest, FreeMemoryIsLentAndStillCountsAsRoom) {
  PutPages(8);
  Settle({kPages, 0});
  EXPECT_EQ(held_, 21);
  EXPECT_EQ(discarded_, held_ * kLoanBytes);
  EXPECT_EQ(Stats().near_limit_bytes(), held_ * kLoanBytes);
  EXPECT_EQ(Stats().memory_used_bytes(), 8 * kLoanBytes);
  EXPECT_EQ(Stats().eviction_age_us(), 0);
}

TEST_F(NearLoanTest, WhatWasNotEarnedGoesBackBeforeAnythingIsEvicted) {
  PutPages(8);
  Settle({kPages, 0});
  const int changes = changes_;
  auto write = Begin(100, 16 * kLoanBytes);
  EXPECT_EQ(write->state(), State::kWaiting);
  EXPECT_GT(changes_, changes);
  Pass(500ms);
  EXPECT_THAT(TakeProposals(), IsEmpty());
  Settle({kPages, 0});
  EXPECT_EQ(write->state(), State::kOpen);
  EXPECT_EQ(evicted_, 0);
}

TEST_F(NearLoanTest, ReadersAloneEvictNothingFromAFullNode) {
  PutPages(kPages - 1);
  Pass(1s);
  Settle({kPages, 10});
  EXPECT_EQ(held_ + evicted_, 0);
  EXPECT_EQ(Stats().near_earned_bytes(), 0);
}

TEST_F(NearLoanTest, InAFullNodeWhatWasEarnedComesNoFasterThanPuts) {
  PutPages(kPages - 1);
  Pass(1s);
  Settle({kPages, 0});
  EXPECT_EQ(held_ + evicted_, 0);
  for (uint64_t puts = 1; puts <= 10; ++puts) {
    PutPages(1);
    Settle({kPages, 10});
    EXPECT_EQ(held_, puts);
    EXPECT_EQ(evicted_, puts + held_);
  }
  EXPECT_EQ(Stats().near_earned_bytes(), 10 * kLoanBytes);
  EXPECT_EQ(Stats().memory_used_bytes(), (kPages - 1) * kLoanBytes);
}

TEST_F(NearLoanTest, ARunningNodeLearnsWhetherThePoolHasAQuota) {
  uint64_t version = 0;
  for (const bool has_quotas : {true, false}) {
    wire::Message message = MapOf(1);
    message.mutable_map()->set_version(++version);
    message.mutable_map()->set_has_quotas(has_quotas);
    Deliver(0, message);
    Deliver(0, MapOf(1));  // An older one.
    EXPECT_EQ(node_.pool_has_quotas(), has_quotas);
  }
}

TEST_F(NearLoanTest, ReplicasKeepAnEighthAndALargeObjectStillFits) {
  Put(1);
  Settle({kPages, kPages});
  EXPECT_EQ(Stats().near_earned_bytes(), kWholeMemory / 8 * 7);
  auto write = Begin(100, kWholeMemory / 4 * 3);
  ASSERT_NE(write, nullptr);
  Settle({kPages, kPages});
  EXPECT_EQ(write->state(), State::kOpen);
}

TEST_F(NearLoanTest, ANodeThatHasLostItsLastReplicaReadsAsEmpty) {
  Put(1, 1000);  // So the loans begin within a page.
  Settle({8, 8});
  EXPECT_GT(discarded_, 8 * kLoanBytes);
  Rule(1, wire::Verdict::FREE);
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
  EXPECT_EQ(Stats().near_limit_bytes(), 8 * kLoanBytes);
}

TEST_F(NearLoanTest, AKeyThatIsPutAgainSoonAfterItLeftIsEvidence) {
  Settle({});
  PutPages(3);
  Rule(1, wire::Verdict::FREE);
  EXPECT_EQ(loan().TakeEvidence().returned_bytes, 0);
  Put(1, kLoanBytes);
  PutPages(1);
  const NearLoan::Evidence evidence = loan().TakeEvidence();
  EXPECT_EQ(evidence.arrived_bytes, 2 * kLoanBytes);
  EXPECT_EQ(evidence.returned_bytes, kLoanBytes);
}

class EarningsTest : public testing::Test {
 protected:
  static Key KeyOf(uint64_t n) { return {NamespaceId{}, n, n}; }

  void Earn(uint64_t pages) {
    for (uint64_t n = 0; n < 4 * pages; ++n) {
      earnings_.Left(KeyOf(n), kLoanBytes);
      earnings_.Missed(now_, KeyOf(n), kLoanBytes, kWholeMemory);
    }
  }
  uint64_t pages() const { return earnings_.Bytes(now_) / kLoanBytes; }

  Instant now_ = Instant() + 1h;
  Earnings earnings_{kWholeMemory, 1};
};

TEST_F(EarningsTest, OnlyAMissThatALittleMoreMemoryWouldHaveSparedEarnsAny) {
  for (uint64_t n = 0; n < kPages; ++n) {
    earnings_.Hit(now_, kLoanBytes);
    earnings_.Missed(now_, KeyOf(n), kLoanBytes, kWholeMemory);
    earnings_.Left(KeyOf(n), kLoanBytes);
  }
  for (uint64_t n = 0; n < kPages / 4 * 3; ++n) earnings_.Missed(now_, KeyOf(n), kLoanBytes, kWholeMemory);
  EXPECT_EQ(pages(), 0);
  for (uint64_t n = kPages / 4 * 3; n < kPages; ++n)
    earnings_.Missed(now_, KeyOf(n), kLoanBytes, kWholeMemory);
  EXPECT_EQ(pages(), kPages / 16);
}

TEST_F(EarningsTest, MissesOfOneSmallPromptEarnNoMoreThanItCanUse) {
  earnings_.Left(KeyOf(1), kLoanBytes);
  for (int i = 0; i < 100; ++i) earnings_.Missed(now_, KeyOf(1), kLoanBytes, 3 * kLoanBytes);
  EXPECT_EQ(pages(), 3);
}

TEST_F(EarningsTest, WithLargeDrivesEachStepIsLarger) {
  earnings_.SetDepth(20);
  earnings_.Left(KeyOf(1), kLoanBytes);
  earnings_.Missed(now_, KeyOf(1), kLoanBytes, kWholeMemory);
  EXPECT_EQ(pages(), 9);
}

TEST_F(EarningsTest, AMissInThePoolCostsEightTimesAsMuch) {
  Earn(8);
  earnings_.Charge({.returned_bytes = kLoanBytes});
  EXPECT_EQ(pages(), 6);
}

TEST_F(EarningsTest, PutsTakeThePlaceOfCopiesThatNobodyReads) {
  Earn(8);
  for (int i = 0; i < 100; ++i) {
    earnings_.Charge({.arrived_bytes = kLoanBytes});
    earnings_.Hit(now_, kLoanBytes);
  }
  EXPECT_EQ(pages(), 8);
  earnings_.Charge({.arrived_bytes = 7 * kLoanBytes});
  EXPECT_EQ(pages(), 3);
  earnings_.Charge({.ssd_read_bytes = 4 * kLoanBytes});
  EXPECT_EQ(pages(), 1);
  now_ += Earnings::kMemory;
  EXPECT_EQ(pages(), 0);
}

TEST(NearSharesTest, TokensGetEqualSharesOfWhatTheyHaveEarnedAndThenOfTheRest) {
  const std::vector<Pages> wanted = {{100, 100}, {100, 30}, {5, 0}, {100, 0}};
  EXPECT_THAT(Divide({40, 40}, wanted), ElementsAre(20, 20, 0, 0));
  EXPECT_THAT(Divide({100, 80}, wanted), ElementsAre(55, 35, 5, 5));
  EXPECT_THAT(Divide({1000, 130}, wanted), ElementsAre(100, 100, 5, 100));
}

TEST(NearSharesTest, OnlyLargeDrivesLetThemEarnMostOfTheMemory) {
  EXPECT_EQ(MostToEarnInAll(/*depth=*/1, kWholeMemory), kWholeMemory / 16);
  EXPECT_GT(MostToEarnInAll(/*depth=*/5, kWholeMemory), kWholeMemory);
}

TEST(NearSharesTest, ANarrowTokenDisplacesNothingThatItCouldNotOtherwise) {
  using enum Scope::Level;
  EXPECT_EQ(MostToEarn(kPool, true, kWholeMemory), kWholeMemory);
  EXPECT_EQ(MostToEarn(kWrite, false, kWholeMemory), kWholeMemory);
  EXPECT_EQ(MostToEarn(kRead, false, kWholeMemory), kWholeMemory / 32);
  EXPECT_EQ(MostToEarn(kWrite, true, kWholeMemory) + MostToEarn(kRead, true, kWholeMemory), 0);
}

}  // namespace
}  // namespace kvtarn::node
