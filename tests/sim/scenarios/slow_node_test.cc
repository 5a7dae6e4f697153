// A node whose link is far slower than the others'. Seeds seldom gather enough evidence to mark one.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class SlowNode : public Scenario {};

TEST_F(SlowNode, WhatIsReadFromItMovesToAnother) {
  Boot({.nodes = 3, .replicas = 1});
  const Item item = Saved();
  Process* slow = HoldersOf(item).front();
  world().network.filter = [slow](Packet& packet) {
    wire::Message& message = *packet.message;
    if (!message.has_heartbeat()) return true;
    wire::LinkReport& link = *message.mutable_heartbeat()->mutable_stats()->mutable_link();
    link.set_sent_bytes_per_s(&packet.from == slow ? 1'000'000 : 1'000'000'000);
    message.add_slow_nodes(slow->name());
    return true;
  };
  RunFor(2s);
  EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_TRUE(Reached("object_wanted_from_a_slow_node"));
  RunFor(1s);
  EXPECT_TRUE(std::ranges::any_of(HoldersOf(item), [&](Process* holder) { return holder != slow; }));
  StopHolding();
}

}  // namespace
}  // namespace kvtarn::sim
