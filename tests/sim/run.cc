#include "sim/run.h"

#include "sim/ailing_drives.h"
#include "sim/nemesis.h"
#include "sim/operator.h"
#include "sim/restores.h"
#include "sim/stuck_nodes.h"
#include "sim/workload.h"
#include "wire/convert.h"

namespace kvtarn::sim {
namespace {

constexpr uint64_t kAilingEvery = 8;  // Seeds, of which one has a second run.
constexpr uint64_t kStuckEvery = 24;  // Likewise, but other seeds.

// The slowest ways back, end to end: a server that is shunned for the longest time, a challenge that goes
// unanswered, a node that is given up and a shard that is rebuilt. Stragglers take up to 3 s to die out.
Duration RecoveryBound(const Timing& timing) {
  return 3s + (16 + 10 + 8) * timing.copy_silence + timing.node_absent + 2 * timing.grace;
}

// Tries until it succeeds.
void Require(World& world, const std::string& what, const std::function<bool()>& attempt) {
  const auto supervised = [&] {
    for (MetaHost& server : world.metas)
      server.Start();  // It may have been told to stop before the faults ended.
    return attempt();
  };
  if (!world.Await(RecoveryBound(world.settings.timing), supervised)) world.scheduler.Fail("liveness", what);
}

// Each client and node keeps one metadata server, and may lose any of the others, in one direction or in
// both. That must not stop the pool, however long it lasts.
void CheckPartialPartition(World& world) {
  Scheduler& dice = world.scheduler;
  const auto ready = [&] { return std::ranges::all_of(world.metas, &Process::up) && world.Ready(); };
  Require(world, "the pool does not become ready", ready);
  for (Process* caller : world.Callers()) {
    const MetaHost* kept = &dice.Pick(world.metas);
    for (MetaHost& server : world.metas) {
      if (&server == kept || dice.Chance(0.3)) continue;
      const uint64_t ways = dice.Between(0, 3);
      dice.Trace(caller->name(), " loses ", server.name(), " for good, in way ", ways);
      if (ways != 0) world.network.Cut(server, *caller);
      if (ways != 1) world.network.Cut(*caller, server);
    }
  }
  world.RunFor(2 * world.settings.timing.node_absent);
  Require(world, "nodes stay absent in a partial partition", ready);
  for (ClientHost& client : world.clients) {
    Require(world, client.name() + " cannot use the pool in a partial partition", [&] {
      const Item item = world.NewItem();
      return world.Put(client, item, 1s) == PutResult::kStored &&
             world.Get(client, item, 1s) == StopReason::kNone;
    });
  }
}

// A replica that no index lists is of no use, and no Clear can reach it. So in the end none may be left. This
// asks as an operator would, since a lookup would take a lease.
void CheckNothingLeaks(World& world) {
  struct Heard {
    bool answer = false;
    std::set<ReplicaId> listed;
  };
  const auto heard = std::make_shared<Heard>();
  world.network.on_sent.push_back([heard](const Packet& packet) {
    heard->answer |= packet.message->has_explanation();
    for (const auto& replica : packet.message->explanation().replicas())
      heard->listed.insert(ReplicaId{replica.location().replica()});
  });
  const auto listed_or_gone = [&](const ReplicaFacts* replica) {
    const MetaHost* leader = world.LeaderOf(ShardOf(replica->object->key, world.settings.shards));
    for (const Key& key : replica->object->keys) {
      if (leader == nullptr || heard->listed.contains(replica->id)) break;
      auto message = std::make_unique<wire::Message>();
      ToWire(key, message->mutable_explain()->mutable_key());
      heard->answer = false;
      world.network.Send(world.clients.front(), leader->name(), std::move(message));
      world.scheduler.RunUntil(1s, [&] { return heard->answer; });
    }
    return !replica->held || heard->listed.contains(replica->id);
  };
  Require(world, "a node keeps a replica that no index lists", [&] {
    heard->listed.clear();
    return std::ranges::all_of(world.nodes, [&](const NodeHost& node) {
      return std::ranges::all_of(std::vector(node.held()), listed_or_gone);
    });
  });
}

RunResult RunOperated(uint64_t seed, const RunOptions& options) {
  World world(seed, Operator::DrawSettings(seed), options.tracing);
  Scheduler& scheduler = world.scheduler;
  world.network.digest_messages = options.digest_messages;
  world.Heal();
  Require(world, "the pool does not become ready", [&] { return world.Ready(); });
  if (scheduler.Chance(0.5)) world.network.weather = {.latency = 2ms, .loss = 0.02, .repetition = 0.02};
  Operator person(world);
  for (uint64_t acts = scheduler.Between(3, 10); acts > 0; --acts) person.Act();
  person.CheckEnd();
  return {scheduler.failure(), scheduler.digest(), scheduler.events(), scheduler.now()};
}

}  // namespace

void CheckRecovery(World& world, const std::vector<Item>& items) {
  world.Heal();
  ClientHost& client = world.clients.front();
  Require(world, "the pool does not become ready", [&] { return world.Ready(); });
  // Before anybody reads, since a reader would find the damage for the node.
  Require(world, "damage on an SSD stays unnoticed",
          [&] { return std::ranges::all_of(world.nodes, &NodeHost::Scrubbed); });
  // A repair that would have to evict beside nodes with room may wait for Puts, if its server says so.
  const auto mended = [&](uint64_t objects_left) {
    const auto waits = [](const MetaHost& server) {
      if (!server.running()) return false;
      const wire::MetaStatus status = server.Status();
      return status.counters().contains("waits_for_room") && status.counters().at("waits_for_room") > 0;
    };
    if (objects_left > 0 && std::ranges::any_of(world.metas, waits)) world.Put(client, world.NewItem(), 1s);
    return objects_left == 0;
  };
  const auto replicated = [&] { return world.Ready() && mended(world.UnderReplicated()); };
  Require(world, "objects stay short of replicas", replicated);
  Require(world, "objects stay in too few racks", [&] { return mended(world.RackExposed()); });
  Require(world, "a tenant stays over its quota", [&] {
    return world.QuotaLimit() == 0 || world.BytesHeld(kLimitedNamespace) <= world.QuotaLimit();
  });
  // Lookups wait for repairs, because their leases could leave no room for those.
  Require(world, "the index and the nodes do not come to agree", [&] {
    const auto sound = [&](const Item& item) { return world.history.LastAnswerWasSound(item.key.key); };
    return items.empty() ||
           (replicated() && world.LookUpEach(client, items) && std::ranges::all_of(items, sound));
  });
  CheckNothingLeaks(world);
  // A backup that has drifted from its leader shows only when it takes over.
  if (!items.empty() && world.settings.metas > 1 && world.scheduler.Chance(0.3)) {
    if (MetaHost* leader = world.LeaderOf(ShardId{})) leader->Kill();
    Require(world, "a failover does not end", [&] { return world.LookUpEach(client, items); });
  }
  // Reading every key would take longer than the rest of the run.
  for (const Item& item : std::span(items).first(std::min<size_t>(items.size(), 6))) {
    // No object can be stored under a quota that is smaller than it is. A parity takes no more than a copy.
    const uint32_t copies =
        client.settings.replicas != 0 ? client.settings.replicas : world.settings.replicas;
    const uint32_t parities =
        client.settings.parities != 0 ? client.settings.parities : world.settings.shape.parities;
    const uint64_t space = item.size_bytes * (copies != 0 ? copies : 1 + parities);
    const auto refusals = [&] {
      uint64_t total = 0;
      for (const MetaHost& server : world.metas) {
        if (!server.running()) continue;
        const wire::MetaStatus status = server.Status();
        if (status.counters().contains("claims_refused_quota"))
          total += status.counters().at("claims_refused_quota");
      }
      return total;
    };
    const uint64_t refused_before = refusals();
    Require(world, absl::StrCat("key ", item.key.key.high, " can be neither read nor written"), [&] {
      if (refusals() > refused_before && item.key.key.name_space == kLimitedNamespace &&
          world.QuotaLimit() != 0 && world.QuotaLimit() < space)
        world.SetQuota(world.scheduler.Pick(world.metas), space);
      return world.Get(client, item, 1s) == StopReason::kNone ||
             world.Put(client, item, 1s) == PutResult::kStored;
    });
  }

  Require(world, "space stays reserved or pinned",
          [&] { return std::ranges::all_of(world.nodes, &NodeHost::Tidy); });

  Require(world, "freed bytes stay on an SSD", [&] {
    return std::ranges::all_of(
        world.nodes, [](NodeHost& node) { return std::ranges::all_of(node.disks(), &SimDisk::IsWiped); });
  });
  Require(world, "a slot stays pinned",
          [&] { return std::ranges::all_of(world.keepers, &KeeperHost::idle); });

  // It fits only on a node from which everything else has been evicted.
  if (world.settings.replicas == 0) {
    client.Kill();
    client.settings.replicas = 2;
    client.settings.parities = 0;
    client.Start();
  }
  Item giant = world.NewItem();
  giant.size_bytes = world.nodes.front().Stats().memory_bytes();
  Require(world, "a node cannot be emptied", [&] {
    giant.key = world.NewItem().key;
    return world.Put(client, giant, 1s) == PutResult::kStored;
  });
}

RunResult Run(uint64_t seed, const RunOptions& options) {
  if (options.restored) return RunRestored(seed, options);
  if (options.operated) return RunOperated(seed, options);
  World world(seed, Settings::Draw(seed), options.tracing);
  Scheduler& scheduler = world.scheduler;
  world.network.digest_messages = options.digest_messages;
  world.etcd.latency = scheduler.Spread(300us, 10ms);
  world.etcd.timeout = scheduler.Between(50ms, 400ms);
  Workload workload(world);
  Nemesis nemesis(world);

  for (Process* process : world.network.processes()) {
    scheduler.After(scheduler.Spread(1us, 30ms), [process] { process->Start(); });
  }
  // Most runs get to a full pool before the trouble starts.
  world.calm = scheduler.Chance(0.9) && world.Await(2s, [&] { return world.Ready(); });
  workload.Start();
  scheduler.RunFor(scheduler.Between(0ms, scheduler.Chance(0.05) ? 5s : 400ms));
  world.calm = false;
  nemesis.Start();
  world.RunFor(nemesis.length());
  nemesis.Stop();
  workload.Stop();

  CheckRecovery(world, workload.items());
  if (world.metas.size() > 1 && scheduler.Chance(0.1)) CheckPartialPartition(world);
  if (const bool ailing = seed % kAilingEvery == 0;
      (ailing || seed % kStuckEvery == 1) && scheduler.failure().empty()) {
    const RunResult second = ailing ? RunWithAilingDrives(seed, options) : RunWithStuckNodes(seed, options);
    if (!second.failure.empty()) return second;
    scheduler.Digest(second.digest);
  }
  return {scheduler.failure(), scheduler.digest(), scheduler.events(), scheduler.now()};
}

}  // namespace kvtarn::sim
