#include "sim/nemesis.h"

namespace kvtarn::sim {
namespace {

using wire::Message;

constexpr size_t kMostKeepsakes = 60;

bool HasVerdict(const Message& message, wire::Verdict::Outcome outcome) {
  return std::ranges::count(message.verdicts(), outcome, &wire::Verdict::outcome) > 0;
}

bool HasBatch(const Message& message, bool of_snapshot) {
  return std::ranges::any_of(message.replication().batches(), [&](const wire::LogBatch& batch) {
    return batch.is_part() == of_snapshot && !batch.entries().empty();
  });
}

constexpr auto kBaits = std::to_array<bool (*)(const Message&)>({
    [](const Message& message) { return !message.lookup_answers().empty(); },
    [](const Message& message) { return !message.claim_answers().empty(); },
    [](const Message& message) { return !message.publishes().empty(); },
    [](const Message& message) { return !message.publish_answers().empty(); },
    [](const Message& message) { return !message.removes().empty() || !message.clears().empty(); },
    [](const Message& message) { return !message.dones().empty(); },
    [](const Message& message) { return HasVerdict(message, wire::Verdict::PUBLISHED); },
    [](const Message& message) { return HasVerdict(message, wire::Verdict::FREE); },
    [](const Message& message) { return !message.replica_reports().empty(); },
    [](const Message& message) { return !message.evictions().empty(); },
    [](const Message& message) { return !message.inventory_requests().empty(); },
    [](const Message& message) { return !message.inventories().empty(); },
    [](const Message& message) { return !message.attacheds().empty(); },
    [](const Message& message) { return !message.copy_orders().empty(); },
    [](const Message& message) { return !message.copy_progress().empty(); },
    [](const Message& message) { return message.has_heartbeat(); },
    [](const Message& message) { return HasBatch(message, false); },
    [](const Message& message) { return HasBatch(message, true); },
    [](const Message& message) { return !message.replication().acks().empty(); },
    [](const Message& message) { return !message.replication().record().empty(); },
});

Weather DrawWeather(Scheduler& dice, double worst) {
  const auto rate = [&] {
    return dice.Chance(0.5) ? worst * dice.random().Fraction() * dice.random().Fraction() : 0;
  };
  return {.latency = dice.Spread(50us, 5ms),
          .loss = rate(),
          .repetition = rate(),
          .straggling = rate(),
          .longest_delay = dice.Spread(20ms, 3s),
          .garbling = dice.Chance(0.3) ? rate() : 0};
}

}  // namespace

Nemesis::Nemesis(World& world)
    : world_(world),
      dice_(world.scheduler),
      gap_(dice_.Spread(40ms, 700ms)),
      longest_(dice_.Spread(300ms, 6s)),
      keep_(dice_.Pick(kBaits)) {
  const std::pair<Fault, uint64_t> kinds[] = {
      {&Nemesis::StrandMeta, 6}, {&Nemesis::SplitRacks, 3},  {&Nemesis::Crash, 10},
      {&Nemesis::Pause, 8},      {&Nemesis::Isolate, 6},     {&Nemesis::CutLink, 8},
      {&Nemesis::Partition, 3},  {&Nemesis::Clog, 3},        {&Nemesis::ResetConnections, 4},
      {&Nemesis::Storm, 3},      {&Nemesis::DropKind, 5},    {&Nemesis::LoseEtcd, 6},
      {&Nemesis::CrashMetas, 2}, {&Nemesis::CutAllPower, 1}, {&Nemesis::RecoverPool, 1},
      {&Nemesis::Terminate, 3},  {&Nemesis::RestartNode, 8}, {&Nemesis::Retire, 2},
      {&Nemesis::Drain, 3},      {&Nemesis::Damage, 4},      {&Nemesis::Sicken, 2},
      {&Nemesis::Echo, 6},       {&Nemesis::Haunt, 6},       {&Nemesis::SplitMetas, 5},
      {&Nemesis::DelaySwaps, 4}, {&Nemesis::Crawl, 4},       {&Nemesis::Squeeze, 6}};
  while (faults_.empty()) {
    for (const auto& [fault, most] : kinds) {
      if (dice_.Chance(0.4)) faults_.insert(faults_.end(), dice_.Between(1, most), fault);
    }
  }
  world.network.on_sent.push_back([this](const Packet& packet) {
    Spring(packet, packet.from);
    if (packet.message->has_heartbeat()) {
      if (heartbeats_.size() == world_.metas.size()) heartbeats_.clear();
      heartbeats_.push_back(packet);
    }
    if (keepsakes_.size() < kMostKeepsakes && keep_(*packet.message)) {
      keepsakes_.push_back(packet);
      if (dice_.Chance(0.3)) keep_ = dice_.Pick(kBaits);
    }
  });
  world.network.on_received.push_back([this](const Packet& packet) { Spring(packet, packet.to); });
  world.etcd.on_changed.push_back([this](const meta::PoolRecord& before) {
    if (backup_.version == 0 || dice_.Chance(0.2)) backup_ = before;
    if (!std::exchange(ambush_etcd_, false)) return;
    Later(dice_.Spread(1us, 5ms), [this] { Strike(dice_.Pick(world_.metas)); });
  });
}

void Nemesis::Start() {
  world_.network.weather = DrawWeather(dice_, 0.15);
  if (dice_.Chance(0.4)) world_.etcd.flakiness = 0.4 * dice_.random().Fraction();
  if (dice_.Chance(0.4)) world_.etcd.staleness = dice_.random().Fraction();
  if (dice_.Chance(0.25)) unlucky_ = dice_.Pick(kBaits);
  world_.network.filter = [this](const Packet& packet) {
    const bool passes = Passes(packet);
    if (!passes) dice_.Trace("  held");
    return passes;
  };
  Plan();
  for (KeeperHost& keeper : world_.keepers) TroubleNearCopies(keeper, dice_.Between(0, 63));
}

// Each bit of `kinds` allows one kind of fault. Half of them are sprung as the keeper gives out a slot.
void Nemesis::TroubleNearCopies(KeeperHost& keeper, uint64_t kinds) {
  const auto strike = [this, &keeper, kinds](ClientHost& rank, uint64_t offset) {
    Process& victim = dice_.Chance(0.5) ? static_cast<Process&>(rank) : keeper;
    const uint64_t kind = kinds & 1 << dice_.Between(0, 5);
    if (kind & 1) Pause(victim);
    if (kind & 2) Stop(victim, Length() / 4);
    if (kind & 4) keeper.Damage(offset, dice_.Between(1, world_.settings.object_bytes));
    if (kind & 8) keeper.Damage(dice_.random().Below(world_.settings.near_bytes), 1);
    if (kind & 16) {
      const uint64_t limit = dice_.Between(0, world_.settings.near_bytes * 3 / 2);
      keeper.SetLimit(limit, /*pressed=*/limit % 2 == 0);
    }
    if (kind & 32) keeper.GarbleBoard();
  };
  Later(dice_.Between(0s, gap_), [this, &keeper, kinds, strike] {
    TroubleNearCopies(keeper, kinds);
    if (dice_.Chance(0.5)) return strike(*dice_.Pick(keeper.clients()), 0);
    keeper.on_answer = [this, strike, sprung = false](ClientHost& rank, const near::Note& answer) mutable {
      if (answer.kind == near::Note::Kind::kPong || std::exchange(sprung, true)) return;
      Later(dice_.Spread(1us, 5ms), [strike, &rank, offset = answer.offset] { strike(rank, offset); });
    };
  });
}

void Nemesis::Plan() {
  Later(dice_.Between(0s, 2 * gap_), [this] {
    keep_ = dice_.Pick(kBaits);
    if (dice_.Chance(0.5)) std::ranges::for_each(dice_.Pick(world_.nodes).disks(), &SimDisk::TakeImage);
    if (dice_.Chance(0.5)) {
      Strike(Anyone());
    } else if (dice_.Chance(0.8)) {
      bait_ = dice_.Pick(kBaits);
    } else {
      ambush_etcd_ = true;
    }
    Plan();
  });
}

void Nemesis::Spring(const Packet& packet, Process& victim) {
  if (bait_ == nullptr || !bait_(*packet.message) || dice_.Chance(0.5)) return;
  bait_ = nullptr;
  Later(dice_.Chance(0.5) ? 0s : dice_.Spread(1us, 5ms), [this, &victim] { Strike(victim); });
}

// Faults come in company.
void Nemesis::Strike(Process& victim) {
  (this->*dice_.Pick(faults_))(victim);
  if (dice_.Chance(0.3)) Later(dice_.Spread(10us, 300ms), [this] { Strike(Anyone()); });
}

Process& Nemesis::Anyone() {
  MetaHost* leader = world_.LeaderOf(static_cast<ShardId>(dice_.random().Below(world_.settings.shards)));
  if (leader != nullptr && dice_.Chance(0.3)) return *leader;
  if (dice_.Chance(0.1)) return dice_.Pick(world_.clients);
  return dice_.Chance(0.45) ? static_cast<Process&>(dice_.Pick(world_.metas)) : dice_.Pick(world_.nodes);
}

Duration Nemesis::Length() {
  return dice_.Chance(0.4) ? dice_.Spread(1ms, longest_) : dice_.Between(1ms, longest_);
}

void Nemesis::Later(Duration delay, std::function<void()> action) {
  dice_.After(delay, [this, action = std::move(action)] {
    if (!stopped_) action();
  });
}

// ---- Processes ----

void Nemesis::Stop(Process& victim, Duration length) {
  dice_.Chance(0.6) ? victim.Kill() : victim.CutPower();
  Later(length, [&victim] { victim.Start(); });
}

void Nemesis::Crash(Process& victim) {
  Stop(victim, Length());
  auto* node = dynamic_cast<NodeHost*>(&victim);
  if (node == nullptr || world_.settings.ssd_bytes == 0 || dice_.Chance(0.4)) return;
  SimDisk& disk = dice_.Pick(node->disks());
  if (dice_.Chance(1.0 / 3)) return disk.Tear();
  dice_.Chance(0.3) ? disk.Wipe() : disk.RollBack(/*bytes_too=*/dice_.Chance(0.6));
}

void Nemesis::Pause(Process& victim) {
  dice_.Chance(0.5) ? victim.Pause() : victim.Freeze();
  Later(Length(), [&victim] { victim.Resume(); });
}

void Nemesis::CrashMetas(Process&) {
  for (MetaHost& server : world_.metas) {
    if (dice_.Chance(0.9)) Stop(server, Length() / 2);
  }
}

void Nemesis::CutAllPower(Process&) {
  for (Process* process : world_.network.processes()) {
    process->CutPower();
    Later(Length() / 2, [process] { process->Start(); });
  }
}

// ---- The network and etcd ----

void Nemesis::Sever(Process& from, Process& to, Duration length) {
  if (&from == &to) return;
  dice_.Trace(from.name(), " cannot reach ", to.name(), " until ", ToSeconds(dice_.now() + length));
  world_.network.Cut(from, to);
  Later(length, [this, &from, &to] { world_.network.Mend(from, to); });
}

void Nemesis::Isolate(Process& victim) {
  const Duration length = Length();
  const uint64_t ways = dice_.Between(0, 3);
  for (Process* other : world_.network.processes()) {
    if (ways != 0) Sever(victim, *other, length);
    if (ways != 1) Sever(*other, victim, length);
  }
}

void Nemesis::CutLink(Process& victim) {
  Process& other = Anyone();
  const Duration length = Length();
  Sever(victim, other, length);
  if (dice_.Chance(0.5)) Sever(other, victim, length);
}

void Nemesis::Partition(Process& victim) {
  std::vector<Process*> sides[2] = {{&victim}, {}};
  for (Process* process : world_.network.processes()) {
    if (process != &victim) sides[dice_.Chance(0.5)].push_back(process);
  }
  const Duration length = Length();
  for (Process* here : sides[0]) {
    for (Process* there : sides[1]) {
      Sever(*here, *there, length);
      Sever(*there, *here, length);
    }
  }
}

// A metadata server keeps its peers and etcd, and loses clients or nodes, in one direction or in both.
void Nemesis::StrandMeta(Process&) {
  MetaHost& server = dice_.Pick(world_.metas);
  const Duration length = Length();
  const uint64_t ways = dice_.Between(0, 3);
  const double share = dice_.Chance(0.5) ? 1 : 0.5;
  for (Process* caller : world_.Callers()) {
    if (!dice_.Chance(share)) continue;
    if (ways != 0) Sever(server, *caller, length);
    if (ways != 1) Sever(*caller, server, length);
  }
}

// Clients and nodes fall into two sides, both of which keep the metadata servers.
void Nemesis::SplitRacks(Process&) {
  std::vector<Process*> sides[2];
  for (Process* caller : world_.Callers()) sides[dice_.Chance(0.3)].push_back(caller);
  const Duration length = Length();
  const bool both_ways = dice_.Chance(0.7);
  for (Process* here : sides[0]) {
    for (Process* there : sides[1]) {
      Sever(*here, *there, length);
      if (both_ways) Sever(*there, *here, length);
    }
  }
}

// Cuts off several processes one by one. They come back in another order.
void Nemesis::Clog(Process&) {
  for (Process* process : world_.network.processes()) {
    if (dice_.Chance(0.4)) Later(Length() / 4, [this, process] { Isolate(*process); });
  }
}

void Nemesis::ResetConnections(Process& victim) {
  for (Process* other : world_.network.processes()) {
    if (dice_.Chance(0.7)) world_.network.Reset(victim, *other);
    if (dice_.Chance(0.7)) world_.network.Reset(*other, victim);
  }
}

void Nemesis::Storm(Process&) {
  world_.network.weather = DrawWeather(dice_, 0.7);
  Later(Length(), [this] { world_.network.weather = DrawWeather(dice_, 0.1); });
}

// The link of one process, or of every node, becomes slow or faulty or both.
void Nemesis::Squeeze(Process& victim) {
  Port port{.queue = dice_.Spread(2ms, 500ms),
            .packet_bytes = 50 + world_.settings.object_bytes / dice_.Between(1, 12)};
  if (dice_.Chance(0.6)) port.bytes_per_s = 5000 << dice_.Between(0, 6);
  if (port.bytes_per_s == 0 || dice_.Chance(0.3)) port.loss = 0.4 * dice_.random().Fraction();
  const Duration length = 2 * Length();
  const auto squeeze = [&](Process& process) {
    world_.network.ports.Shape(process, port);
    Later(length, [this, &process] { world_.network.ports.Mend(process); });
  };
  dice_.Chance(0.5) ? squeeze(victim) : void(std::ranges::for_each(world_.nodes, squeeze));
}

void Nemesis::DropKind(Process& victim) {
  blocks_.push_back(
      {dice_.Pick(kBaits), dice_.Chance(0.5) ? &victim : nullptr, dice_.now() + Length(), dice_.Chance(0.6)});
}

bool Nemesis::Passes(const Packet& packet) {
  if (unlucky_ != nullptr && unlucky_(*packet.message) && dice_.Chance(0.7)) return false;
  std::erase_if(blocks_, [&](const Block& block) { return dice_.now() >= block.until; });
  for (const Block& block : blocks_) {
    const bool involved = block.at == nullptr || &packet.from == block.at || &packet.to == block.at;
    if (!involved || !block.kind(*packet.message)) continue;
    if (block.delivers) {
      Later(block.until - dice_.now() + dice_.Spread(1us, 100ms),
            [this, packet] { world_.network.Deliver(packet); });
    }
    return false;
  }
  return true;
}

// Messages from long ago arrive again.
void Nemesis::Echo(Process&) {
  for (const Packet& packet : keepsakes_) {
    if (dice_.Chance(0.5))
      Later(dice_.Spread(1us, 300ms), [this, packet] { world_.network.Deliver(packet); });
  }
}

// Heartbeats arrive from a life of a node that ended before the run. The node gets new sessions, and keeps
// its memory.
void Nemesis::Haunt(Process&) {
  const uint64_t incarnation = dice_.random().Next();
  for (Packet packet : std::exchange(heartbeats_, {})) {
    dice_.Trace(packet.to.name(), " hears from an earlier ", packet.from.name());
    packet.message = std::make_shared<wire::Message>(*packet.message);
    packet.message->mutable_heartbeat()->set_incarnation(incarnation);
    packet.from_life = {};
    world_.network.Deliver(packet);
  }
}

void Nemesis::LoseEtcd(Process& victim) {
  const Duration length = Length();
  const double share = dice_.Chance(0.4) ? 1 : 0.3;
  for (MetaHost& server : world_.metas) {
    if (&server != &victim && !dice_.Chance(share)) continue;
    dice_.Trace(server.name(), " cannot reach etcd until ", ToSeconds(dice_.now() + length));
    world_.etcd.Cut(server);
    Later(length, [this, &server] { world_.etcd.Mend(server); });
  }
}

// Some metadata servers lose etcd and their peers at once, and may keep their clients and nodes.
void Nemesis::SplitMetas(Process& victim) {
  const Duration length = Length();
  std::vector<MetaHost*> sides[2];
  for (MetaHost& server : world_.metas) sides[&server == &victim || dice_.Chance(0.4)].push_back(&server);
  for (MetaHost* stranded : sides[1]) {
    dice_.Trace(stranded->name(), " cannot reach etcd until ", ToSeconds(dice_.now() + length));
    world_.etcd.Cut(*stranded);
    Later(length, [this, stranded] { world_.etcd.Mend(*stranded); });
    for (MetaHost* other : sides[0]) {
      Sever(*stranded, *other, length);
      Sever(*other, *stranded, length);
    }
  }
  for (MetaHost* other : sides[0]) Sever(world_.clients.back(), *other, length);
}

// Reads work, while swaps time out and land later.
void Nemesis::DelaySwaps(Process&) {
  world_.etcd.intercept = [this, until = dice_.now() + Length() / 2](Process&, const auto&,
                                                                     const auto& landing) {
    if (dice_.now() >= until) return false;
    Later(until - dice_.now() + dice_.Spread(1us, 30ms), landing);
    return true;
  };
}

// ---- Operators ----

void Nemesis::RecoverPool(Process&) {
  if (backup_.version == 0 || !recovers_) return;
  world_.Recover(backup_);
  for (MetaHost& server : world_.metas) Later(Length() / 2, [&server] { server.Start(); });
}

void Nemesis::Terminate(Process&) {
  MetaHost& server = dice_.Pick(world_.metas);
  dice_.Trace(server.name(), " is asked to stop");
  server.Terminate();
  Later(Length(), [&server] { server.Start(); });
}

void Nemesis::RestartNode(Process& victim) {
  auto* named = dynamic_cast<NodeHost*>(&victim);
  NodeHost& node = named != nullptr ? *named : dice_.Pick(world_.nodes);
  node.Terminate(/*back_within=*/dice_.Chance(0.5) ? Length() : 0s);
  if (dice_.Chance(0.2)) node.ShrinkKeptMemory(dice_.random().Fraction());
  Later(Length(), [&node] { node.Start(); });
}

void Nemesis::Retire(Process&) {
  MetaHost& server = dice_.Pick(world_.metas);
  world_.Retire(server, dice_.Pick(world_.metas), /*dead=*/false);
  Later(Length(), [&server] { server.Start(); });
}

void Nemesis::Drain(Process&) {
  NodeHost& node = dice_.Pick(world_.nodes);
  node.SetDraining(true);
  Later(Length(), [&node] { node.SetDraining(false); });
}

// ---- Payload ----

void Nemesis::Damage(Process&) {
  NodeHost& node = dice_.Pick(world_.nodes);
  if (!node.held().empty()) node.Damage(*dice_.Pick(node.held()));
}

void Nemesis::Sicken(Process&) {
  NodeHost& node = dice_.Pick(world_.nodes);
  if (node.up() && world_.settings.ssd_bytes > 0)
    dice_.Pick(node.disks()).Sicken(0.05 + dice_.random().Fraction(), dice_.Chance(0.4));
}

void Nemesis::Crawl(Process&) {
  NodeHost& node = dice_.Pick(world_.nodes);
  node.step_bytes = 1 + world_.settings.object_bytes / dice_.Between(1, 8);
  node.step_pause = dice_.Spread(2ms, 600ms);
  dice_.Trace(node.name(), " crawls");
  Later(Length(), [&node] {
    node.step_bytes = UINT32_MAX;
    node.step_pause = {};
  });
}

}  // namespace kvtarn::sim
