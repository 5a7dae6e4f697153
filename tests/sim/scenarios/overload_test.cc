// A metadata server that is asked for more than it can serve sheds requests, and never its nodes.
#include "sim/scenarios/scenario.h"
#include "sim/strain.h"

namespace kvtarn::sim {
namespace {

using Overload = Scenario;

TEST_F(Overload, NoNodeIsAbsentThoughItsProbesAreShed) {
  Boot({});
  const Item saved = Saved();
  uint64_t heartbeats_sent = 0, heartbeats_read = 0, probes_sent = 0, probes_read = 0;
  MetaHost& server = leader();
  const auto count = [&server](uint64_t& heartbeats, uint64_t& probes) {
    return [&](const Packet& packet) {
      if (&packet.to != &server) return;
      heartbeats += packet.message->has_heartbeat() ? 1 : 0;
      probes += packet.message->lookups_size();
    };
  };
  Network& network = world().network;
  network.on_sent.emplace_back(count(heartbeats_sent, probes_sent));
  network.on_received.emplace_back(count(heartbeats_read, probes_read));
  {
    const Strain strain(world().scheduler, network, server, /*load=*/10);
    for (const Time end = world().scheduler.now() + 4 * kTiming.node_absent; world().scheduler.now() < end;) {
      for (NodeHost& host : world().nodes)
        host.node().near_questions().Ask(host.Now(), {{.item = {.key = saved.key.key}}});
      RunFor(kTiming.node_heartbeat / 2);
      const wire::MetaStatus status = server.Status();
      for (const wire::NodeStatus& node : status.nodes()) EXPECT_TRUE(node.up()) << node.name();
    }
  }
  network.on_sent.pop_back();
  network.on_received.pop_back();
  EXPECT_GE(heartbeats_read + world().nodes.size(), heartbeats_sent);
  EXPECT_LT(probes_read, probes_sent / 2);
  EXPECT_EQ(Get(saved), StopReason::kNone);
}

TEST_F(Overload, LossOfPacketsSetsOffNoDetourAndMakesNoNodeAbsent) {
  Boot({.nodes = 40});
  const Item saved = Saved();
  MetaHost& server = leader();
  NodeHost& unlucky = world().nodes.front();
  bool silenced = false;
  uint64_t packets = 0, detoured = 0;
  world().network.filter = [&](const Packet& packet) {
    if (&packet.to != &server || packet.message->node().empty()) return true;
    detoured += packet.relay != nullptr && &packet.from != &unlucky;
    return ++packets % 3 != 0 && !(silenced && &packet.from == &unlucky);
  };
  const auto absent = [&] {
    return std::ranges::count(server.Status().nodes(), false, &wire::NodeStatus::up);
  };
  RunFor(5s);
  ASSERT_TRUE(RunUntil([&] { return absent() == 0; }));
  detoured = 0;
  silenced = true;
  RunFor(kTiming.node_absent + kTiming.node_heartbeat);
  EXPECT_EQ(absent(), 0);
  EXPECT_EQ(detoured, 0);
  EXPECT_EQ(Get(saved), StopReason::kNone);
  RunFor(kTiming.node_absent);
  EXPECT_EQ(absent(), 1);
  StopHolding();
}

}  // namespace
}  // namespace kvtarn::sim
