#include "net/actor_loop.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <filesystem>
#include <latch>
#include <thread>

#include "net/clock.h"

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

constexpr int kBacklog = 200;

struct Flooder : Greeter {
  Instant Poll(Instant now) override {
    if (left == 0) return kNever;
    if (--left == 0) {
      sent.count_down();
      return kNever;
    }
    outbox().To(peer).CopyFrom(frame);
    return now;
  }

  wire::Message frame;
  int left = kBacklog + 1;
  std::latch sent{1};
};

// Takes a millisecond over each frame, and does not get past the first until all have been sent.
struct SlowServer : Greeter {
  void Receive(Instant, const Address&, const wire::Message&) override {
    flooder->sent.wait();
    for (const Instant end = Now() + 1ms; Now() < end;) {
    }
    worked = true;
    if (++frames == kBacklog) greeted.count_down();
  }
  void HasUnread(Duration period) override { most_unread = std::max(most_unread, period); }
  Instant Poll(Instant) override {
    turns += std::exchange(worked, false);
    return kNever;
  }

  void Serve(const wire::Message& frame) {
    Fd listener = *Listen("127.0.0.1:0");
    Flooder caller;
    caller.peer = "127.0.0.1:" + std::to_string(LocalPort(listener));
    caller.frame = frame;
    flooder = &caller;
    ActorLoop serving({}), calling({});
    serving.Serve(std::move(listener), 1);
    const std::jthread threads[] = {std::jthread([&] { serving.Run(*this); }),
                                    std::jthread([&] { calling.Run(caller); })};
    greeted.wait();
    serving.Stop();
    calling.Stop();
  }

  Flooder* flooder = nullptr;
  int frames = 0;
  int turns = 0;
  bool worked = false;
  Duration most_unread{};
};

TEST(ActorLoop, TakesSeveralDearFramesInATurnOnceItIsBehindAnotherServer) {
  wire::Message frame;
  frame.mutable_replication();
  SlowServer server;
  server.Serve(frame);
  EXPECT_LT(server.turns, kBacklog);
}

TEST(ActorLoop, SaysHowLongTheNodesFramesHaveWaited) {
  wire::Message frame;
  frame.set_node("a");
  frame.mutable_heartbeat();
  SlowServer server;
  server.Serve(frame);
  EXPECT_GE(server.most_unread, 2ms);
}

int UnreadBytesOfSockets() {
  int total = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int bytes = 0;
    std::error_code closed;
    if (entry.is_socket(closed)) ioctl(std::stoi(entry.path().filename()), FIONREAD, &bytes);
    total += bytes;
  }
  return total;
}

// One frame uses up its queue's part of a turn, so two requests that come together take two turns.
struct BusyServer : Greeter {
  void Receive(Instant, const Address&, const wire::Message& message) override {
    frames += message.has_replication() ? 'L' : 'r';
    backlog += 1h;
  }
  Duration Backlog() const override { return backlog; }
  Instant Poll(Instant) override {
    if (std::exchange(backlog, 0s) == 0s) return kNever;
    frames += '|';
    after_turn(++turns);
    return kNever;
  }

  std::function<void(int turn)> after_turn;
  std::string frames;  // A log's frame is L, and a request r. A bar ends each turn.
  Duration backlog{};
  int turns = 0;
};

TEST(ActorLoop, ABusyServerTakesAFrameInTheTurnAfterTheOneInWhichItCame) {
  Fd listener = *Listen("127.0.0.1:0");
  const Address address = "127.0.0.1:" + std::to_string(LocalPort(listener));
  BusyServer server;
  Greeter caller;
  caller.peer = address;
  ActorLoop serving({}), calling({});
  const auto deliver = [&](const wire::Message& frame) {
    const int unread = UnreadBytesOfSockets();
    calling.Post([&, frame](Instant) { caller.outbox().To(address).CopyFrom(frame); });
    while (UnreadBytesOfSockets() <= unread) std::this_thread::yield();
  };
  wire::Message request, log;
  request.mutable_map_request();
  log.mutable_replication();
  server.after_turn = [&](int turn) {
    if (turn == 1) deliver(request), deliver(request);
    if (turn == 2) deliver(log);
    if (turn == 3) serving.Stop(), calling.Stop();
  };
  serving.Serve(std::move(listener), 1);
  const std::jthread thread([&] { calling.Run(caller); });
  serving.Run(server);
  EXPECT_EQ(server.frames, "r|r|Lr|");
}

constexpr int kStints = 3;

// It cannot end until all the others have begun.
struct Answerer : Stint {
  Duration Length() const override { return 1ms; }
  void Work() override {
    all_at_work->arrive_and_wait();
    outbox().To(asker).add_lookup_answers()->set_tag(tag);
  }

  std::latch* all_at_work = nullptr;
  Address asker;
  uint64_t tag = 0;
};

struct ServerWithStints : Greeter {
  void Receive(Instant, const Address& from, const wire::Message&) override { peer = from; }
  Instant Poll(Instant) override {
    if (peer.empty()) return kNever;
    std::latch all_at_work(kStints);
    std::array<Answerer, kStints> answerers;
    std::vector<Stint*> stints;
    for (Answerer& answerer : answerers) {
      answerer.all_at_work = &all_at_work;
      answerer.asker = peer;
      answerer.tag = stints.size();
      stints.push_back(&answerer);
    }
    workers(stints);
    peer.clear();
    return kNever;
  }

  Workers workers;
};

struct Asker : Greeter {
  void Receive(Instant, const Address&, const wire::Message& message) override {
    if (!first_frames_tags.empty()) return;
    for (const wire::LookupAnswer& answer : message.lookup_answers())
      first_frames_tags.push_back(answer.tag());
    greeted.count_down();
  }

  std::vector<uint64_t> first_frames_tags;
};

TEST(ActorLoop, StintsWorkSideBySideAndTheirAnswersShareAFrame) {
  Fd listener = *Listen("127.0.0.1:0");
  ServerWithStints server;
  Asker asker;
  asker.peer = "127.0.0.1:" + std::to_string(LocalPort(listener));
  ActorLoop serving({}), calling({});
  serving.Serve(std::move(listener), 1);
  server.workers = serving.StartWorkers(kStints);
  const std::jthread threads[] = {std::jthread([&] { serving.Run(server); }),
                                  std::jthread([&] { calling.Run(asker); })};
  asker.greeted.wait();
  EXPECT_EQ(asker.first_frames_tags, (std::vector<uint64_t>{0, 1, 2}));
  serving.Stop();
  calling.Stop();
}

}  // namespace
}  // namespace kvtarn::net
