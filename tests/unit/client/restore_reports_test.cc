// When a client tells the metadata servers of its restores, and how many frames that takes.
#include <gtest/gtest.h>

#include "client/pending_requests.h"
#include "wire/histogram.h"

namespace kvtarn::client {
namespace {

class RestoreReportsTest : public testing::Test {
 protected:
  RestoreReportsTest() {
    wire::Message message;
    message.mutable_map()->add_shards()->set_leader("server");
    message.mutable_map()->mutable_shards(0)->set_epoch(1);
    requests_.Receive(now_, "server", message);
  }

  // It asks in one frame, and brings 100 bytes.
  void Restore() {
    Tag tag = requests_.Ask(
        now_, Key{}, [](uint64_t, wire::Message& batch) { batch.add_lookups(); }, [](Instant, Answer) {});
    Pass(10ms);
    requests_.Receive(now_, "server", {});
    requests_.Withdraw(tag);
    requests_.reports().NoteWait(now_, 10ms);
    requests_.reports().NoteBytes(now_, total_bytes_ += 100);
  }

  void Pass(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      wake_ = requests_.Poll(now_);
      for (const auto& [server, batch] : outbox_.Take()) {
        if (server.empty()) continue;
        ++frames_;
        reports_ += batch->has_restore_report();
        AddTo(told_, batch->restore_report().restores());
      }
    }
  }

  Instant now_ = Instant() + 1h;
  Random random_{1};
  Outbox outbox_;
  PendingRequests requests_{{"server"}, Timing{}, random_, outbox_};
  uint64_t total_bytes_ = 0;
  Instant wake_;
  int frames_ = 0;
  int reports_ = 0;
  wire::Restores told_;
};

TEST_F(RestoreReportsTest, ABusyClientReportsEachOnceAndAddsAFrameOnlyWhenItStops) {
  for (int i = 0; i < 1000; ++i) Restore();
  EXPECT_EQ(frames_, 1000);
  EXPECT_EQ(reports_, 10);
  Pass(1min);
  EXPECT_EQ(frames_, 1001);
  EXPECT_EQ(wake_, kNever);
  EXPECT_EQ(told_.bytes(), total_bytes_);
  EXPECT_EQ(CountOf(told_.waits()), 1000U);
  EXPECT_EQ(told_.waits().sum_us(), ToMicros(10s));
}

TEST_F(RestoreReportsTest, AReportDialsNoServer) {
  Restore();
  requests_.Disconnected(now_, "server");
  Pass(1min);
  EXPECT_EQ(frames_, 1);
  EXPECT_EQ(wake_, kNever);
}

TEST(Histogram, TheBoundIsTheFirstThatHoldsTheFraction) {
  wire::Histogram waits;
  for (int i = 0; i < 99; ++i) Observe(waits, 3ms);
  Observe(waits, 2s);
  EXPECT_EQ(BoundOf(waits, 0.99), 5ms);
  Observe(waits, 2s);
  EXPECT_EQ(BoundOf(waits, 0.99), 2500ms);
}

}  // namespace
}  // namespace kvtarn::client
