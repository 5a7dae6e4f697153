// Servers whose own links have room, behind an uplink that has none (docs/transfers.md).
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class SharedUplink : public Scenario {
 protected:
  static constexpr uint32_t kObjectBytes = 40'000;
  static constexpr size_t kPromptKeys = 8;
  static constexpr Port kLink{.bytes_per_s = 4'000'000, .queue = 1s};
  static constexpr Port kUplink{.bytes_per_s = 1'000'000, .queue = 200ms};
  static constexpr double kPromptsPerSecond = 1.0 * kUplink.bytes_per_s / (kPromptKeys * kObjectBytes);

  struct Tally {
    size_t restores = 0;
    size_t chunks = 0;
    size_t refused = 0;
    size_t refused_at_once = 0;
    size_t timeouts = 0;
  };

  // Each client has measured its own link by the time that the uplink narrows.
  void BootAndSave(uint32_t replicas, size_t prompts = 4) {
    Boot({.nodes = 8,
          .racks = 0,
          .clients = 6,
          .replicas = replicas,
          .object_bytes = kObjectBytes,
          .memory_bytes = 200 * kObjectBytes,
          .least_range_bytes = kObjectBytes / 4});
    for (NodeHost& node : world().nodes) world().network.ports.Shape(node, kLink);
    for (ClientHost& each : world().clients) world().network.ports.Shape(each, kLink);
    prompts_.resize(prompts);
    for (std::vector<Item>& prompt : prompts_) {
      while (prompt.size() < kPromptKeys) {
        prompt.push_back(NewItem());
        prompt.back().size_bytes = kObjectBytes;
        ASSERT_EQ(Put(prompt.back()), PutResult::kStored);
      }
    }
    Offer(1, 6s);
    for (ClientHost& each : world().clients) rack_.push_back(&each);
  }

  void Narrow() { world().network.ports.Share(rack_, kUplink); }

  // `load` is a share of what the uplink carries. Restores that are still under way count when they end.
  std::shared_ptr<Tally> Offer(double load, Duration time) {
    const auto tally = std::make_shared<Tally>();
    const Duration gap = FromMicros(static_cast<uint64_t>(1e6 / (load * kPromptsPerSecond)));
    for (Duration passed{}; passed < time; passed += gap, ++turn_) {
      const auto done = [this, tally, began_at = world().scheduler.now()](const ReadResult& result) {
        const bool refused = result.stopped_by == StopReason::kOverloaded;
        tally->chunks += result.count;
        tally->refused += refused;
        tally->refused_at_once += refused && world().scheduler.now() - began_at < 1s;
        tally->timeouts += result.stopped_by == StopReason::kTimeout;
      };
      ++tally->restores;
      client(turn_ % world().clients.size()).Restore(prompts_[turn_ % prompts_.size()], 5s, done);
      RunFor(gap);
    }
    return tally;
  }

  Processes rack_;

 private:
  std::vector<std::vector<Item>> prompts_;
  size_t turn_ = 0;
};

TEST_F(SharedUplink, WhatIsTooMuchIsRefusedAtOnceAndTheRestFillsTheUplink) {
  BootAndSave(0);
  Narrow();
  Offer(2, 5s);
  const auto peak = Offer(2, 30s);
  Offer(0.4, 4s);
  const auto after = Offer(0.4, 10s);
  RunFor(5s);
  EXPECT_GE(peak->chunks, 0.8 * 30 * kPromptsPerSecond * kPromptKeys);
  EXPECT_LE(peak->timeouts, peak->restores / 50);
  EXPECT_GE(peak->refused_at_once, peak->refused * 9 / 10);
  EXPECT_EQ(after->chunks, after->restores * kPromptKeys);
}

TEST_F(SharedUplink, NothingIsRefusedWhileItHasRoom) {
  BootAndSave(0);
  Narrow();
  const auto tally = Offer(0.75, 30s);
  RunFor(5s);
  EXPECT_EQ(tally->chunks, tally->restores * kPromptKeys);
}

TEST_F(SharedUplink, PausesOfANodeOrOfTheClientsAreNoCongestion) {
  BootAndSave(1);
  for (const Processes& paused : {Processes{&world().nodes[0]}, rack_}) {
    std::vector<std::shared_ptr<Tally>> tallies;
    for (int round = 0; round < 5; ++round) {
      tallies.push_back(Offer(6, 500ms));
      for (Process* process : paused) process->Pause();
      tallies.push_back(Offer(2, 1s));
      for (Process* process : paused) process->Resume();
    }
    RunFor(5s);
    for (const auto& tally : tallies) EXPECT_EQ(tally->chunks, tally->restores * kPromptKeys);
  }
  EXPECT_FALSE(Reached("window_follows_the_waits"));
}

// The drained nodes and the clients are on opposite sides, so the copies cross as the restores do.
TEST_F(SharedUplink, ADrainGivesWayToRestoresAndStillEnds) {
  BootAndSave(2, 40);
  for (size_t i = 4; i < 8; ++i) rack_.push_back(&world().nodes[i]);
  Narrow();
  for (size_t i = 0; i < 4; ++i) world().nodes[i].SetDraining(true);
  const auto tally = Offer(1.5, 20s);
  RunFor(5s);
  EXPECT_EQ(tally->chunks, tally->restores * kPromptKeys);
  const auto is_empty = [&](NodeHost& node) {
    return node.node().Status(node.Now()).stats().replicas() == 0;
  };
  EXPECT_TRUE(world().Await(
      2min, [&] { return std::all_of(world().nodes.begin(), world().nodes.begin() + 4, is_empty); }));
}

}  // namespace
}  // namespace kvtarn::sim
