#include "sim/stuck_nodes.h"

#include "node/trials/trials.h"
#include "sim/world.h"

namespace kvtarn::sim {
namespace {

constexpr uint32_t kObjects = 12;
// A routine trial, and three rounds of the panel at the pace of a node in doubt.
constexpr Duration kUntilNamed =
    2 * node::Trials::kRoutineGap + 3 * node::Trials::kSeats * node::Trials::kGapInDoubt;

// Trials do not go by Timing, so these runs have production's durations.
Settings DrawSettings(uint64_t seed) {
  Scheduler dice(~seed, false);
  Settings settings;
  settings.metas = dice.Chance(0.2) ? 3 : 1;
  settings.nodes = dice.Between(6, 10);
  settings.racks = dice.Chance(0.7) ? 0 : settings.nodes / 2;
  settings.replicas = dice.Chance(0.6) ? 0 : dice.Between(1, 2);
  settings.shape.parities = dice.Chance(0.7) ? 1 : 2;
  settings.object_bytes = 4 * node::kSectorBytes;
  settings.memory_bytes = dice.Between(4, 12) * settings.object_bytes;
  settings.ssd_bytes = 8 * kObjects * settings.object_bytes;
  return settings;
}

class StuckNodes {
 public:
  explicit StuckNodes(World& world) : world_(world), dice_(world.scheduler) {
    world.Heal();
    if (!world.Await(20s, [&] { return world.Ready(); })) dice_.Fail("liveness", "the pool is not ready");
    for (uint32_t i = 0; i < kObjects; ++i) {
      const Item item = world.NewItem();
      if (world.Put(writer(), item) == PutResult::kStored) items_.push_back(item);
    }
  }

  void Run() {
    const bool slow = dice_.Chance(0.15);
    for (uint64_t count = dice_.Between(1, std::min<uint64_t>(3, world_.nodes.size() / 3)); count > 0;
         --count)
      bad_.push_back(&SoundNode());
    slow ? Crawl() : Stick();
    world_.RunFor(dice_.Between(0s, 2 * world_.settings.timing.grace));
    if (!slow) CheckNames();
    AddAnotherFault();
    world_.RunFor(2 * world_.settings.timing.node_absent + 1s);
    CheckReads();
    world_.RunFor(dice_.Between(0s, 2 * world_.settings.timing.grace));
    CheckReads();
    world_.RunFor(world_.settings.timing.grace);
    for (const Item& item : items_) {
      if (!Reads(item) && world_.Put(reader(), item) == PutResult::kExists && !Reads(item))
        dice_.Fail("exists", "key ", item.key.key.high, " can be neither read nor put");
    }
  }

 private:
  ClientHost& writer() { return world_.clients.front(); }
  ClientHost& reader() { return world_.clients.back(); }
  bool IsBad(const Process* process) const { return std::ranges::count(bad_, process) > 0; }
  bool Reads(const Item& item) { return world_.Get(reader(), item) == StopReason::kNone; }

  NodeHost& SoundNode() {
    for (;;) {
      if (NodeHost& node = dice_.Pick(world_.nodes); !IsBad(&node)) return node;
    }
  }

  void Stick() {
    const bool share_a_switch = dice_.Chance(0.5);
    const uint64_t ways = dice_.Between(0, 3);
    for (NodeHost* node : bad_) {
      dice_.Trace(node->name(), " is stuck, in way ", ways);
      for (Process* other : world_.Callers()) {
        if (other == node || (share_a_switch && IsBad(other))) continue;
        if (ways != 0) world_.network.CutPayload(*node, *other);
        if (ways != 1) world_.network.CutPayload(*other, *node);
      }
    }
  }

  void Crawl() {
    for (NodeHost* node : bad_) {
      node->step_bytes = world_.settings.object_bytes / 8;
      node->step_pause = dice_.Spread(10ms, 200ms);
    }
  }

  void CheckNames() {
    const auto rightly_named = [&](const NodeHost& node) {
      return (node.Stats().payload_stuck() > 0) == IsBad(&node);
    };
    Time since = dice_.now();
    const auto for_long = [&] {
      if (!std::ranges::all_of(world_.nodes, rightly_named)) since = dice_.now();
      return dice_.now() - since > 3 * world_.settings.timing.node_absent;
    };
    if (!world_.Await(kUntilNamed, for_long))
      dice_.Fail("named", "the nodes that say they are stuck are not those that are");
  }

  void AddAnotherFault() {
    NodeHost& node = SoundNode();
    const uint64_t kind = dice_.Between(0, 3);
    if (kind == 0) node.Kill();
    if (kind == 1) node.SetDraining(true);
    if (kind == 2) node.disks().front().SetFull(true);
    std::ranges::copy_if(items_, std::back_inserter(safe_),
                         [&](const Item& item) { return IsOnSoundNodes(item); });
    for (uint32_t i = 0; i < 2 * kObjects && kind == 2; ++i) world_.Put(writer(), world_.NewItem(), 2s);
  }

  // By what the nodes really hold.
  bool IsOnSoundNodes(const Item& item) {
    const ObjectFacts& object = *world_.ledger.ObjectsOf(item.key.key).back();
    absl::flat_hash_set<uint32_t> pieces;
    for (const ReplicaFacts* replica : object.replicas) {
      if (replica->held && replica->confirmed_at != kNotYet && replica->node->up() && !IsBad(replica->node))
        pieces.insert(replica->piece());
    }
    return pieces.size() >= object.data_pieces;
  }

  // Nothing has been destroyed since, so what sound nodes had then must not have gone.
  void CheckReads() {
    for (const Item& item : safe_) {
      if (!Reads(item))
        dice_.Fail("kept", "key ", item.key.key.high, " was on sound nodes, and cannot be read");
    }
  }

  World& world_;
  Scheduler& dice_;
  std::vector<Item> items_;
  std::vector<Item> safe_;  // Sound nodes had enough of these once the last fault had begun.
  std::vector<NodeHost*> bad_;
};

}  // namespace

RunResult RunWithStuckNodes(uint64_t seed, const RunOptions& options) {
  World world(seed, DrawSettings(seed), options.tracing);
  world.network.digest_messages = options.digest_messages;
  StuckNodes(world).Run();
  const Scheduler& scheduler = world.scheduler;
  return {scheduler.failure(), scheduler.digest(), scheduler.events(), scheduler.now()};
}

}  // namespace kvtarn::sim
