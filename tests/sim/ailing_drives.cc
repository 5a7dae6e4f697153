#include "sim/ailing_drives.h"

#include "sim/world.h"

namespace kvtarn::sim {
namespace {

constexpr uint32_t kMostObjects = 48;
constexpr uint32_t kSpaciousNodes = 2;

Settings DrawSettings(uint64_t seed) {
  Scheduler dice(~seed, false);
  Settings settings{.timing = Settings::Draw(seed).timing};
  settings.metas = dice.Chance(0.7) ? 3 : 1;
  settings.nodes = dice.Chance(0.5) ? 6 : dice.Between(3, 10);
  settings.racks = dice.Chance(0.5) ? 0 : dice.Between(2, 5);
  settings.clients = 1;
  settings.shards = dice.Between(1, 3);
  settings.replicas = dice.Chance(0.8) ? 0 : 2;
  settings.object_bytes = 4 * node::kSectorBytes;
  settings.memory_bytes = dice.Between(3, 6) * settings.object_bytes;
  settings.drives = dice.Between(1, 2);
  settings.ssd_bytes = 2 * kMostObjects * settings.object_bytes / settings.drives;
  return settings;
}

class AilingDrives {
 public:
  explicit AilingDrives(World& world) : world_(world), dice_(world.scheduler) {
    ForbidEvictions(world);
    for (size_t i = kSpaciousNodes; i < world.nodes.size(); ++i) {
      if (dice_.Chance(0.25)) world.nodes[i].disks().clear();
    }
    world.Heal();
    AwaitReady();
  }

  void Act() {
    constexpr auto kActions =
        std::to_array({&AilingDrives::Fill, &AilingDrives::Fill, &AilingDrives::Lag, &AilingDrives::Drain,
                       &AilingDrives::Pause, &AilingDrives::Destroy});
    (this->*dice_.Pick(kActions))();
    for (uint64_t count = dice_.Between(0, 16); count > 0 && items_.size() < kMostObjects; --count) Put();
    world_.RunFor(dice_.Spread(1ms, 2 * UntilGivenUp()));
  }

  // The drives that are full, failed or missing stay so.
  void CheckEnd() {
    world_.RunFor(std::max<Duration>(over_at_ - dice_.now(), 0s) + UntilGivenUp());
    AwaitReady();
    if (!world_.Await(10s, [&] { return Put(); })) dice_.Fail("liveness", "a pool with room takes no Put");
    if (!world_.Await(10 * world_.settings.timing.claim_term,
                      [&] { return std::ranges::none_of(world_.nodes, IsShunnedForNothing); }))
      dice_.Fail("liveness", "a node does not notice that its file system has room again");
    for (const Item& item : items_) {
      if (!world_.Await(3s, [&] { return world_.Get(world_.clients.front(), item) == StopReason::kNone; }))
        return dice_.Fail("kept", "key ", item.key.key.high, " has been lost");
    }
  }

 private:
  static bool IsShunnedForNothing(NodeHost& node) {
    const auto ails = [](const SimDisk& disk) { return disk.full() || disk.sick(); };
    return node.Stats().ssd_ailing() && node.Stats().memory_used_bytes() > 0 &&
           std::ranges::none_of(node.disks(), ails);
  }

  bool Put() {
    const Item item = world_.NewItem();
    if (world_.Put(world_.clients.front(), item, 2s) != PutResult::kStored) return false;
    items_.push_back(item);
    return true;
  }

  void Fill() {
    for (SimDisk& disk : Victim().disks()) {
      if (dice_.Chance(0.2)) continue;
      disk.SetFull(true);
      if (dice_.Chance(0.3)) After(Absence(), [&disk] { disk.SetFull(false); });
    }
  }

  // For long enough to count as lagging, and not to be given up.
  void Lag() {
    if (dice_.now() < lag_over_at_) return;
    const Duration term = world_.settings.timing.claim_term, length = dice_.Between(2 * term, 12 * term);
    lag_over_at_ = dice_.now() + length + term;
    over_at_ = std::max(over_at_, lag_over_at_);
    const double share = dice_.Chance(0.5) ? 1 : 0.4;
    for (NodeHost& node : world_.nodes) {
      for (SimDisk& disk : node.disks()) {
        if (dice_.Chance(share)) disk.Lag(length);
      }
    }
  }

  void Drain() {
    NodeHost& node = Victim();
    node.SetDraining(true);
    After(Absence(), [&node] { node.SetDraining(false); });
  }

  void Pause() {
    NodeHost& node = Victim();
    node.Pause();
    After(Absence(), [&node] { node.Resume(); });
  }

  // Only once, since a repair may have nowhere to go.
  void Destroy() {
    if (std::exchange(has_destroyed_, true)) return;
    NodeHost& node = Victim();
    if (dice_.Chance(0.5)) {
      for (SimDisk& disk : node.disks()) disk.Sicken(1, /*hangs=*/false);
      return;
    }
    node.Kill();
    std::ranges::for_each(node.disks(), &SimDisk::Wipe);
    After(Absence(), [&node] { node.Start(); });
  }

  void AwaitReady() {
    if (!world_.Await(20s, [&] { return world_.Ready(); })) dice_.Fail("liveness", "the pool is not ready");
  }
  void After(Duration delay, std::function<void()> ends_a_fault) {
    over_at_ = std::max(over_at_, dice_.now() + delay);
    dice_.After(delay, std::move(ends_a_fault));
  }
  NodeHost& Victim() { return world_.nodes[dice_.Between(kSpaciousNodes, world_.nodes.size() - 1)]; }
  Duration UntilGivenUp() const { return world_.settings.timing.node_absent + world_.settings.timing.grace; }
  Duration Absence() { return dice_.Between(1ms, 4 * UntilGivenUp()); }

  World& world_;
  Scheduler& dice_;
  std::vector<Item> items_;
  Time over_at_{};  // When the last of the passing faults ends.
  Time lag_over_at_{};
  bool has_destroyed_ = false;
};

}  // namespace

void ForbidEvictions(World& world) {
  world.network.on_sent.push_back([&world](const Packet& packet) {
    for (const wire::Eviction& proposal : packet.message->evictions()) {
      if (!proposal.leaving() && !proposal.spare() && proposal.demotion() != wire::Eviction::WANTED)
        world.scheduler.Fail("evicted", packet.message->node(), " would drop replica ", proposal.replica(),
                             " from a pool with room");
    }
  });
}

RunResult RunWithAilingDrives(uint64_t seed, const RunOptions& options) {
  World world(seed, DrawSettings(seed), options.tracing);
  Scheduler& scheduler = world.scheduler;
  world.network.digest_messages = options.digest_messages;
  AilingDrives drives(world);
  for (uint64_t acts = scheduler.Between(4, 10); acts > 0; --acts) drives.Act();
  drives.CheckEnd();
  return {scheduler.failure(), scheduler.digest(), scheduler.events(), scheduler.now()};
}

}  // namespace kvtarn::sim
