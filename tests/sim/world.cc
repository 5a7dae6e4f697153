#include "sim/world.h"

#include "launch/restart_check.h"
#include "launch/tally.h"
#include "meta/control/give_back.h"
#include "meta/control/recovery.h"

namespace kvtarn::sim {

World::World(uint64_t seed, const Settings& chosen, bool tracing) : Stage(seed, chosen, tracing) {
  simulated_block_bytes = settings.block_bytes;
  simulated_granule_bytes = 1;
  meta::simulated_memory_bounds = {};
  if (tracing) scheduler.Trace("seed ", seed, ": ", settings.Describe());
  for (const Address& address : MetaAddresses()) metas.emplace_back(*this, address);
  for (uint32_t i = 0; i < settings.nodes; ++i) nodes.emplace_back(*this, absl::StrCat("node", i));
  for (uint32_t i = 0; i < settings.clients; ++i) clients.emplace_back(*this, absl::StrCat("client", i));
  if (settings.near == Settings::Near::kNone) return;
  for (uint32_t i = 0; i < settings.keepers; ++i) keepers.emplace_back(*this, absl::StrCat("keeper", i));
  for (uint32_t i = 0; i < settings.clients; ++i) keepers[i % settings.keepers].Serve(clients[i]);
}

World::~World() {
  scheduler.StopTracing();
  for (Process* process : network.processes()) process->CutPower();
}

Item World::NewItem(NamespaceId name_space) {
  Random& random = scheduler.random();
  return {{{name_space, random.Below(1'000'000), random.Below(1'000'000)}, {random.Next(), random.Next()}},
          settings.object_bytes};
}

std::vector<Item> World::NewGroup(size_t keys, uint32_t size_bytes, NamespaceId name_space) {
  std::vector<Item> group;
  for (size_t i = 0; i < keys; ++i) {
    Item& item = group.emplace_back(NewItem(name_space));
    item.size_bytes = size_bytes;
    item.key.grouped = true;
    item.key.key.high = group.front().key.key.high + i * (kShardBits + 1) * settings.shards;
  }
  return group;
}

MetaHost* World::LeaderOf(ShardId shard) {
  const meta::PoolRecord& record = etcd.record();
  const meta::ServerRecord* server =
      record.shards.empty() ? nullptr : record.Server(record.shards[Raw(shard)].leader);
  return server == nullptr ? nullptr : static_cast<MetaHost*>(network.Find(server->address));
}

std::vector<Process*> World::Callers() {
  std::vector<Process*> callers;
  for (ClientHost& client : clients) callers.push_back(&client);
  for (NodeHost& node : nodes) callers.push_back(&node);
  return callers;
}

void World::Heal() {
  scheduler.Trace("all is healed");
  network.MendAll();
  network.weather = {};
  network.ports.MendAll();
  network.filter = nullptr;
  etcd.MendAll();
  etcd.flakiness = etcd.staleness = 0;
  etcd.intercept = nullptr;
  for (Process* process : network.processes()) {
    process->Resume();
    process->Start();
  }
  for (NodeHost& node : nodes) {
    if (std::ranges::any_of(node.disks(), &SimDisk::sick)) node.Kill();  // Its disk is replaced.
    node.Start();
    node.SetDraining(false);
    node.step_bytes = UINT32_MAX;
    node.step_pause = {};
  }
}

void World::Recover(const meta::PoolRecord& backup) {
  scheduler.Trace("the pool is recovered");
  for (MetaHost& server : metas) server.Kill();
  meta::PoolRecord record = backup;
  record.BeginEra(scheduler.random().Next(), etcd.record().version);
  meta::GiveBack(etcd.record(), record);
  record.Succeed(backup);
  record = meta::Recovered(record, scheduler.random().Next());
  record.holding = false;
  etcd.Overwrite(record);
}

bool World::ReleaseHold(uint64_t hold) {
  const auto refusal = std::make_shared<std::optional<std::string>>();
  network.on_sent.push_back([refusal](const Packet& packet) {
    if (packet.message->has_release_answer()) *refusal = packet.message->release_answer().refusal();
  });
  for (int tries = 0; tries < 30 && !*refusal; ++tries) {
    auto message = std::make_unique<wire::Message>();
    message->mutable_release_hold()->set_hold(hold);
    network.Send(clients.front(), scheduler.Pick(metas).name(), std::move(message));
    scheduler.RunUntil(6s, [&] { return refusal->has_value(); });
  }
  return *refusal == "";
}

void World::Retire(MetaHost& server, MetaHost& through, bool dead) {
  scheduler.Trace(server.name(), dead ? " is declared dead" : " is retired");
  auto message = std::make_unique<wire::Message>();
  message->mutable_retire()->set_server(server.name());
  message->mutable_retire()->set_dead(dead);
  network.Send(clients.front(), through.name(), std::move(message));
}

void World::RetireDead(NodeHost& node) {
  scheduler.Trace(node.name(), " is declared dead");
  // Another order may overtake it, and a server may be down, so the command asks again.
  for (size_t turn = 0; turn < 2 * metas.size(); ++turn) {
    scheduler.After(turn * settings.timing.resend, [this, &node, turn, as_of = etcd.record().version] {
      const auto order = etcd.record().orders.find(node.name());
      if (order == etcd.record().orders.end() || order->second.given_in <= as_of)
        node.Order(wire::NodeOrder::RETIRE, metas[turn % metas.size()].name());
    });
  }
}

launch::Survey World::TakeSurvey() {
  const auto answers = [&](const Process& server) {
    return server.running() && !network.IsCut(clients.front(), server) &&
           !network.IsCut(server, clients.front());
  };
  launch::Survey survey;
  for (const MetaHost& server : metas) {
    survey.meta.push_back({.name = server.name(), .address = server.name(), .up = answers(server)});
    if (answers(server)) survey.meta.back().status = server.Status();
  }
  launch::TallyMap(survey);
  launch::ShardReports reports;
  launch::AddLeadersReports(survey, reports);
  launch::TallyShardsAndNodes(reports, survey);
  for (wire::NodeStatus& listed : survey.nodes) {
    if (!listed.up()) continue;
    auto& node = static_cast<NodeHost&>(*network.Find(listed.name()));
    launch::TallyNode(answers(node) ? node.node().Status(node.Now()) : wire::NodeStatus(), listed, survey);
  }
  return survey;
}

bool World::MayRestart(const std::set<std::string>& names) {
  const absl::StatusOr<std::string> objection = launch::ObjectionToRestart(TakeSurvey(), names);
  return objection.ok() && objection->empty();
}

void World::SetQuota(MetaHost& through, uint64_t limit_bytes) {
  scheduler.Trace("the quota is to be ", limit_bytes);
  auto message = std::make_unique<wire::Message>();
  message->mutable_set_quota()->set_pattern(kLimitedPattern);
  message->mutable_set_quota()->set_limit_bytes(limit_bytes);
  message->mutable_set_quota()->set_as_of(etcd.record().version);
  network.Send(clients.front(), through.name(), std::move(message));
}

void World::SetMaxAge(MetaHost& through, Duration age) {
  scheduler.Trace("the greatest age is to be ", ToSeconds(age));
  auto message = std::make_unique<wire::Message>();
  message->mutable_set_quota()->set_pattern(kLimitedPattern);
  message->mutable_set_quota()->mutable_max_age()->set_age_us(ToMicros(age));
  message->mutable_set_quota()->set_as_of(etcd.record().version);
  network.Send(clients.front(), through.name(), std::move(message));
}

uint64_t World::QuotaLimit() const {
  return etcd.record().quotas.empty() ? 0 : etcd.record().quotas.at(kLimitedPattern);
}

// An object that can be read counts with the replicas that repair will give it, and any other with its
// pieces.
uint64_t World::BytesHeld(NamespaceId name_space) const {
  absl::flat_hash_map<const ObjectFacts*, uint64_t> piece_bytes;
  absl::flat_hash_map<const ObjectFacts*, absl::flat_hash_set<uint32_t>> pieces;
  for (const NodeHost& node : nodes) {
    for (const ReplicaFacts* replica : node.held()) {
      if (replica->object->key.name_space != name_space) continue;
      pieces[replica->object].insert(replica->piece());
      if (replica->confirmed_at != kNotYet) piece_bytes[replica->object] = replica->RightBytes().size();
    }
  }
  uint64_t bytes = 0;
  for (const auto& [object, each] : piece_bytes) {
    const size_t held = pieces[object].size();
    bytes += each * (held < object->data_pieces ? held : object->wanted_replicas);
  }
  return bytes;
}

bool World::Ready() {
  const auto attached = [](NodeHost& node) {
    return !node.up() || node.node().Status(node.Now()).unattached_shards() == 0;
  };
  if (!std::ranges::all_of(nodes, attached)) return false;
  const auto nodes_up = std::ranges::count_if(nodes, &Process::up);
  uint32_t ready = 0;
  for (const MetaHost& server : metas) {
    if (!server.running()) continue;
    const wire::MetaStatus status = server.Status();
    if (std::ranges::count_if(status.nodes(), &wire::NodeStatus::up) != nodes_up) return false;
    for (const auto& shard : status.leads()) {
      ready += LeaderOf(ShardId{shard.id()}) == &server && shard.settled() &&
               static_cast<uint32_t>(shard.in_sync_size()) >= shard.wanted_copies();
    }
  }
  return ready == settings.shards;
}

uint64_t World::Total(uint64_t (wire::MetaStatus::Shard::*count)() const) {
  uint64_t objects = 0;
  for (const MetaHost& server : metas) {
    if (!server.running()) continue;
    const wire::MetaStatus status = server.Status();
    for (const auto& shard : status.leads()) objects += (shard.*count)();
  }
  return objects;
}

void World::RunFor(Duration duration) {
  for (const Time end = scheduler.now() + duration; scheduler.now() < end && scheduler.failure().empty();) {
    scheduler.RunFor(std::min<Duration>(end - scheduler.now(), 100ms));
    for (NodeHost& node : nodes) node.Scrub();
  }
}

bool World::Await(Duration limit, const std::function<bool()>& condition) {
  for (const Time end = scheduler.now() + limit; !condition(); scheduler.RunFor(40ms)) {
    if (scheduler.now() >= end || !scheduler.failure().empty()) return false;
  }
  return true;
}

template <typename Result>
Result World::Wait(const std::function<void(std::function<void(Result)>)>& call, Duration timeout,
                   Result otherwise) {
  const auto result = std::make_shared<std::optional<Result>>();
  call([result](Result value) { *result = value; });
  scheduler.RunUntil(2 * timeout, [&] { return result->has_value(); });
  return result->value_or(otherwise);
}

PutResult World::Put(ClientHost& client, const Item& item, Duration timeout) {
  return Wait<PutResult>(
      [&](auto done) { client.Publish({item}, timeout, [done](auto results) { done(results[0]); }); },
      timeout, PutResult::kUnknown);
}

StopReason World::Get(ClientHost& client, const Item& item, Duration timeout) {
  return Wait<StopReason>(
      [&](auto done) {
        client.Restore({{item.key, 0}}, timeout, [done](auto result) { done(result.stopped_by); });
      },
      timeout, StopReason::kTimeout);
}

bool World::ConfirmsRemove(ClientHost& client, const Item& item, Duration timeout) {
  return Wait<bool>([&](auto done) { client.Remove(item.key.key, timeout, done); }, timeout, false);
}

bool World::ConfirmsClear(ClientHost& client, NamespaceId name_space, Duration timeout) {
  return Wait<bool>([&](auto done) { client.Clear(name_space, timeout, done); }, timeout, false);
}

bool World::LookUpEach(ClientHost& client, const std::vector<Item>& items) {
  const Time began_at = scheduler.now();
  Wait<bool>([&](auto done) { client.Lookup(items, 1s, [done](auto) { done(true); }); }, 1s, false);
  return std::ranges::all_of(items, [&](const Item& item) {
    return history.SaidHeld(item.key.key, began_at) || history.SaidVacant(item.key.key, began_at);
  });
}

StopReason World::Lookup(ClientHost& client, const Item& item, Duration timeout) {
  return Wait<StopReason>(
      [&](auto done) { client.Lookup({item}, timeout, [done](auto result) { done(result.stopped_by); }); },
      timeout, StopReason::kTimeout);
}

}  // namespace kvtarn::sim
