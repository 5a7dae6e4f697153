// Partitions that last, and that leave every server running and in touch with its peers.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Partition : public Scenario {
 protected:
  enum class Ways { kBoth, kToServer, kFromServer };

  // With a prompt that has chunks on every server's shards.
  void BootWithPrompt(uint32_t metas = 3) {
    Boot({.metas = metas, .shards = 6, .memory_bytes = 1'000'000});
    RunFor(5s);  // Leaders even out.
    while (prompt_.size() < 32) prompt_.push_back(Saved());
    epochs_ = Epochs();
  }

  void Cut(const Processes& callers, const Process& server, Ways ways = Ways::kBoth) {
    for (const Process* caller : callers) {
      if (ways != Ways::kFromServer) world().network.Cut(*caller, server);
      if (ways != Ways::kToServer) world().network.Cut(server, *caller);
    }
  }

  Processes Nodes() {
    Processes nodes;
    for (NodeHost& node : world().nodes) nodes.push_back(&node);
    return nodes;
  }

  // Whether the whole prompt is restored, within the timeout.
  bool Restores(Duration timeout, size_t by = 0) {
    std::optional<ReadResult> result;
    client(by).Restore(prompt_, timeout, [&](ReadResult ended) { result = ended; });
    RunUntil([&] { return result.has_value(); });
    return result->count == prompt_.size();
  }

  void ExpectServiceFor(Duration duration, size_t clients = 1) {
    for (const Time end = Now() + duration; Now() < end; RunFor(70ms)) {
      for (size_t by = 0; by < clients; ++by) ASSERT_TRUE(Restores(50ms, by));
      ASSERT_EQ(Put(world().NewItem(), 50ms), PutResult::kStored);
    }
    EXPECT_EQ(Epochs(), epochs_) << "a leader moved";
  }

  std::vector<Epoch> Epochs() {
    std::vector<Epoch> epochs;
    for (const meta::ShardRecord& each : world().etcd.record().shards) epochs.push_back(each.epoch);
    return epochs;
  }
  Time Now() { return world().scheduler.now(); }
  static uint64_t Detoured(const MetaHost& server) {
    return server.Status().counters().at("detoured_callers");
  }

  std::vector<Item> prompt_;
  std::vector<Epoch> epochs_;
};

TEST_F(Partition, HeirOfAClaimGoesRoundTheNodeThatFailedItsWriter) {
  Boot({.nodes = 6, .memory_bytes = 1'000'000});
  const Item item = NewItem();
  world().network.filter = [this, cut = false](const Packet& packet) mutable {
    for (const wire::ClaimAnswer& answer : packet.message->claim_answers()) {
      if (answer.targets().empty()) continue;
      if (std::exchange(cut, true)) continue;
      for (NodeHost& node : world().nodes) {
        if (node.name() == answer.targets(0).node()) Cut({&client(0), &client(1)}, node);
      }
    }
    return true;
  };
  const auto& first = BeginPut(item, 2500ms, 0);
  RunFor(50ms);
  const auto& second = BeginPut(item, 2500ms, 1);
  ASSERT_TRUE(RunUntil([&] { return first && second; }));
  StopHolding();
  EXPECT_TRUE(Reached("heir_sent_round_a_node"));
  EXPECT_EQ(first, PutResult::kExists);
  EXPECT_EQ(second, PutResult::kStored);
}

TEST_F(Partition, ServerLosesItsClients) {
  BootWithPrompt();
  for (const Ways ways : {Ways::kBoth, Ways::kToServer, Ways::kFromServer}) {
    Cut({&client(0), &client(1)}, leader(), ways);
    ASSERT_TRUE(Restores(1s));
    ExpectServiceFor(5s);
    EXPECT_EQ(Detoured(leader()), 1);

    world().network.MendAll();
    ExpectServiceFor(3s);
    EXPECT_EQ(Detoured(leader()), 0);
  }
}

TEST_F(Partition, ServerLosesItsNodesAndNeverMissesOne) {
  BootWithPrompt();
  for (const Ways ways : {Ways::kBoth, Ways::kToServer, Ways::kFromServer}) {
    Cut(Nodes(), leader(), ways);
    for (const Time end = Now() + 2s; Now() < end; RunFor(20ms)) ASSERT_TRUE(Restores(50ms));
    ExpectServiceFor(15s);
    EXPECT_EQ(Detoured(leader()), Nodes().size());
    world().network.MendAll();
    RunFor(3s + 90ms);  // So that each cut falls at another point between two heartbeats.
    EXPECT_EQ(Detoured(leader()), 0);
  }
}

TEST_F(Partition, LookupWaitsForHoldersThatAreSlowerThanTheRestToFindADetour) {
  Boot({.metas = 3, .nodes = 6, .memory_bytes = 1'000'000});
  RunFor(5s);
  prompt_ = {Saved()};
  const Processes slow = HoldersOf(prompt_.front());
  Cut(Nodes(), leader());
  Hold([slow](const Packet& packet) {
    return packet.message->ping() && std::ranges::count(slow, &packet.from) > 0;
  });
  RunFor(kTiming.node_absent + 2 * kTiming.node_heartbeat);
  world().scheduler.After(500ms, [this] { StopHolding(); });
  EXPECT_TRUE(Restores(5s));
}

TEST_F(Partition, DetourLeavesANodeHalfItsTimeToSpare) {
  BootWithPrompt();
  std::map<Process*, Time> heard_at;
  Duration longest{};
  world().network.on_received.push_back([&, &server = leader()](const Packet& packet) {
    if (&packet.to != &server || !packet.message->has_heartbeat()) return;
    Time& last = heard_at.try_emplace(&packet.from, Now()).first->second;
    longest = std::max<Duration>(longest, Now() - std::exchange(last, Now()));
  });
  RunFor(1s);
  for (int cuts = 0; cuts < 5; ++cuts) {
    Cut(Nodes(), leader());
    RunFor(2s);
    world().network.MendAll();
    RunFor(3s + 50ms);
  }
  world().network.on_received.pop_back();
  EXPECT_LE(longest, kTiming.node_absent / 2 + 10ms);
}

// Its connection to the leader stalls, and so does every detour.
class UnheardNode : public Partition {
 protected:
  void BootAndStall() {
    Boot({.nodes = 4, .racks = 0});
    item_ = Saved();
    node_ = HoldersOf(item_).front();
    world().network.filter = [this, &server = leader()](const Packet& packet) {
      return &packet.from != node_ || &packet.to != &server;
    };
  }
  uint64_t GivenUp() { return leader().Status().counters().at("sessions_dropped"); }

  static constexpr Duration kUntilGone = kTiming.node_absent + kTiming.grace + 1s;
  Item item_;
  Process* node_ = nullptr;
};

TEST_F(UnheardNode, IsRepairedOnTimeButNotGivenUpWhileAnotherServerHearsIt) {
  BootAndStall();
  RunFor(kUntilGone);
  EXPECT_EQ(HoldersOf(item_).size(), 3);
  RunFor(3 * kUntilGone);
  EXPECT_EQ(GivenUp(), 0);
  node_->CutPower();
  RunFor(kUntilGone);
  EXPECT_EQ(GivenUp(), 1);
  StopHolding();
}

TEST_F(UnheardNode, HasAGracePeriodFromWhenTheLastServerHeardIt) {
  BootAndStall();
  RunFor(5s);
  node_->Pause();
  RunFor(kTiming.grace - 1s);
  EXPECT_EQ(GivenUp(), 0);
  RunFor(kTiming.node_absent + 1s);
  EXPECT_EQ(GivenUp(), 1);
  StopHolding();
}

TEST_F(UnheardNode, IsGivenUpAtTheLimitOfAllWaits) {
  BootAndStall();
  RunFor(Guarded(kTiming.longest_restart));
  EXPECT_EQ(GivenUp(), 1);
  StopHolding();
}

TEST_F(UnheardNode, IsGivenUpOnTimeIfItHasRestarted) {
  BootAndStall();
  Restart({node_});
  RunFor(kUntilGone);
  EXPECT_EQ(GivenUp(), 1);
  StopHolding();
}

TEST_F(Partition, BackupThatWaitsForALostPacketKeepsItsCopies) {
  BootWithPrompt();
  const uint64_t version = world().etcd.record().version;
  Hold([&](const Packet& packet) {
    return &packet.from == &leader() && packet.message->has_replication() && !packet.spare;
  });
  const std::optional<PutResult>& put = BeginPut(NewItem());
  client(1).Lookup(prompt_, 5s, [](auto) {});
  RunFor(650ms);  // Two losses in a row.
  StopHolding();
  Release();
  RunFor(2s);
  EXPECT_EQ(put, PutResult::kStored);
  EXPECT_EQ(world().etcd.record().version, version);
}

TEST_F(Partition, ClientsThatLoseDifferentServersMoveNoLeader) {
  BootWithPrompt();
  Cut({&client(0)}, world().metas[0]);
  Cut({&client(0), &client(1)}, world().metas[1]);
  Cut({&client(1)}, world().metas[2]);
  ASSERT_TRUE(Restores(2s, 0));
  ASSERT_TRUE(Restores(2s, 1));
  ExpectServiceFor(20s, 2);
}

TEST_F(Partition, DetourOutlivesTheServerThatItWentThrough) {
  BootWithPrompt(4);
  MetaHost& stranded = leader();
  Cut(world().Callers(), stranded);
  ASSERT_TRUE(Restores(1s));
  for (Process* relay : MetasBut({&stranded})) {
    relay->CutPower();
    EXPECT_TRUE(Restores(3s));
    relay->Start();
    RunFor(5s);
  }
}

TEST_F(Partition, HealthyPoolTakesNoDetour) {
  BootWithPrompt();
  size_t detours = 0;
  Hold([&](const Packet& packet) {
    detours += packet.relay != nullptr;
    return false;
  });
  ExpectServiceFor(60s);
  EXPECT_EQ(detours, 0);
  StopHolding();
}

TEST_F(Partition, NobodyLooksForAWayToADeadServer) {
  BootWithPrompt();
  size_t detours = 0, to_dead = 0;
  MetaHost& dead = leader();
  Hold([&](const Packet& packet) {
    detours += packet.relay != nullptr;
    to_dead += &packet.from == &client() && &packet.to == &dead;
    return false;
  });
  dead.CutPower();
  EXPECT_TRUE(Restores(1s));
  RunFor(3s);
  to_dead = 0;
  RunFor(10s);
  EXPECT_EQ(detours, 0);
  EXPECT_EQ(to_dead, 0);
  StopHolding();
}

TEST_F(Partition, ConnectionThatWaitsToRetransmitIsNoDeath) {
  BootWithPrompt();
  for (MetaHost& sender : world().metas) {
    Hold([&](const Packet& packet) {
      return &packet.from == &sender && packet.message->has_replication() && !packet.spare;
    });
    RunFor(1400ms);  // Three losses in a row.
    StopHolding();
    Release();
    RunFor(5s);
  }
  for (const MetaHost& server : world().metas) EXPECT_EQ(server.Status().counters().at("failovers"), 0);
}

TEST_F(Partition, ClientThatHearsNoServerFailsAtOnceAndSoonRecovers) {
  BootWithPrompt();
  // Whether or not it goes on calling meanwhile.
  for (const Duration first_timeout : {3000ms, 1ms}) {
    Separate({&client()}, Metas());
    const Time cut_at = Now();
    EXPECT_FALSE(Restores(first_timeout));
    RunFor(cut_at + 3s - Now());
    for (int calls = 0; calls < 20; ++calls, RunFor(1s)) {
      const Time began = Now();
      EXPECT_EQ(Get(prompt_[0]), StopReason::kUnavailable);
      EXPECT_EQ(Put(world().NewItem()), PutResult::kRefused);
      ASSERT_LT(Now() - began, 1ms);
    }
    world().network.MendAll();
    RunFor(400ms);
    EXPECT_TRUE(Restores(50ms));
  }
}

TEST_F(Partition, ClientThatWasPausedDoesNotThinkItselfCutOff) {
  BootWithPrompt();
  Separate({&client()}, Metas());
  EXPECT_FALSE(Restores(1ms));
  client().Pause();
  world().network.MendAll();
  RunFor(10s);
  client().Resume();
  EXPECT_TRUE(Restores(50ms));
}

// The parameter is the number of whole copies, or zero for pieces with parity.
class RackCut : public Scenario, public testing::WithParamInterface<uint32_t> {
 protected:
  // Cuts every fourth node off from the first client and the other nodes. If there are racks, that is one.
  void BootAndCut(uint32_t nodes, uint32_t racks) {
    Boot({.nodes = nodes, .racks = racks, .shards = 3, .replicas = GetParam(), .memory_bytes = 4'000'000});
    RunFor(2s);
    Processes near = {&client()};
    for (size_t i = 0; i < nodes; ++i) (i % 4 == 0 ? far_ : near).push_back(&world().nodes[i]);
    Separate(far_, near);
  }

  bool PublishesPrompt(Duration timeout) {
    prompt_.clear();
    while (prompt_.size() < 16) prompt_.push_back(world().NewItem());
    std::optional<std::vector<PutResult>> results;
    client().Publish(prompt_, timeout, [&](std::vector<PutResult> ended) { results = ended; });
    RunUntil([&] { return results.has_value(); });
    return std::ranges::count(*results, PutResult::kStored) == std::ssize(prompt_);
  }

  // The nodes that a server's status calls unreachable.
  Processes Named(const MetaHost& server) {
    Processes named;
    const wire::MetaStatus status = server.Status();
    for (const wire::NodeStatus& node : status.nodes()) {
      if (node.unreachable_by() > 0) named.push_back(world().network.Find(node.address()));
    }
    return named;
  }

  void ExpectThatTheCutIsNamedAndThenForgotten() {
    for (const MetaHost& server : world().metas) {
      EXPECT_FALSE(Named(server).empty());
      for (Process* node : Named(server)) EXPECT_EQ(std::ranges::count(far_, node), 1);
    }
    world().network.MendAll();
    RunFor(1s);
    for (const MetaHost& server : world().metas) EXPECT_TRUE(Named(server).empty());
    size_t far_replicas = 0;
    for (int prompts = 0; prompts < 5; ++prompts) {
      ASSERT_TRUE(PublishesPrompt(200ms));
      for (const Item& item : prompt_) {
        for (Process* holder : HoldersOf(item)) far_replicas += std::ranges::count(far_, holder);
      }
    }
    EXPECT_GT(far_replicas, 0);
  }

  Processes far_;
  std::vector<Item> prompt_;
};

INSTANTIATE_TEST_SUITE_P(, RackCut, testing::Values(0, 2));

TEST_P(RackCut, OnePublishFindsOutAndTheOthersDoNotWait) {
  BootAndCut(48, 4);
  int waited = 0;
  for (int prompts = 0; prompts < 90; ++prompts, RunFor(500ms)) {
    const Time began = world().scheduler.now();
    ASSERT_TRUE(PublishesPrompt(2s));
    waited += world().scheduler.now() - began > 200ms;
  }
  EXPECT_EQ(waited, 1);
  ExpectThatTheCutIsNamedAndThenForgotten();
}

TEST_P(RackCut, WithoutLabelsEachNodeIsFoundOutOnce) {
  BootAndCut(24, 0);
  size_t waited = 0;
  for (int prompts = 0; prompts < 90; ++prompts, RunFor(500ms)) {
    const Time began = world().scheduler.now();
    ASSERT_TRUE(PublishesPrompt(5s));
    waited += world().scheduler.now() - began > 200ms;
  }
  EXPECT_LE(waited, far_.size());
  ExpectThatTheCutIsNamedAndThenForgotten();
}

TEST_P(RackCut, NodeThatIsSimplyDeadIsNeitherNamedNorProbedForLong) {
  Boot({.nodes = 8, .racks = 4, .replicas = GetParam(), .memory_bytes = 4'000'000});
  RunFor(2s);
  world().nodes[0].CutPower();
  ASSERT_TRUE(PublishesPrompt(2s));
  size_t reports = 0;
  Hold([&](const Packet& packet) {
    reports += !packet.message->unreachable_nodes().addresses().empty();
    return false;
  });
  for (int tenths = 0; tenths < 200; ++tenths, RunFor(100ms)) ASSERT_TRUE(Named(leader()).empty());
  EXPECT_EQ(reports, world().metas.size());
  StopHolding();
}

}  // namespace
}  // namespace kvtarn::sim
