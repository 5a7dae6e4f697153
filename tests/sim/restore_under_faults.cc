#include "sim/restore_under_faults.h"

#include "meta/control/recovery.h"
#include "sim/nemesis.h"
#include "sim/workload.h"

namespace kvtarn::sim {
namespace {

// Long enough for stragglers to die out, and for every witness to be heard.
void Settle(World& world) {
  world.Heal();
  const Time earliest = world.scheduler.now() + 4s;
  const auto settled = [&] {
    for (MetaHost& server : world.metas) server.Start();
    return world.scheduler.now() >= earliest && world.Ready();
  };
  if (!world.Await(1min, settled)) world.scheduler.Fail("liveness", "the pool does not become ready");
}

void Restore(World& world, const EtcdCluster::Backup& backup) {
  Scheduler& dice = world.scheduler;
  const bool recovers = dice.Chance(0.3);
  dice.Trace("etcd is restored", recovers ? ", and the pool recovered" : "");
  // A hold hides objects. After a silent restore, leaders of both histories may answer until it is noticed.
  dice.excuses = [recovers](std::string_view check) {
    if (check == "saved" || check == "winners" || check == "revived") return true;
    return !recovers && (check == "removed" || check == "cleared" || check == "deposed" ||
                         check == "committed" || check == "lease" || check == "exit");
  };
  if (recovers) std::ranges::for_each(world.metas, &MetaHost::Kill);
  const bool snapshot = dice.Chance(0.5);
  dice.Trace("it comes from ", snapshot ? "a snapshot" : "older disks");
  snapshot ? world.etcd.RestoreSnapshot(backup) : world.etcd.Restore(backup);
  if (recovers) world.etcd.Overwrite(meta::Recovered(backup.record, dice.random().Next()));
}

// A hold cancels the backup's drains. If nothing has shown the loss, a lost cancellation must be repeated.
void RepeatLostCancellations(World& world) {
  if (world.etcd.record().holding) return;
  const wire::ShardMap map = meta::MapOf(world.etcd.record());
  for (NodeHost& node : world.nodes) {
    if (std::ranges::count(map.draining(), node.name()) == 0) continue;
    node.SetDraining(true);
    node.SetDraining(false);
  }
}

// Call it as etcd is about to lose the greatest age. The result says whether any node has since shown a
// server a notebook that has it.
std::shared_ptr<const bool> WatchForWitnessOfAge(World& world) {
  const meta::PoolRecord& lost = world.etcd.record();
  const auto shown = std::make_shared<bool>(false);
  world.network.on_received.push_back(
      [shown, first = lost.max_ages.begin()->second.changed_in, last = lost.version](const Packet& packet) {
        for (const wire::Notebook& notebook : packet.message->heartbeat().notebooks())
          *shown |= notebook.facts_version() >= first && notebook.facts_version() <= last;
      });
  return shown;
}

}  // namespace

RunResult RunRestoreUnderFaults(uint64_t seed, const RunOptions& options) {
  World world(seed, Settings::Draw(seed), options.tracing);
  Scheduler& dice = world.scheduler;
  meta::simulated_memory_bounds = {.eras = dice.Between(16, 32),
                                   .eras_per_volume = 2,
                                   .removed_quotas = 1,
                                   .written_bytes = dice.Between(0, 4000)};
  world.network.digest_messages = options.digest_messages;
  world.etcd.latency = dice.Spread(300us, 10ms);
  world.etcd.timeout = dice.Between(50ms, 400ms);
  Workload workload(world);
  Nemesis first(world);
  first.NeverRecover();

  Settle(world);
  workload.Start();
  first.Start();
  world.RunFor(dice.Between(0s, first.length()));
  const EtcdCluster::Backup backup = world.etcd.BackUp();
  const Time backed_up_at = dice.now();
  dice.Trace("etcd is backed up");
  world.RunFor(dice.Between(0s, first.length()));
  const bool loses_age = backup.record.max_ages.empty() && !world.etcd.record().max_ages.empty();
  const std::shared_ptr<const bool> age_has_witness = loses_age ? WatchForWitnessOfAge(world) : nullptr;
  Restore(world, backup);
  world.RunFor(dice.Between(0s, first.length()));
  first.Stop();
  workload.Stop();
  Settle(world);

  RepeatLostCancellations(world);
  world.history.ForgetCallsSince(backed_up_at);
  if (loses_age && !*age_has_witness && world.etcd.record().max_ages.empty())
    world.history.ages().ForgetConfirmation();
  if (world.etcd.record().holding && !world.ReleaseHold(world.etcd.record().hold()))
    dice.Fail("liveness", "the hold is not released");
  world.history.ForgetSightings();
  dice.excuses = nullptr;
  dice.Trace("every check applies again");

  // Its recoveries begin eras with no hold, and no server to save them. No real one does that.
  Nemesis second(world);
  second.NeverRecover();
  workload.Start();
  second.Start();
  world.RunFor(second.length());
  second.Stop();
  workload.Stop();
  CheckRecovery(world, workload.items());
  if (world.etcd.record().holding) dice.Fail("alarm", "one restore has been held twice");
  return {dice.failure(), dice.digest(), dice.events(), dice.now()};
}

}  // namespace kvtarn::sim
