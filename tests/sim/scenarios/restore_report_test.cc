// A restore's report names what held it up. ClientHost checks that every report adds up.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Reports : public Scenario {
 protected:
  static constexpr Duration kDelay = 60ms;

  const std::optional<RestoreReport>& Begin(const ClientHost::Items& items) {
    std::optional<RestoreReport>& report = reports_.emplace_back();
    client().Restore(items, 5s, [&report](const ReadResult& result) {
      EXPECT_EQ(result.stopped_by, StopReason::kNone);
      report = result.report;
    });
    return report;
  }

  RestoreReport End(const std::optional<RestoreReport>& report) {
    EXPECT_TRUE(RunUntil([&] { return report.has_value(); }));
    return report.value_or(RestoreReport{});
  }

 private:
  std::deque<std::optional<RestoreReport>> reports_;
};

TEST_F(Reports, ALateLeaderIsTheLookup) {
  Boot({});
  const Item item = Saved();
  leader().Pause();
  const auto& call = Begin({item});
  RunFor(kDelay);
  leader().Resume();
  const RestoreReport report = End(call);
  EXPECT_GT(report.lookup, kDelay / 2);
  EXPECT_LT(report.queue + report.memory, kDelay / 2);
  EXPECT_EQ(report.memory_bytes, item.size_bytes);
}

TEST_F(Reports, ALateNodeIsNamedAmongOthers) {
  Boot({.replicas = 1});
  ClientHost::Items items;
  while (items.size() < 8) items.push_back(Saved());
  Process& late = *HoldersOf(items[3]).front();
  ASSERT_TRUE(std::ranges::any_of(items, [&](const Item& item) { return HoldersOf(item).front() != &late; }));
  late.Pause();
  const auto& call = Begin(items);
  RunFor(kDelay);
  late.Resume();
  const RestoreReport report = End(call);
  EXPECT_EQ(report.slowest_node, late.name());
  EXPECT_GT(report.slowest_node_time, kDelay / 2);
  EXPECT_GE(report.memory, report.slowest_node_time);
  EXPECT_EQ(report.ssd, 0s);
}

TEST_F(Reports, AWaitBehindAnotherRestoreIsTheQueueAndNotItsOwnNodes) {
  Boot({.replicas = 1});
  const Item first = Saved();
  Process& late = *HoldersOf(first).front();
  Item second = Saved();
  while (HoldersOf(second).front() == &late) second = Saved();
  client().endpoint_settings.most_connections = 1;
  Restart({&client()});
  ASSERT_EQ(Get(first), StopReason::kNone);
  late.Pause();
  const auto& ahead = Begin({first});
  RunFor(kDelay / 6);
  const auto& behind = Begin({second});
  RunFor(kDelay);
  late.Resume();
  EXPECT_GT(End(ahead).memory, kDelay / 2);
  EXPECT_GT(End(behind).queue, kDelay / 2);
  EXPECT_LT(End(behind).slowest_node_time, kDelay / 2);
}

TEST_F(Reports, AReadFromADriveIsTheSsds) {
  Boot({.nodes = 2, .ssd_bytes = 1'000'000});
  const Item item = Saved();
  Demote(item);
  const RestoreReport report = End(Begin({item}));
  EXPECT_EQ(report.ssd_bytes, item.size_bytes);
  EXPECT_EQ(report.memory_bytes, 0);
  EXPECT_GT(report.ssd, 0s);
}

TEST_F(Reports, APutThatIsUnderWayIsTheWriters) {
  Boot({.clients = 2});
  const Item item = NewItem();
  for (NodeHost& node : world().nodes) node.Pause();
  BeginPut(item, 5s, 1);
  RunFor(10ms);
  client().wait = 1s;
  const auto& call = Begin({item});
  RunFor(kDelay);
  for (NodeHost& node : world().nodes) node.Resume();
  EXPECT_GT(End(call).writers, kDelay / 2);
}

}  // namespace
}  // namespace kvtarn::sim
