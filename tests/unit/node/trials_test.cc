#include "node/trials/trials.h"

#include <gtest/gtest.h>

#include <map>

#include "node/trials/sample.h"

namespace kvtarn::node {
namespace {

class TrialsTest : public testing::Test {
 protected:
  // Returns the requests that were sent meanwhile. `each_step` is called every 10 ms.
  std::vector<wire::TrialRequest> Pass(
      Duration duration, const std::function<void()>& each_step = [] {}) {
    std::vector<wire::TrialRequest> requests;
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      each_step();
      Outbox outbox;
      trials_.Poll(
          now_, [&] { return servers_; }, outbox);
      for (const auto& [server, batch] : outbox.batches()) {
        requests.push_back(batch->trial_request());
        if (examined_) trials_.Finish(requests.back().id(), SampleSum());
      }
    }
    return requests;
  }

  Instant now_ = Instant{} + 100s;
  std::vector<Address> servers_ = {"meta"};
  bool examined_ = true;
  Trials trials_{Incarnation{1000}};
};

TEST_F(TrialsTest, TheirRateDoesNotGrowWithTheQuestions) {
  EXPECT_EQ(Pass(65s).size(), 6);
  EXPECT_EQ(Pass(10s, [&] { trials_.Hasten(); }).size(), 10s / Trials::kLeastGap);
  EXPECT_FALSE(trials_.stuck());
}

TEST_F(TrialsTest, OnlyIntactSamplesOfThreeOfItsOwnTrialsFreeAStuckNode) {
  examined_ = false;
  const uint64_t id = Pass(Trials::kRoutineGap + 5s).back().id();
  ASSERT_TRUE(trials_.stuck());
  EXPECT_EQ(trials_.Finish(id, Checksum{}), wire::DAMAGED);
  EXPECT_EQ(trials_.Finish(id + 1, SampleSum()), wire::BUSY);
  EXPECT_EQ(trials_.Finish(1, SampleSum()), wire::BUSY);
  EXPECT_TRUE(trials_.stuck());
  EXPECT_EQ(trials_.Finish(id, SampleSum()), wire::OK);
  trials_.Finish(id - 1, SampleSum());
  EXPECT_TRUE(trials_.stuck());
  trials_.Finish(id - 2, SampleSum());
  EXPECT_FALSE(trials_.stuck());
}

TEST_F(TrialsTest, CallersThatGiveUpCostOneASecondAndSoonShowAStuckNode) {
  const auto doubt = [&] { trials_.Doubt(); };
  EXPECT_EQ(Pass(11s, doubt).size(), 10);
  examined_ = false;
  Pass(2s, doubt);
  EXPECT_FALSE(trials_.stuck());
  Pass(250ms, doubt);
  EXPECT_TRUE(trials_.stuck());
}

TEST_F(TrialsTest, WhereSmallPacketsCrawlTooItTakesLongerToBeStuck) {
  examined_ = false;
  const auto requests = Pass(Trials::kRoutineGap + 1s);
  trials_.Reached(now_, requests.at(0).id());
  EXPECT_EQ(trials_.lag(), 0s) << "one examiner may be at fault";
  trials_.Reached(now_, requests.at(1).id());
  trials_.Reached(now_, requests.back().id() + 1);
  EXPECT_EQ(trials_.lag(), 1s - Trials::kRetryGap);
  Pass(15s);
  EXPECT_FALSE(trials_.stuck());
  Pass(2s);
  EXPECT_TRUE(trials_.stuck());
}

TEST_F(TrialsTest, ALatePassDoesNotSpeakForLaterTrials) {
  examined_ = false;
  const auto requests = Pass(Trials::kRoutineGap + 1s);
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests.back().seat(), requests.front().seat() + 2);
  trials_.Finish(requests.front().id(), SampleSum());
  EXPECT_EQ(trials_.last_passed(), 1);
}

TEST_F(TrialsTest, ThoseThatEachPassASecondLateDoNotKeepComing) {
  examined_ = false;
  std::map<Instant, uint64_t> passes;
  for (const Instant end = now_ + 1min; now_ < end;) {
    for (const wire::TrialRequest& request : Pass(10ms)) passes[now_ + 1s] = request.id();
    if (const auto pass = passes.extract(now_)) trials_.Finish(pass.mapped(), SampleSum());
  }
  EXPECT_LE(trials_.begun(), 4 * (1min / Trials::kRoutineGap));
  EXPECT_GE(trials_.last_passed(), 5);
  EXPECT_FALSE(trials_.stuck());
}

TEST_F(TrialsTest, TheyLeaveMostOfACrawlingLinkToOthers) {
  constexpr Duration kEach = 1600ms;  // One after another.
  examined_ = false;
  std::map<Instant, uint64_t> passes;
  Instant free_at = now_;
  const auto run = [&](Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      for (const wire::TrialRequest& request : Pass(10ms))
        passes[free_at = std::max(free_at, now_) + kEach] = request.id();
      if (const auto pass = passes.extract(now_)) {
        trials_.SampleArrives(now_);
        trials_.Finish(pass.mapped(), SampleSum());
      }
    }
    return trials_.begun();
  };
  const uint64_t at_first = run(2min);
  EXPECT_LE(run(10min) - at_first, 10min / Trials::kRoutineGap);
  EXPECT_FALSE(trials_.stuck());
}

TEST_F(TrialsTest, OneThatIsAskedForDoesNotWaitOutTheGapAfterALatePass) {
  examined_ = false;
  const auto requests = Pass(Trials::kRoutineGap + 1s);
  trials_.Finish(requests.front().id(), SampleSum());
  ASSERT_GT(trials_.due(), now_ + Trials::kRetryGap);
  trials_.Hasten();
  EXPECT_LE(trials_.due(), now_ + Trials::kRetryGap);
}

TEST_F(TrialsTest, AFewSeatsThatPassNeitherSatisfyTheGateNorKeepANodeFromBeingStuck) {
  examined_ = false;
  for (const Instant end = now_ + 30s; now_ < end;) {
    for (const wire::TrialRequest& request : Pass(10ms)) {
      if (request.seat() % 3 == 0) trials_.Finish(request.id(), SampleSum());
    }
  }
  EXPECT_EQ(trials_.last_passed(), 0);
  EXPECT_TRUE(trials_.stuck());
}

TEST_F(TrialsTest, NoneFailsWhileNoMetadataServerCanArrangeIt) {
  examined_ = false;
  servers_.clear();
  EXPECT_TRUE(Pass(1min, [&] { trials_.Hasten(); }).empty());
  EXPECT_FALSE(trials_.stuck());
}

}  // namespace
}  // namespace kvtarn::node
