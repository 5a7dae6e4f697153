#include "net/actor_loop.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <filesystem>
#include <latch>
#include <thread>

namespace kvtarn::net {
namespace {

// Sends one frame to `peer`, if it has one, and counts down when it gets one.
struct Greeter : Actor {
  void Receive(Instant, const Address&, const wire::Message&) override { greeted.count_down(); }
  void Disconnected(Instant, const Address&) override {}
  Instant Poll(Instant) override {
    if (!peer.empty()) outbox().To(std::exchange(peer, {})).mutable_map_request();
    return kNever;
  }

  Address peer;
  std::latch greeted{1};
};

int SocketsThatRetransmitPromptly() {
  int count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int on = 0;
    socklen_t length = sizeof on;
    getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &on, &length);
    count += on;
  }
  return count;
}

TEST(ActorLoop, RetransmitsPromptlyOnlyIfItExpectsLosses) {
  for (const bool expects_losses : {false, true}) {
    Fd listener = *Listen("127.0.0.1:0");
    Greeter server, caller;
    caller.peer = "127.0.0.1:" + std::to_string(LocalPort(listener));
    ActorLoop serving({}), calling({});
    serving.Serve(std::move(listener), 1);
    if (expects_losses) calling.TuneDialled(RetransmitPromptly);
    const std::jthread threads[] = {std::jthread([&] { serving.Run(server); }),
                                    std::jthread([&] { calling.Run(caller); })};
    server.greeted.wait();
    EXPECT_EQ(SocketsThatRetransmitPromptly(), expects_losses ? 1 : 0);
    serving.Stop();
    calling.Stop();
  }
}

}  // namespace
}  // namespace kvtarn::net
