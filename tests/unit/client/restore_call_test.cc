#include <gtest/gtest.h>

#include <map>

#include "client/client_actor.h"
#include "wire/joint_lookups.h"

namespace kvtarn::client {
namespace {

constexpr uint64_t kMiB = 1 << 20;

// A client in virtual time, with a leader that answers at once and nodes that send zeros at a set pace.
class RestoreCallTest : public testing::Test, private Mover {
 protected:
  struct Running {
    Transfer transfer;
    Done done;
    TransferProgress progress;
    bool cancelled = false;
  };
  struct Outcome {
    std::optional<ReadResult> result;
    Duration took{};
    std::vector<std::byte> buffer;
    std::vector<size_t> ready;
  };

  RestoreCallTest() {
    wire::Message map;
    map.mutable_map()->add_shards()->set_leader("meta");
    map.mutable_map()->mutable_shards(0)->set_epoch(1);
    client_.Receive(now_, "meta", map);
  }

  // Each chunk's key gives its size.
  const Outcome& Restore(uint64_t bytes, Duration timeout = 5s, uint64_t chunks = 1) {
    Outcome& outcome = outcomes_.emplace_back();
    outcome.buffer.resize(bytes);
    RestoreRequest request{.optional = true,
                           .on_ready = [&outcome](size_t count) { outcome.ready.push_back(count); }};
    for (uint64_t chunk = 0; chunk < chunks; ++chunk) {
      request.keys.push_back({.key = {.high = bytes, .low = chunk}});
      request.buffers.emplace_back([&outcome](size_t) { return Pieces{outcome.buffer}; });
    }
    client_.Restore({CallId{outcomes_.size()}, now_, now_ + timeout}, std::move(request),
                    [this, &outcome, began = now_](ReadResult result) {
                      outcome.result = std::move(result);
                      outcome.took = now_ - began;
                    });
    return outcome;
  }

  // The sum of `measure` over the reads that the mover has.
  uint64_t Held(const std::function<uint64_t(const wire::Read&)>& measure) const {
    uint64_t sum = 0;
    for (const auto& [id, running] : running_) {
      for (const ReadPart& part : running.transfer.reads) sum += measure(part.request);
    }
    return sum;
  }

  void EndFirstTransfer(const PartResult& result) {
    running_.extract(running_.begin()).mapped().done(now_, {result});
  }

  void Pass(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      client_.Poll(now_);
      AnswerLookups();
      MoveBytes();
    }
  }

  // The node of the first transfer says for this long that it waits, and then that it is busy.
  void RefuseAfter(Duration wait) {
    for (const Instant end = now_ + wait; now_ < end; Pass(1ms)) {
      ASSERT_EQ(Held(&wire::Read::relay), 1u);
      running_.begin()->second.progress.waiting = true;
      running_.begin()->second.progress.heard_at = now_;
    }
    EndFirstTransfer({.status = wire::BUSY});
    Pass(10ms);
  }

  // A restore of two chunks, whose four ranges all stay in line until node "a" is given a pace.
  const Outcome& RestoreInLine(Duration wait) {
    pace_ = {{"a", 0}};
    const Outcome& outcome = Restore(8 * kBlockBytes, 5s, 2);
    Pass(3ms);
    EXPECT_EQ(running_.size(), 4);
    for (auto& [id, running] : running_) running.progress.awaited_since = kNever;
    Pass(wait);
    return outcome;
  }

  void TurnAwaySecondChunkAndServeTheRest() {
    running_.extract(std::next(running_.begin(), 2)).mapped().done(now_, {{.status = wire::BEHIND}});
    Pass(10ms);
    pace_["a"] = kMiB;
    Pass(10ms);
  }

  // Bytes a millisecond, which a node's transfers share. The nodes are listed in the order of their names.
  std::map<std::string, uint64_t> pace_;
  std::string relay_;  // A node that is listed as a relay, until the client says that it has failed.
  std::set<std::string> next_relays_;  // The first of these then takes its place.
  bool only_for_renewals_ = false;     // The relay is listed.
  bool holders_absent_ = false;
  std::map<std::string, PartResult> refusals_;  // How the transfers with these nodes end.
  InboundLink link_{.bytes_per_s = 1000 * kMiB, .horizon = 4ms};
  uint64_t started_ = 0;
  uint64_t lookups_ = 0;
  mutable uint64_t looks_ = 0;
  std::set<std::string> stopped_;  // Nodes that are listed, but refuse connections.
  std::map<TransferId, Running> running_;
  int cancelled_ = 0;
  Counters counters_;

 private:
  TransferId Start(Transfer transfer, Done done) override {
    running_[TransferId{++started_}] = {std::move(transfer), std::move(done), {.awaited_since = now_}};
    return TransferId{started_};
  }
  void Cancel(TransferId id) override { cancelled_ += running_.at(id).cancelled = true; }
  TransferProgress ProgressOf(TransferId id) const override {
    ++looks_;
    return running_.at(id).progress;
  }
  InboundLink inbound() const override { return link_; }

  static Checksum SumOfZeros(uint64_t offset, uint64_t bytes) {
    static const std::vector<std::byte> zeros(kMaxObjectBytes);
    return PayloadSum({std::span(zeros).first(bytes)}, offset);
  }

  void ReplaceRelay() {
    const uint64_t pace = pace_[relay_];
    pace_.erase(relay_);
    if (next_relays_.empty()) return;
    relay_ = next_relays_.extract(next_relays_.begin()).value();
    pace_[relay_] = pace;
  }

  void AnswerLookups() {
    wire::Message answers;
    for (const wire::Lookup& lookup : client_.outbox().To("meta").lookups()) {
      ForEachLookup(lookup, [&](uint64_t tag, const Key& key) {
        if (lookup.failed_relay() != 0) ReplaceRelay();
        wire::LookupAnswer& answer = *answers.add_lookup_answers();
        ++lookups_;
        answer.set_tag(tag);
        answer.set_outcome(holders_absent_ ? wire::LookupAnswer::UNAVAILABLE : wire::LookupAnswer::HIT);
        const auto [sum, added] = sums_.try_emplace(key.high);
        if (added) sum->second = SumOfZeros(0, key.high);
        ToWire(Object{.key = key, .size_bytes = static_cast<uint32_t>(key.high), .checksum = sum->second},
               answer.mutable_object());
        for (const auto& [node, pace] : pace_) {
          if (node == relay_ && only_for_renewals_ && !lookup.without_relays()) continue;
          wire::Location& location = *answer.add_locations();
          location.set_node(node);
          location.set_replica(node.front());
          location.set_relay(node == relay_);
        }
      });
    }
    client_.outbox() = {};
    client_.Receive(now_, "meta", answers);
  }

  // Returns the results if it has ended.
  std::optional<std::vector<PartResult>> Move(Running& running, uint64_t& budget) {
    const Transfer& transfer = running.transfer;
    if (refusals_.contains(transfer.node))
      return std::vector(transfer.reads.size(), refusals_[transfer.node]);
    uint64_t size = 0;
    for (const ReadPart& part : transfer.reads) size += part.request.length();
    running.cancelled |= stopped_.contains(transfer.node);
    const uint64_t bytes = running.cancelled ? 0 : std::min(budget, size - running.progress.moved_bytes);
    budget -= bytes;
    if (pace_.contains(transfer.node) && pace_[transfer.node] > 0) running.progress.heard_at = now_;
    uint64_t moved = running.progress.moved_bytes += bytes;
    if (moved < size && !running.cancelled) return std::nullopt;

    const wire::TransferStatus failure = stopped_.contains(transfer.node) ? wire::BROKEN : wire::CANCELLED;
    std::vector<PartResult> results;
    for (const ReadPart& part : transfer.reads) {
      const bool whole = moved >= part.request.length();
      const uint64_t landed = whole ? part.request.length() : moved / kBlockBytes * kBlockBytes;
      results.push_back({.status = whole ? wire::OK : failure,
                         .bytes = landed,
                         .sum = SumOfZeros(part.request.offset(), landed)});
      if (landed > 0) results.back().stride_sums = {results.back().sum};
      moved = whole ? moved - landed : 0;
    }
    return results;
  }

  void MoveBytes() {
    std::map<std::string, uint64_t> left = pace_;
    for (auto it = running_.begin(); it != running_.end();) {
      Running& running = it->second;
      if (running.transfer.reads.empty()) {  // A probe of a node that has failed, which is left unanswered.
        ++it;
        continue;
      }
      const std::optional<std::vector<PartResult>> results = Move(running, left[running.transfer.node]);
      if (!results) {
        ++it;
        continue;
      }
      const Done done = std::move(running.done);
      it = running_.erase(it);
      done(now_, *results);
    }
  }

  Instant now_ = Instant() + 1h;
  std::map<uint64_t, Checksum> sums_;
  std::list<Outcome> outcomes_;
  Random random_{1};
  ClientActor client_{{.seeds = {"meta"}}, random_, *this, counters_};
};

bool IsWhole(const std::optional<ReadResult>& result) {
  return result && result->stopped_by == StopReason::kNone;
}

TEST_F(RestoreCallTest, ReadsOnFromANodeThatIsCalledAbsentOnlyWhileSomeStreamAdvances) {
  pace_ = {{"a", 100}};
  Restore(2 * kMiB, 1min);
  Pass(50ms);
  ASSERT_EQ(running_.size(), 2u);
  holders_absent_ = true;
  Pass(1s);
  EXPECT_EQ(cancelled_, 0);
  pace_["a"] = 0;
  Pass(800ms);
  EXPECT_EQ(cancelled_, 2);
}

// The healthy node is left during its pause, for the one that hangs, and must be tried again.
TEST_F(RestoreCallTest, LooksUpALongPromptInSeveralTurnsAndNoFurtherThanItsFirstGap) {
  pace_ = {{"a", kMiB}};
  const Outcome& whole = Restore(100, 5s, 2000);
  Pass(2ms);
  EXPECT_GT(started_, 0U);
  EXPECT_LT(lookups_, 2000U);
  Pass(20ms);
  EXPECT_TRUE(IsWhole(whole.result));
  EXPECT_EQ(std::exchange(lookups_, 0), 2000U);

  holders_absent_ = true;
  const Outcome& none = Restore(100, 5s, 2000);
  Pass(20ms);
  EXPECT_EQ(none.result.value().stopped_by, StopReason::kUnavailable);
  EXPECT_LT(lookups_, 500U);
}

TEST_F(RestoreCallTest, ComesBackToANodeThatPausedBrieflyWhenTheOtherHangs) {
  pace_ = {{"a", 0}, {"b", 0}};
  const Outcome& outcome = Restore(8 * kMiB);
  Pass(60ms);
  ASSERT_GT(cancelled_, 0);
  pace_["a"] = kMiB;
  Pass(2s);
  ASSERT_TRUE(IsWhole(outcome.result));
  EXPECT_LE(outcome.took, 250ms);
}

TEST_F(RestoreCallTest, OutlastsTheRestartsOfAllItsHoldersOneAfterAnother) {
  pace_ = {{"a", kMiB / 64}, {"b", kMiB / 64}};
  const Outcome& outcome = Restore(128 * kMiB, 60s);
  for (const char* node : {"a", "b", "a", "b"}) {
    stopped_ = {node};
    Pass(1s);
  }
  ASSERT_FALSE(outcome.result);
  stopped_ = {};
  Pass(10s);
  EXPECT_TRUE(IsWhole(outcome.result));

  stopped_ = {"a", "b"};
  const Outcome& hopeless = Restore(kMiB, 60s);
  Pass(1s);
  EXPECT_EQ(hopeless.result.value().stopped_by, StopReason::kUnavailable);
}

TEST_F(RestoreCallTest, LeavesARelayWhosePaceWouldMissTheDeadline) {
  pace_ = {{"a", 1000}, {"b", kMiB}};
  relay_ = "a";
  const Outcome& outcome = Restore(6 * kMiB);
  Pass(1s);
  EXPECT_TRUE(IsWhole(outcome.result));
}

TEST_F(RestoreCallTest, AChunkThatFailsAtTheDeadlineStopsTheTransfersBehindIt) {
  pace_ = {{"a", 1000}};
  const Outcome& outcome = Restore(kMiB, 100ms, 2);
  Pass(100ms);
  ASSERT_EQ(running_.size(), 2);
  EndFirstTransfer({.status = wire::BEHIND, .by_own_link = true});
  Pass(3ms);
  EXPECT_EQ(outcome.result.value().stopped_by, StopReason::kOverloaded);
}

TEST_F(RestoreCallTest, StaysWithARelayThatIsSlowButInTime) {
  pace_ = {{"a", 4000}, {"b", kMiB}};
  relay_ = "a";
  const Outcome& outcome = Restore(6 * kMiB);
  Pass(2s);
  EXPECT_TRUE(IsWhole(outcome.result));
  EXPECT_EQ(cancelled_, 0);
}

TEST_F(RestoreCallTest, TriesAnotherNodeOnlyIfTheLineThatTurnedItAwayWasANodes) {
  pace_ = {{"a", kMiB}, {"b", kMiB}};
  refusals_["a"] = {.status = wire::BEHIND};
  const Outcome& moved = Restore(kMiB);
  Pass(10ms);
  EXPECT_TRUE(IsWhole(moved.result));

  refusals_["a"].by_own_link = true;
  const Outcome& shed = Restore(kMiB, 5s, 1000);
  Pass(5ms);
  EXPECT_EQ(shed.result.value().stopped_by, StopReason::kOverloaded);
  EXPECT_EQ(shed.result->count, 0u);
}

TEST_F(RestoreCallTest, OneThatHasLongWaitedIsTurnedAwayWhole) {
  const Outcome& outcome = RestoreInLine(1100ms);
  TurnAwaySecondChunkAndServeTheRest();
  EXPECT_EQ(outcome.result.value().stopped_by, StopReason::kOverloaded);
  EXPECT_EQ(outcome.result.value().count, 0u);
}

TEST_F(RestoreCallTest, OneThatIsTurnedAwayEarlyKeepsItsLeadingChunks) {
  const Outcome& outcome = RestoreInLine(900ms);
  TurnAwaySecondChunkAndServeTheRest();
  EXPECT_EQ(outcome.result.value().count, 1u);
}

TEST_F(RestoreCallTest, OneThatHasBegunKeepsItsLeadingChunks) {
  const Outcome& outcome = RestoreInLine(1100ms);
  running_.begin()->second.progress.moved_bytes = 1;
  TurnAwaySecondChunkAndServeTheRest();
  EXPECT_EQ(outcome.result.value().count, 1u);
}

TEST_F(RestoreCallTest, AsksForNoMoreOfAReplicaWhoseNodeHasTurnedItAway) {
  const Outcome& outcome = RestoreInLine(1ms);
  EndFirstTransfer({.status = wire::BEHIND});
  Pass(10ms);
  EXPECT_TRUE(running_.empty());
  EXPECT_EQ(outcome.result.value().stopped_by, StopReason::kOverloaded);
}

TEST_F(RestoreCallTest, KeepsAFastLongLinkSuppliedAndSaysHowMuchIsToCome) {
  constexpr uint64_t kWindow = 300 * kMiB;
  link_ = {.bytes_per_s = 50'000 * kMiB, .horizon = 6ms};
  pace_ = {{"a", 50 * kMiB}};
  Restore(32 * kMiB, 5s, 200);
  Pass(2ms);
  EXPECT_EQ(running_.begin()->second.transfer.job.lacking_bytes, 6400 * kMiB);
  EXPECT_EQ(running_.begin()->second.transfer.reads.front().request.length(), 4 * kMiB);
  for (int step = 0; step < 40; ++step, Pass(1ms)) {
    ASSERT_GT(Held(&wire::Read::length), kWindow * 3 / 2);
    ASSERT_LT(Held(&wire::Read::length), kWindow * 5);
  }
}

TEST_F(RestoreCallTest, SmallChunksShareTransfersAndBecomeReadyInOrder) {
  pace_ = {{"a", kMiB}};
  const Outcome& outcome = Restore(kMiB / 16, 5s, 2000);
  Pass(135ms);
  ASSERT_TRUE(IsWhole(outcome.result));
  EXPECT_LT(started_, 140u);
  EXPECT_LT(looks_, 5 * started_) << "transfers are watched by the clock, and not at each wake";
  EXPECT_GT(outcome.ready.size(), 100u);
  EXPECT_TRUE(std::ranges::is_sorted(outcome.ready));
}

TEST_F(RestoreCallTest, LeavesACrowdsSilentRelayLaterButBeforeItCountsAsDead) {
  pace_ = {{"a", 0}, {"b", kMiB}};
  relay_ = "a";
  const Outcome& outcome = Restore(6 * kMiB);
  Pass(450ms);
  EXPECT_EQ(cancelled_, 0);
  Pass(150ms);
  EXPECT_TRUE(IsWhole(outcome.result));
}

TEST_F(RestoreCallTest, GoesToTheHoldersOnceTwoRelaysInTurnHaveFoundNoMemory) {
  pace_ = {{"a", 0}, {"holder", kMiB}};
  relay_ = "a";
  next_relays_ = {"b", "c", "d"};
  const Outcome& outcome = Restore(kMiB);
  Pass(10ms);
  for (int relay = 0; relay < 2; ++relay) RefuseAfter(1s);
  EXPECT_TRUE(IsWhole(outcome.result));
}

TEST_F(RestoreCallTest, SparesTheHoldersWhileRelaysRefuseAtOnce) {
  pace_ = {{"a", 0}, {"holder", kMiB}};
  relay_ = "a";
  next_relays_ = {"b", "c", "d"};
  const Outcome& outcome = Restore(kMiB);
  Pass(10ms);
  for (int relay = 0; relay < 3; ++relay) RefuseAfter(1ms);
  EXPECT_FALSE(outcome.result);
  RefuseAfter(1ms);
  EXPECT_TRUE(IsWhole(outcome.result));
}

TEST_F(RestoreCallTest, JoinsACrowdThatGathersBehindItHoweverLongItsLease) {
  link_.bytes_per_s = 4'000'000;
  pace_ = {{"a", kMiB}, {"b", 4000}};
  relay_ = "a";
  only_for_renewals_ = true;
  const Outcome& outcome = Restore(16 * kMiB, 20s);
  Pass(500ms);
  EXPECT_TRUE(IsWhole(outcome.result));
}

TEST_F(RestoreCallTest, AsksARelayForOnlyAFewPiecesAtATime) {
  pace_ = {{"a", 0}, {"b", kMiB}};
  relay_ = "a";
  Restore(kMiB / 4, 5s, 100);
  Pass(100ms);
  EXPECT_EQ(Held(&wire::Read::relay), 32u);
}

TEST_F(RestoreCallTest, ReturnsTheLeadingChunksThatArrivedInTime) {
  pace_ = {{"a", kMiB}};
  const Outcome& outcome = Restore(10 * kMiB, 55ms, 10);
  Pass(60ms);
  EXPECT_EQ(outcome.result.value().count, 5u);
  EXPECT_TRUE(running_.empty());
}

TEST_F(RestoreCallTest, TakesAllThatItHasAskedOfANodeThatTrickles) {
  pace_ = {{"a", kMiB / 100}, {"b", 4 * kMiB}};
  const Outcome& outcome = Restore(4 * kMiB, 5s, 50);
  Pass(110ms);
  EXPECT_TRUE(IsWhole(outcome.result));
}

}  // namespace
}  // namespace kvtarn::client
