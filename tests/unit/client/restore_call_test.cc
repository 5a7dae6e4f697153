#include <gtest/gtest.h>

#include <map>

#include "client/client_actor.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

constexpr uint64_t kMiB = 1 << 20;

// A client in virtual time, with a leader that answers at once and nodes that send zeros at a set pace.
class RestoreCallTest : public testing::Test, private Mover {
 protected:
  struct Running {
    Transfer transfer;
    Done done;
    uint64_t moved = 0;
    bool cancelled = false;
  };
  struct Outcome {
    std::optional<ReadResult> result;
    Duration took{};
    std::vector<std::byte> buffer;
  };

  RestoreCallTest() {
    wire::Message map;
    map.mutable_map()->add_shards()->set_leader("meta");
    map.mutable_map()->mutable_shards(0)->set_epoch(1);
    client_.Receive(now_, "meta", map);
  }

  // Of one chunk, whose key is its size.
  const Outcome& Restore(uint64_t bytes, Duration timeout = 5s) {
    Outcome& outcome = outcomes_.emplace_back();
    outcome.buffer.resize(bytes);
    const auto buffer_for = [&outcome](size_t) { return Pieces{outcome.buffer}; };
    client_.Restore({CallId{outcomes_.size()}, now_, now_ + timeout},
                    {.keys = {HashedKey{.key = {.high = bytes}}}, .buffers = {buffer_for}, .optional = true},
                    [this, &outcome, began = now_](ReadResult result) {
                      outcome.result = std::move(result);
                      outcome.took = now_ - began;
                    });
    return outcome;
  }

  void Pass(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      client_.Poll(now_);
      AnswerLookups();
      MoveBytes();
    }
  }

  // Bytes a millisecond, which a node's transfers share. The nodes are listed in the order of their names.
  std::map<std::string, uint64_t> pace_;
  std::string relay_;  // A node that is listed as a relay, until the client says that it has failed.
  bool holders_absent_ = false;
  std::set<std::string> stopped_;  // Nodes that are listed, but refuse connections.
  std::map<TransferId, Running> running_;
  int cancelled_ = 0;
  Counters counters_;

 private:
  TransferId Start(Transfer transfer, Done done) override {
    running_[TransferId{++started_}] = {std::move(transfer), std::move(done)};
    return TransferId{started_};
  }
  void Cancel(TransferId id) override { cancelled_ += running_.at(id).cancelled = true; }
  uint64_t BytesMoved(TransferId id) const override { return running_.at(id).moved; }

  static Checksum SumOfZeros(uint64_t offset, uint64_t bytes) {
    static const std::vector<std::byte> zeros(kMaxObjectBytes);
    return PayloadSum({std::span(zeros).first(bytes)}, offset);
  }

  void AnswerLookups() {
    wire::Message answers;
    for (const wire::Lookup& lookup : client_.outbox().To("meta").lookups()) {
      if (lookup.failed_relay() != 0) pace_.erase(relay_);
      wire::LookupAnswer& answer = *answers.add_lookup_answers();
      answer.set_tag(lookup.tag());
      answer.set_outcome(holders_absent_ ? wire::LookupAnswer::UNAVAILABLE : wire::LookupAnswer::HIT);
      const Key key = FromWire(lookup.key());
      const auto [sum, added] = sums_.try_emplace(key.high);
      if (added) sum->second = SumOfZeros(0, key.high);
      ToWire(Object{.key = key, .size_bytes = static_cast<uint32_t>(key.high), .checksum = sum->second},
             answer.mutable_object());
      for (const auto& [node, pace] : pace_) {
        wire::Location& location = *answer.add_locations();
        location.set_node(node);
        location.set_replica(node.front());
        location.set_relay(node == relay_);
      }
    }
    client_.outbox() = {};
    client_.Receive(now_, "meta", answers);
  }

  void MoveBytes() {
    std::map<std::string, uint64_t> left = pace_;
    for (auto it = running_.begin(); it != running_.end();) {
      Running& running = it->second;
      if (running.transfer.reads.empty()) {  // A probe of a node that has failed, which is left unanswered.
        ++it;
        continue;
      }
      const wire::Read& read = running.transfer.reads.at(0).request;
      uint64_t& budget = left[running.transfer.node];
      running.cancelled |= stopped_.contains(running.transfer.node);
      const uint64_t bytes =
          running.cancelled ? 0 : std::min<uint64_t>(budget, read.length() - running.moved);
      budget -= bytes;
      const bool whole = (running.moved += bytes) == read.length();
      if (!whole && !running.cancelled) {
        ++it;
        continue;
      }
      const uint64_t landed = whole ? running.moved : running.moved / kBlockBytes * kBlockBytes;
      const PartResult result{.status = whole ? wire::OK : wire::BROKEN,
                              .bytes = landed,
                              .sum = SumOfZeros(read.offset(), landed)};
      const Done done = std::move(running.done);
      it = running_.erase(it);
      done(now_, {result});
    }
  }

  Instant now_ = Instant() + 1h;
  uint64_t started_ = 0;
  std::map<uint64_t, Checksum> sums_;
  std::list<Outcome> outcomes_;
  Random random_{1};
  LinkQueues links_{LinkQueue(nullptr, 1000 * kMiB), LinkQueue(), LinkQueue()};
  ClientActor client_{{.seeds = {"meta"}}, random_, *this, links_, counters_};
};

bool IsWhole(const std::optional<ReadResult>& result) { return result && result->count == 1; }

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

TEST_F(RestoreCallTest, StaysWithARelayThatIsSlowButInTime) {
  pace_ = {{"a", 4000}, {"b", kMiB}};
  relay_ = "a";
  const Outcome& outcome = Restore(6 * kMiB);
  Pass(2s);
  EXPECT_TRUE(IsWhole(outcome.result));
  EXPECT_EQ(cancelled_, 0);
}

TEST_F(RestoreCallTest, ShedsAtOnceOnlyWhatCouldNotBeginInTime) {
  pace_ = {{"a", kMiB}};
  // Each takes half of the turns, so the third waits with all its bytes.
  std::vector<const Outcome*> ahead = {&Restore(100 * kMiB), &Restore(100 * kMiB), &Restore(100 * kMiB)};
  Pass(30ms);
  const Outcome& hurried = Restore(101 * kMiB, 150ms);
  const Outcome& patient = Restore(101 * kMiB, 1s);
  Pass(1s);
  ASSERT_TRUE(hurried.result);
  EXPECT_EQ(hurried.result->stopped_by, StopReason::kOverloaded);
  EXPECT_LE(hurried.took, 5ms);
  EXPECT_TRUE(IsWhole(patient.result));
  for (const Outcome* outcome : ahead) EXPECT_TRUE(IsWhole(outcome->result));
}

TEST_F(RestoreCallTest, ATinyRestoreWaitsForNoTurn) {
  pace_ = {{"a", 0}};
  for (int i = 0; i < 3; ++i) Restore(100 * kMiB);
  Pass(3ms);
  const size_t before = running_.size();
  Restore(kUnscheduledBytes);
  Pass(3ms);
  ASSERT_EQ(running_.size(), before) << "every turn is taken";
  Restore(kUnscheduledBytes - 1);
  Pass(3ms);
  EXPECT_EQ(running_.size(), before + 1);
}

TEST_F(RestoreCallTest, GivesUpEarlyOnAChunkThatTheLinkCannotCarryInTime) {
  pace_ = {{"a", kMiB}};
  const Outcome& hopeless = Restore(100 * kMiB, 50ms);
  Pass(1s);
  ASSERT_TRUE(hopeless.result);
  EXPECT_EQ(hopeless.result->stopped_by, StopReason::kOverloaded);
  EXPECT_LE(hopeless.took, 25ms);

  const Outcome& just_in_time = Restore(100 * kMiB, 120ms);
  Pass(1s);
  EXPECT_TRUE(IsWhole(just_in_time.result));
}

TEST_F(RestoreCallTest, ARateThatWasMeasuredFromACrawlingNodeShedsNothingThatIsKeepingPace) {
  pace_ = {{"a", kMiB / 1000}};
  for (int i = 0; i < 24; ++i) Restore(kMiB / 4, 60s);
  Pass(8s);

  pace_ = {{"b", 4 * kMiB}};
  const Outcome& outcome = Restore(100 * kMiB);
  Pass(1s);
  EXPECT_TRUE(IsWhole(outcome.result));
}

TEST_F(RestoreCallTest, AShortRestorePassesLongOnesThatAreOverdue) {
  pace_ = {{"a", kMiB}};
  for (int i = 0; i < 3; ++i) Restore(100 * kMiB);
  Pass(150ms);
  const Outcome& outcome = Restore(kMiB);
  Pass(1s);
  ASSERT_TRUE(IsWhole(outcome.result));
  EXPECT_LE(outcome.took, 30ms);
}

}  // namespace
}  // namespace kvtarn::client
