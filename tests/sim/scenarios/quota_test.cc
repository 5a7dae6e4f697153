// A tenant is held to its quota by evicting its own coldest objects, and never for space that it does not
// take.
#include "meta/control/recovery.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Quota : public Scenario {
 protected:
  using Items = std::vector<Item>;
  static constexpr uint64_t kStoredBytes = 2000;  // Of each object.

  // Three servers share the shards, and the pool has room for 150 objects.
  void BootWithLimit(uint64_t objects, Settings settings = {.shards = 12, .memory_bytes = 100'000}) {
    Boot(settings);
    for (ClientHost& each : world().clients) {
      each.party.token = 1;
      Restart({&each});
    }
    RunFor(5s);  // The leads spread over the servers.
    if (objects > 0) Limit(objects * kStoredBytes);
  }
  void Limit(uint64_t bytes) {
    world().SetQuota(leader(), bytes);
    ASSERT_TRUE(RunUntil([&] { return world().QuotaLimit() == bytes; }));
    RunFor(100ms);
  }
  Items Save(size_t count, NamespaceId name_space = kLimitedNamespace, Duration pause = 20ms) {
    Items items;
    while (items.size() < count) {
      EXPECT_EQ(Put(items.emplace_back(world().NewItem(name_space))), PutResult::kStored);
      RunFor(pause);
    }
    return items;
  }
  // A character for each: '#' if a node holds it, and '.' if none does. Asking would count as a use.
  std::string Held(const Items& items) {
    std::string picture;
    for (const Item& item : items) picture += ReplicasOf(item).empty() ? '.' : '#';
    return picture;
  }
  Items NewItems(size_t count) {
    Items items;
    while (items.size() < count) items.push_back(world().NewItem(kLimitedNamespace));
    return items;
  }
  // From now on, `tickets_` has the first grant of each claim.
  void WatchTickets() {
    world().network.on_sent.push_back([this](const Packet& packet) {
      for (const wire::ClaimAnswer& answer : packet.message->claim_answers()) {
        if (answer.outcome() == wire::ClaimAnswer::GRANTED)
          tickets_.try_emplace(answer.object().id(), answer);
      }
    });
  }
  // Two writers ask for five times the limit at once, and publish none of it. Returns how many get a ticket.
  size_t TicketsInABurst(uint64_t limit, bool reports_are_lost) {
    WatchTickets();
    world().network.filter = [=](Packet& packet) {
      packet.message->clear_publishes();
      if (reports_are_lost) packet.message->clear_quota_report();
      return true;
    };
    for (ClientHost& writer : world().clients) writer.Publish(NewItems(limit * 5 / 2), 10s, [](auto) {});
    RunFor(kTiming.claim_term / 2);
    StopHolding();
    return tickets_.size();
  }
  NodeHost& NodeOf(const wire::Target& target) {
    return *std::ranges::find(world().nodes, target.node(), &NodeHost::name);
  }
  // Begins the write of one replica, and sends no bytes.
  std::unique_ptr<Store::Space> Present(const wire::ClaimAnswer& ticket, int target) {
    wire::Write write;
    *write.mutable_object() = ticket.object();
    *write.mutable_target() = ticket.targets(target);
    NodeHost& node = NodeOf(write.target());
    return node.node().store().BeginWrite(node.Now(), write, {.party = {.token = 1}}, {});
  }
  uint64_t Used() {
    uint64_t bytes = 0;
    for (MetaHost& server : world().metas) bytes += server.Status().quotas(0).used_bytes();
    return bytes;
  }
  void GiveEachClientANode() {
    for (size_t i = 0; i < world().clients.size(); ++i) {
      client(i).settings.local_node = world().nodes[i].name();
      Restart({&client(i)});
    }
  }
  static std::string Picture(size_t gone, size_t held) {
    return std::string(gone, '.') + std::string(held, '#');
  }

  std::map<uint64_t, wire::ClaimAnswer> tickets_;
};

TEST_F(Quota, AFloodEvictsOnlyItsOwnObjectsAndTheOldestFirst) {
  BootWithLimit(30);
  const Items others = Save(60, NamespaceId{1});
  const Items flood = Save(450);
  RunFor(1s);
  EXPECT_EQ(Held(others), Picture(0, 60));
  EXPECT_EQ(Held(flood), Picture(420, 30));
}

TEST_F(Quota, WhatIsReadOutlastsWhatIsNewer) {
  BootWithLimit(20);
  const Items read = Save(5);
  // Servers compare ages by clocks whose rates differ by up to 2%, which here comes to 50 ms.
  const Items unread = Save(15, kLimitedNamespace, 100ms);
  for (const Item& item : read) ASSERT_EQ(Get(item), StopReason::kNone);
  RunFor(1s);
  Save(10);
  RunFor(1s);
  EXPECT_EQ(Held(read), Picture(0, 5));
  EXPECT_EQ(Held(unread), Picture(10, 5));
}

TEST_F(Quota, APromptGoesFromItsTailAfterALookupAndAFailover) {
  BootWithLimit(20, {.memory_bytes = 100'000});
  const Items prompt = NewItems(20);
  client().Publish(prompt, 5s, [](const auto&) {});
  RunFor(1s);
  ASSERT_TRUE(world().LookUpEach(client(), prompt));
  leader().Kill();
  RunFor(3s);
  Save(8);
  RunFor(1s);
  EXPECT_EQ(Held(prompt), "############........");
}

TEST_F(Quota, ALowerLimitCutsAPromptOnThreeServersAtOnePoint) {
  BootWithLimit(100);
  for (MetaHost& server : world().metas) server.KeepTrueTime();
  const Items prompt = NewItems(48);
  client().Publish(prompt, 5s, [](const auto&) {});
  RunFor(300ms);
  for (const size_t limit : {36, 24, 12}) {
    Limit(limit * kStoredBytes);
    RunFor(500ms);
    EXPECT_EQ(Held(prompt), std::string(limit, '#') + std::string(48 - limit, '.'));
  }
}

TEST_F(Quota, RenewingTheLeasesOfATailDoesNotMakeItOutlastItsHead) {
  BootWithLimit(20, {.memory_bytes = 100'000});
  const Items prompt = NewItems(20);
  client().Publish(prompt, 5s, [](const auto&) {});
  RunFor(1s);
  world().network.filter = [](Packet& packet) {
    for (wire::Lookup& lookup : *packet.message->mutable_lookups()) lookup.set_without_relays(true);
    return true;
  };
  ASSERT_TRUE(world().LookUpEach(client(), {prompt.begin() + 10, prompt.end()}));
  StopHolding();
  leader().Kill();
  RunFor(3s);
  Save(8);
  RunFor(1s);
  EXPECT_EQ(Held(prompt), "############........");
}

TEST_F(Quota, ALimitOnWhatIsAlreadyThereTakesTheExcessAndNoMore) {
  BootWithLimit(0);
  const Items items = Save(120);
  Limit(30 * kStoredBytes);
  RunFor(2s);
  EXPECT_EQ(std::ranges::count(Held(items), '#'), 30);
  EXPECT_EQ(Held(items).substr(0, 60), Picture(60, 0));
  EXPECT_TRUE(Reached("quota_evicts_beyond_share"));

  Limit(0);
  const Items more = Save(40);
  RunFor(1s);
  EXPECT_EQ(Held(more), Picture(0, 40));
}

// For a moment the heirs count the very objects that the old leader's last report did.
TEST_F(Quota, ATenantAtItsLimitLosesNothingWhenShardsMove) {
  BootWithLimit(30);
  const Items older = Save(10);
  RunFor(2s);  // More than the servers' clocks can drift apart in this test.
  const Items newer = Save(20);
  for (MetaHost& server : world().metas) {
    &server == &world().metas.front() ? server.Terminate() : server.CutPower();
    RunFor(4s);
    server.Start();
    ASSERT_TRUE(AwaitReady());
    RunFor(4s);
  }
  EXPECT_EQ(Held(older) + Held(newer), Picture(0, 30));

  // No server is left that saw these published.
  Save(10);
  RunFor(1s);
  EXPECT_EQ(Held(older) + Held(newer), Picture(10, 20));
}

TEST_F(Quota, ItHoldsAfterEveryServerHasRestarted) {
  BootWithLimit(20);
  const Items before = Save(20);
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Held(before), Picture(0, 20));
  const Items after = Save(20);
  RunFor(1s);
  EXPECT_EQ(Held(before) + Held(after), Picture(20, 20));
}

// The lost change raised the limit, or removed it.
class LostChange : public Quota, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Quota, LostChange, testing::Values(100, 0));

TEST_P(LostChange, ItIsGivenBackBeforeTheOldLimitEvictsAnything) {
  BootWithLimit(10);
  const meta::PoolRecord backup = world().etcd.record();
  Limit(GetParam() * kStoredBytes);
  const Items saved = Save(60);
  for (MetaHost& server : world().metas) server.Kill();
  world().etcd.Overwrite(meta::Recovered(backup, 1 << 20));
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  Restart({&leader()});
  ASSERT_TRUE(AwaitReady());

  EXPECT_EQ(world().QuotaLimit(), GetParam() * kStoredBytes);
  ASSERT_TRUE(world().ReleaseHold(world().etcd.record().hold()));
  const Items after = Save(20);
  RunFor(1s);
  EXPECT_EQ(Held(saved), Picture(0, 60));
  EXPECT_EQ(Held(after), Picture(0, 20));

  Limit(10 * kStoredBytes);
  RunFor(20s);
  EXPECT_LE(world().BytesHeld(kLimitedNamespace), 10 * kStoredBytes);
}

TEST_F(Quota, ItHoldsWhileEtcdIsDown) {
  BootWithLimit(20);
  for (MetaHost& server : world().metas) world().etcd.Cut(server);
  const Items items = Save(50);
  RunFor(1s);
  EXPECT_EQ(Held(items), Picture(30, 20));
}

// What the servers last heard from each other is by then far too much.
TEST_F(Quota, ReportsAreLostWhileTheTenantEmpties) {
  BootWithLimit(30);
  const Items old = Save(30);
  world().network.filter = [](Packet& packet) {
    packet.message->clear_quota_report();
    return true;
  };
  for (const Item& item : old) client().Remove(item.key.key, 1s, [](bool) {});
  RunFor(200ms);
  StopHolding();
  const Items fresh = Save(30);
  RunFor(2s);
  EXPECT_EQ(Held(old) + Held(fresh), Picture(30, 30));
}

TEST_F(Quota, ATenantThatLeasesAllItHasMustWaitAndKeepsItsLeases) {
  BootWithLimit(12);
  Items items;
  const Time began = world().scheduler.now();
  while (world().scheduler.now() < began + kTiming.lookup_lease * 3 / 4) {
    const Item item = world().NewItem(kLimitedNamespace);
    if (Put(item, 200ms) == PutResult::kStored && Lookup(item) == StopReason::kNone) items.push_back(item);
  }
  EXPECT_TRUE(Reached("claim_waits_for_quota"));
  EXPECT_GT(items.size(), 12);
  EXPECT_LT(items.size(), 24);
  for (const Item& item : items) EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_EQ(Put(world().NewItem(kLimitedNamespace)), PutResult::kStored);
  RunFor(3s);
  EXPECT_EQ(world().BytesHeld(kLimitedNamespace), 12 * kStoredBytes);
}

TEST_F(Quota, FanOutCopiesCountTowardItAndGetHalfOfItAtMost) {
  BootWithLimit(4,
                {.metas = 1, .nodes = 12, .clients = 12, .memory_bytes = 100'000, .link_bytes_per_s = 2000});
  for (size_t i = 0; i < world().clients.size(); ++i) {
    client(i).settings.local_node = world().nodes[i].name();
    Restart({&client(i)});
  }
  const Items items = Save(4);
  RunFor(1s);
  for (ClientHost& reader : world().clients) reader.Restore({items.back()}, 5s, [](auto) {});
  RunFor(1s);
  EXPECT_EQ(leader().Status().counters().at("fan_out_copies"), 4);
  EXPECT_EQ(Held(items), Picture(2, 2));
  EXPECT_EQ(leader().Status().quotas(0).used_bytes(), 4 * kStoredBytes);
  RunFor(5s);
  EXPECT_EQ(leader().Status().quotas(0).used_bytes(), 2 * kStoredBytes);
}

TEST_F(Quota, NothingIsEvictedForAFanOutCopyWhosePlanHasNotLeft) {
  BootWithLimit(4,
                {.metas = 3, .nodes = 12, .clients = 12, .memory_bytes = 100'000, .link_bytes_per_s = 2000});
  for (size_t i = 0; i < world().clients.size(); ++i) {
    client(i).settings.local_node = world().nodes[i].name();
    Restart({&client(i)});
  }
  const Items items = Save(4);
  RunFor(1s);
  Hold([](const Packet& packet) { return packet.message->has_replication(); });
  for (ClientHost& reader : world().clients) reader.Restore({items.back()}, 5s, [](auto) {});
  RunFor(50ms);
  ASSERT_GT(leader().Status().counters().at("fan_out_copies"), 0);
  EXPECT_EQ(leader().Status().quotas(0).evictions(), 0);
  StopHolding();
  Release();
  RunFor(1s);
  EXPECT_GT(leader().Status().quotas(0).evictions(), 0);
}

TEST_F(Quota, AFanOutCopyThatItsNodeDeclinesIsNotCharged) {
  BootWithLimit(4,
                {.metas = 1, .nodes = 12, .clients = 12, .memory_bytes = 100'000, .link_bytes_per_s = 2000});
  GiveEachClientANode();
  const Items items = Save(4);
  RunFor(1s);
  // No node has room for a copy of this size.
  world().network.filter = [](Packet& packet) {
    for (wire::LookupAnswer& answer : *packet.message->mutable_lookup_answers()) {
      wire::Plan plan;
      if (!answer.has_plan() || !plan.ParseFromString(answer.plan().plan())) continue;
      plan.mutable_object()->set_size_bytes(100'000);
      answer.mutable_plan()->set_plan(plan.SerializeAsString());
    }
    return true;
  };
  for (ClientHost& reader : world().clients) reader.Restore({items.back()}, 5s, [](auto) {});
  RunFor(1s);
  EXPECT_EQ(leader().Status().counters().at("fan_out_copies"), 4);
  EXPECT_EQ(Held(items), Picture(0, 4));
  StopHolding();
}

// One reader's lookups are enough to have the copies made at the others'.
TEST_F(Quota, NothingIsEvictedForCopiesWhileATokenThatCannotWriteAddsToTheDemand) {
  BootWithLimit(5,
                {.metas = 1, .nodes = 12, .clients = 12, .memory_bytes = 100'000, .link_bytes_per_s = 2000});
  GiveEachClientANode();
  const Items items = Save(4);
  RunFor(1s);
  world().network.filter = [this](Packet& packet) {
    for (wire::Lookup& lookup : *packet.message->mutable_lookups())
      lookup.set_read_only(&packet.from == &client());
    return true;
  };
  client().Restore({items.back()}, 5s, [](auto) {});
  RunFor(20ms);
  for (size_t i = 1; i < world().clients.size(); ++i) client(i).Restore({items.back()}, 5s, [](auto) {});
  RunFor(1s);
  EXPECT_EQ(leader().Status().counters().at("fan_out_copies"), 2);
  EXPECT_EQ(Held(items), Picture(0, 4));
  StopHolding();
}

// The margin is one object here.
TEST_F(Quota, ClaimsAtEveryServerAtOnceGetTheLimitAndTheMarginAndOneObjectForEachServer) {
  BootWithLimit(32);
  const size_t granted = TicketsInABurst(32, /*reports_are_lost=*/false);
  EXPECT_GT(granted, 32);
  EXPECT_LE(granted, 32 + 1 + 3);
}

TEST_F(Quota, ServersThatHearNoReportsEachHoldTheTenantToTheWholeLimit) {
  BootWithLimit(12);
  const size_t granted = TicketsInABurst(12, /*reports_are_lost=*/true);
  EXPECT_GT(granted, 12 + 3);
  EXPECT_LE(granted, 3 * (12 + 1));
  RunFor(10s);
  EXPECT_EQ(world().BytesHeld(kLimitedNamespace), 12 * kStoredBytes);
}

TEST_F(Quota, APublishOfTenTimesTheLimitIsAllStoredAndNeverTakesMuchMore) {
  BootWithLimit(32);
  const Items others = Save(60, NamespaceId{1}, 0ms);
  std::vector<PutResult> results;
  client().Publish(NewItems(320), 5s, [&](auto each) { results = each; });
  uint64_t most = 0;
  ASSERT_TRUE(RunUntil([&] { return most = std::max(most, Used()), !results.empty(); }));
  EXPECT_EQ(results, std::vector(320, PutResult::kStored));
  EXPECT_LE(most, (32 + 1 + 3) * kStoredBytes);
  EXPECT_EQ(Held(others), Picture(0, 60));
}

TEST_F(Quota, AnObjectThatIsLargerThanTheLimitIsRefusedAndEvictsNothing) {
  BootWithLimit(2);
  const Items items = Save(2);
  Item large = world().NewItem(kLimitedNamespace);
  large.size_bytes = kStoredBytes + 1;
  EXPECT_EQ(Put(large), PutResult::kRefused);
  EXPECT_EQ(Held(items), Picture(0, 2));
  --large.size_bytes;
  EXPECT_EQ(Put(large), PutResult::kStored);
}

TEST_F(Quota, AnAbandonedTicketsSpaceIsGivenBackAtOnceAndHoldsUpNoPut) {
  BootWithLimit(1, {.metas = 1});
  Hold([](const Packet& packet) { return packet.message->claim_answers_size() > 0; });
  BeginPut(world().NewItem(kLimitedNamespace), 50ms);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  EXPECT_EQ(Used(), kStoredBytes);
  const wire::ClaimAnswer ticket = held_.front().message->claim_answers(0);
  NodeHost& begun = NodeOf(ticket.targets(0));
  const auto reservation = Present(ticket, 0);
  ASSERT_GT(begun.Stats().reserved_bytes(), 0);

  RunFor(100ms);
  EXPECT_EQ(Used(), 0);
  EXPECT_EQ(begun.Stats().reserved_bytes(), 0);
  EXPECT_EQ(Present(ticket, 1), nullptr);
  StopHolding();
  EXPECT_EQ(Put(world().NewItem(kLimitedNamespace), 100ms), PutResult::kStored);
}

TEST_F(Quota, WhatIsRemovedUnderALeaseIsChargedUntilThatEndsAndEvictsNothing) {
  BootWithLimit(4, {.metas = 1, .memory_bytes = 100'000});
  const Items items = Save(4);
  ASSERT_EQ(Lookup(items[3]), StopReason::kNone);
  client().Remove(items[3].key.key, 1s, [](bool) {});
  RunFor(kTiming.lookup_lease / 2);
  EXPECT_EQ(Used(), 4 * kStoredBytes);
  Save(1);
  RunFor(kTiming.lookup_lease);
  EXPECT_EQ(Held(items), "###.");
  EXPECT_EQ(Used(), 4 * kStoredBytes);
}

TEST_F(Quota, AnOldTicketWorksIfItsClaimIsLiveAndOnlyOnce) {
  BootWithLimit(4, {.metas = 1});
  WatchTickets();
  Hold([](const Packet& packet) { return packet.message->claim_answers_size() > 0; });
  const Item item = world().NewItem(kLimitedNamespace);
  const auto& result = BeginPut(item);
  RunFor(kTiming.claim_term * 5 / 4);
  StopHolding();
  while (held_.size() > 1) held_.pop_back();
  Release();
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_EQ(result, PutResult::kStored);
  EXPECT_TRUE(Reached("old_ticket_waits_for_its_leader"));
  ASSERT_EQ(tickets_.size(), 1);

  client().Remove(item.key.key, 1s, [](bool) {});
  ASSERT_TRUE(RunUntil([&] { return ReplicasOf(item).empty(); }));
  EXPECT_EQ(Present(tickets_.begin()->second, 0), nullptr);
}

TEST_F(Quota, AChangeThatArrivesAgainUndoesNoLaterOne) {
  BootWithLimit(0);
  world().network.filter = [this](const Packet& packet) {
    if (packet.message->has_set_quota() && held_.empty()) held_.push_back(packet);
    return true;
  };
  Limit(kStoredBytes);
  Limit(0);
  Release();
  RunFor(1s);
  EXPECT_EQ(world().QuotaLimit(), 0);
}

}  // namespace
}  // namespace kvtarn::sim
