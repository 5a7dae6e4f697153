#include "net/window.h"

#include <gtest/gtest.h>

#include <thread>

namespace kvtarn::net {
namespace {

struct Idle : Actor {
  void Receive(Instant, const Address&, const wire::Message&) override {}
  void Disconnected(Instant, const Address&) override {}
  Instant Poll(Instant) override { return kNever; }
};

// /healthz rests on this: only a stuck loop may get a server restarted.
TEST(Window, TellsAStuckLoopFromOneThatIsStartingOrStopping) {
  Window<int> window;
  ActorLoop loop({});
  Idle actor;
  EXPECT_TRUE(absl::IsUnavailable(window.TakeStatus().status()));
  {
    const auto open = window.Open(loop, {.status = [](Instant) { return 7; }});
    EXPECT_TRUE(absl::IsDeadlineExceeded(window.TakeStatus().status()));

    const std::jthread running([&] { loop.Run(actor); });
    EXPECT_EQ(window.TakeStatus().value_or(0), 7);
    loop.Stop();
  }
  EXPECT_TRUE(absl::IsUnavailable(window.TakeStatus().status()));
}

}  // namespace
}  // namespace kvtarn::net
