#include "client/questions.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

// One question, put to "old", which leads the only shard.
class QuestionsTest : public testing::Test {
 protected:
  QuestionsTest() {
    Lead("old", 1);
    tag_ = questions_.Ask(
        now_, Key{}, [](uint64_t, wire::Message&) {}, [this](Instant, Answer answer) { heard_ = answer; });
    Pass(10ms);
  }

  void Lead(const Address& server, uint64_t epoch) {
    wire::Message message;
    auto& shard = *message.mutable_map()->add_shards();
    shard.set_leader(server);
    shard.set_epoch(epoch);
    questions_.Receive(now_, server, message);
  }

  void Shed(const Address& server) {
    wire::Message message;
    wire::Deferral& deferral = *message.add_deferrals();
    deferral.set_tag(Raw(tag_));
    deferral.set_reason(wire::Deferral::OVERLOADED);
    questions_.Receive(now_, server, message);
  }

  void Pass(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) questions_.Poll(now_);
  }

  Instant now_ = Instant() + 1h;
  Random random_{1};
  Outbox outbox_;
  Questions questions_{{"old", "new"}, Timing{}, random_, outbox_};
  Tag tag_{};
  std::optional<Answer> heard_;
};

TEST_F(QuestionsTest, AFailoverGetsItsTimeHoweverLongTheQuestionHadWaited) {
  Pass(2s);
  questions_.Disconnected(now_, "old");
  Pass(1s);
  EXPECT_FALSE(heard_);
  questions_.Disconnected(now_, "old");
  Pass(500ms);
  EXPECT_EQ(heard_, Answer(NoAnswer::kUnreachable));
}

TEST_F(QuestionsTest, OnlyThePresentLeaderCanShedIt) {
  Lead("new", 2);
  Shed("old");
  EXPECT_FALSE(heard_);
  Shed("new");
  EXPECT_EQ(heard_, Answer(NoAnswer::kOverloaded));
}

}  // namespace
}  // namespace kvtarn::client
