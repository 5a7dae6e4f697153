#include "meta/leader/nodes/examiners.h"

#include <gtest/gtest.h>

#include <set>

namespace kvtarn::meta {
namespace {

// The examiner of the node "s", by a server that first heard the nodes in this order.
std::string ExaminerBy(const std::string& order, uint32_t seat) {
  const Timing timing;
  Fleet fleet(timing);
  for (Instant now = Instant() + 1h; !fleet.KnowsWhoIsAbsent(); now += timing.node_heartbeat) {
    fleet.Tick(now);
    for (const char letter : order) {
      const std::string name(1, letter);
      wire::Heartbeat heartbeat;
      heartbeat.set_name(name);
      heartbeat.set_address(name + ":1");
      heartbeat.set_incarnation(7);
      fleet.Hear(name, heartbeat);
    }
  }
  wire::TrialRequest request;
  request.set_seat(seat);
  Outbox outbox;
  OrderTrial(fleet, fleet.Find("s").value(), request, outbox);
  return outbox.batches().at(0).first;
}

TEST(Examiners, ANodeThatAsksTheServersInTurnGetsEachOfThem) {
  std::string order = "abcs";
  do {
    EXPECT_EQ(std::set({ExaminerBy("abcs", 0), ExaminerBy(order, 1), ExaminerBy("scba", 2)}),
              (std::set<std::string>{"a", "b", "c"}))
        << order;
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace kvtarn::meta
