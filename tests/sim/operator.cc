#include "sim/operator.h"

#include "launch/problems.h"
#include "node/ssd/disk.h"

namespace kvtarn::sim {
namespace {

constexpr uint32_t kMostObjects = 12;

}  // namespace

Settings Operator::DrawSettings(uint64_t seed) {
  Scheduler dice(~seed, false);
  Settings settings{.timing = Settings::Draw(seed).timing};
  settings.metas = dice.Chance(0.7) ? 3 : 1;
  settings.racks = dice.Chance(0.3) ? 0 : dice.Between(2, 7);
  settings.nodes = std::max(settings.racks, 3u) * dice.Between(1, 2) + dice.Between(0, 1);
  settings.clients = 1;
  settings.shards = dice.Between(1, 3);
  settings.replicas = dice.Chance(0.75) ? 0 : dice.Between(2, 3);
  // One node could hold a whole copy of everything: in memory, or mostly on SSD.
  settings.memory_bytes = 2 * kMostObjects * settings.object_bytes;
  if (dice.Chance(0.5)) {
    settings.memory_bytes = 4 * settings.object_bytes;
    settings.ssd_bytes = 3 * kMostObjects * node::kSectorBytes;
  }
  if (settings.replicas == 0 && settings.nodes >= 6 && dice.Chance(0.4))
    settings.shape = {.parities = 2, .most_data_pieces = dice.Chance(0.3) ? 4u : 0u};
  return settings;
}

void Operator::Act() {
  constexpr auto kActions =
      std::to_array({&Operator::Store, &Operator::Restart, &Operator::Restart, &Operator::Restart,
                     &Operator::Relabel, &Operator::LoseARackOfAHealthyPool, &Operator::Drain,
                     &Operator::RestartMeta, &Operator::HaveAnAccident});
  (this->*(items_.empty() ? &Operator::Store : dice_.Pick(kActions)))();
  world_.RunFor(dice_.Chance(0.5) ? dice_.Spread(10us, UntilGivenUp())
                                  : dice_.Between(0s, 2 * UntilGivenUp()));
}

// ---- What it does ----

void Operator::Store() {
  // A ticket is held to the labels that the nodes have now, which the leaders must first have heard.
  if (relabelled_ && !world_.Ready()) return;
  relabelled_ = false;
  for (uint64_t count = dice_.Between(2, 8); count > 0 && puts_ < kMostObjects; --count, ++puts_) {
    const Item item = world_.NewItem();
    if (world_.Put(world_.clients.front(), item, 1s) != PutResult::kStored) continue;
    const auto& attempts = world_.ledger.ObjectsOf(item.key.key);
    items_.push_back(item);
    objects_.push_back(*std::ranges::find_if(attempts, &ObjectFacts::stored));
  }
}

void Operator::Restart() {
  const Nodes nodes = DrawNodes(/*whole=*/dice_.Chance(0.7));
  if (!AwaitYes(nodes)) return;
  dice_.Chance(0.5) && IsAtEase() ? Destroy(nodes) : StopGracefully(nodes);
}

// As when a pool that had no labels is given them, or machines are moved.
void Operator::Relabel() {
  for (NodeHost& node : world_.nodes) {
    if (dice_.Chance(0.2)) continue;
    if (!AwaitYes({&node})) return;
    if (!node.running()) continue;
    node.Terminate(2 * UntilGivenUp());
    world_.ledger.Relabel(node, absl::StrCat("rack", (node.index() + dice_.Chance(0.2)) % racks_));
    relabelled_ = true;
    world_.RunFor(dice_.Spread(1ms, 100ms));
    node.Start();
  }
}

void Operator::LoseARackOfAHealthyPool() {
  const auto healthy = [&] { return launch::Problems(world_.TakeSurvey()).empty(); };
  if (!world_.Await(3 * UntilGivenUp(), healthy)) return;
  const Nodes rack = DrawNodes(/*whole=*/true);
  CheckSpares(rack, "the pool is healthy");
  if (IsAtEase()) Destroy(rack);
}

// It goes on meanwhile. A node that is empty by then is replaced, and one that is not is given back its work.
void Operator::Drain() {
  for (NodeHost* node : DrawNodes(/*whole=*/dice_.Chance(0.7))) {
    node->SetDraining(true);
    dice_.After(Absence(), [this, node, life = node->life()] {
      if (node->life() != life || !node->running() || node->Stats().replicas() > 0)
        return node->SetDraining(false);
      node->Kill();
      node->SetDraining(false);
      StartLater(*node, Absence());
    });
  }
}

// If it is the only one, its shards are rebuilt.
void Operator::RestartMeta() {
  MetaHost& server = dice_.Pick(world_.metas);
  const auto yes = [&] { return world_.MayRestart({server.name()}); };
  if (!world_.Await(UntilGivenUp(), yes)) return;
  dice_.Chance(0.5) || world_.metas.size() == 1 ? server.Kill() : server.Terminate();
  world_.RunFor(dice_.Spread(1ms, 500ms));
  server.Kill();
  server.Start();
}

// Nodes of any racks are paused or cut off, whatever the pool says, and then return with all that they had.
void Operator::HaveAnAccident() {
  const Duration length = Absence();
  accident_over_at_ = std::max(accident_over_at_, dice_.now() + length + UntilGivenUp());
  for (uint64_t count = dice_.Between(1, 2); count > 0; --count) {
    NodeHost& node = dice_.Pick(world_.nodes);
    if (dice_.Chance(0.6)) {
      node.Pause();
      dice_.After(length, [&node] { node.Resume(); });
      continue;
    }
    // The metadata servers go on hearing it.
    ClientHost& client = world_.clients.front();
    dice_.Trace(client.name(), " cannot reach ", node.name(), " until ", ToSeconds(dice_.now() + length));
    world_.network.Cut(client, node);
    dice_.After(length, [this, &client, &node] { world_.network.Mend(client, node); });
  }
}

Operator::Nodes Operator::RackOf(NodeHost& first) {
  const std::string rack = world_.ledger.RackOf(first);
  Nodes nodes = {&first};
  for (NodeHost& node : world_.nodes) {
    if (&node != &first && !rack.empty() && world_.ledger.RackOf(node) == rack) nodes.push_back(&node);
  }
  return nodes;
}

Operator::Nodes Operator::DrawNodes(bool whole) {
  Nodes nodes = RackOf(dice_.Pick(world_.nodes));
  if (!whole) nodes.resize(dice_.Between(1, nodes.size()));
  return nodes;
}

// Some return in the time that they gave, and some do not.
void Operator::StopGracefully(const Nodes& nodes) {
  const Duration back_within = dice_.Between(0s, 4 * UntilGivenUp()), absence = Absence();
  for (NodeHost* node : nodes) {
    if (!node->running()) continue;
    node->Terminate(back_within);
    StartLater(*node, absence + dice_.Spread(1us, 200ms));
  }
}

// A reboot, which keeps the SSD, or a new machine under the old name.
void Operator::Destroy(const Nodes& nodes) {
  const Duration absence = Absence();
  const bool wipes = dice_.Chance(0.6), retires = dice_.Chance(0.4);
  for (NodeHost* node : nodes) {
    if (!node->up()) continue;
    dice_.Chance(0.5) ? node->Kill() : node->CutPower();
    if (wipes) std::ranges::for_each(node->disks(), &SimDisk::Wipe);
    if (retires) dice_.After(dice_.Between(0s, UntilGivenUp()), [this, node] { world_.RetireDead(*node); });
    StartLater(*node, absence + dice_.Spread(1us, 200ms));
  }
}

void Operator::StartLater(NodeHost& node, Duration delay) {
  dice_.After(delay, [&node] { node.Start(); });
}

Duration Operator::Absence() {
  return dice_.Chance(0.3) ? dice_.Spread(1ms, UntilGivenUp()) : dice_.Between(1ms, 4 * UntilGivenUp());
}

// ---- What it checks ----

bool Operator::AwaitYes(const Nodes& nodes) {
  std::set<std::string> names;
  for (const NodeHost* node : nodes) names.insert(node->name());
  const auto yes = [&] { return world_.MayRestart(names); };
  if (!world_.Await(3 * UntilGivenUp(), yes)) return false;
  CheckSpares(nodes, "the gate says yes");
  return true;
}

void Operator::CheckSpares(const Nodes& nodes, const char* whose_word) {
  dice_.Trace(whose_word, ", for ", nodes.size(), " with ", nodes.front()->name());
  for (const ObjectFacts* object : objects_) {
    if (!IsReadable(*object, nodes) && (IsAtEase() || IsReadable(*object, {})))
      dice_.Fail("gate", whose_word, ", and object ", Raw(object->id), " needs one of the ", nodes.size(),
                 " nodes with ", nodes.front()->name());
  }
}

bool Operator::IsReadable(const ObjectFacts& object, const Nodes& without) {
  std::set<uint32_t> pieces;
  for (const ReplicaFacts* replica : object.replicas) {
    const Process& node = *replica->node;
    if (replica->held && replica->offerable && node.running() && std::ranges::count(without, &node) == 0 &&
        !world_.network.IsCut(world_.clients.front(), node))
      pieces.insert(replica->piece());
  }
  return pieces.size() >= object.data_pieces;
}

bool Operator::IsAtEase() {
  const auto readable = [&](const ObjectFacts* object) { return IsReadable(*object, {}); };
  return dice_.now() >= accident_over_at_ && std::ranges::all_of(objects_, readable);
}

void Operator::CheckEnd() {
  world_.RunFor(4 * UntilGivenUp() + 200ms);  // For the drains and accidents that are under way.
  world_.Heal();
  const Duration bound = 10s + 8 * UntilGivenUp();
  const auto whole = [&] {
    const launch::Survey survey = world_.TakeSurvey();
    return world_.Ready() && survey.under_replicated == 0 && survey.rack_exposed.has_value();
  };
  if (!world_.Await(bound, whole)) return dice_.Fail("liveness", "the pool does not become whole");
  for (size_t i = 0; i < items_.size(); ++i) {
    if (world_.Get(world_.clients.front(), items_[i]) != StopReason::kNone)
      return dice_.Fail("kept", "object ", Raw(objects_[i]->id), " has been lost");
  }

  const auto lean = [&] {
    return std::ranges::none_of(objects_, [&](auto* object) { return HasSurplus(*object); });
  };
  if (!world_.Await(bound, lean)) dice_.Fail("surplus", "an object keeps a replica that it does not need");
}

// Whether, without one of its holders, it would still have all its pieces and outlive any rack.
bool Operator::HasSurplus(const ObjectFacts& object) {
  std::map<NodeHost*, uint32_t> holders;  // And their pieces.
  for (const ReplicaFacts* replica : object.replicas) {
    if (replica->held) holders[static_cast<NodeHost*>(replica->node)] = replica->piece();
  }
  if (holders.size() <= object.wanted_replicas) return false;
  return std::ranges::any_of(holders, [&](const auto& spare) {
    const auto stands_in = [&](const auto& other) {
      return other.first != spare.first && other.second == spare.second;
    };
    return std::ranges::any_of(holders, stands_in) && std::ranges::all_of(holders, [&](const auto& lost) {
             Nodes without = RackOf(*lost.first);
             without.push_back(spare.first);
             return IsReadable(object, without);
           });
  });
}

}  // namespace kvtarn::sim
