#include "sim/restores.h"

#include "meta/control/recovery.h"
#include "sim/restore_under_faults.h"
#include "sim/world.h"
#include "wire/convert.h"

namespace kvtarn::sim {
namespace {

constexpr uint64_t kAmpleQuotaBytes = 1 << 30;

Settings DrawSettings(uint64_t seed) {
  Random random(seed);
  return {.metas = random.Chance(0.4) ? 1U : 3U,
          .nodes = 4,
          .racks = 0,
          .clients = 1,
          .shards = 2,
          .replicas = 1 + static_cast<uint32_t>(random.Below(2)),
          .object_bytes = 100,
          .memory_bytes = 100'000,
          .ssd_bytes = random.Chance(0.5) ? uint64_t{4} << 20 : 0};
}

class Restorer {
 public:
  // A forgetful pool remembers so few eras and Removes that a round passes those bounds.
  Restorer(World& world, bool forgetful);

  // From a backup, through its restore, to the release.
  void Round();

 private:
  struct KeyFacts {
    Item item;
    Time void_before = kNotYet;  // A call that began then, and was confirmed, took every earlier object.
    Time put_at = kNotYet;       // Of a confirmed Put, if no Remove or Clear has begun since.
    bool remove_lost = false;
  };
  enum class Servers { kRecovered, kRestarted, kRunning, kOneAsleep };

  ClientHost& client() { return world_.clients.front(); }
  void Require(const char* what, const std::function<bool()>& condition);
  void MakeCalls(bool reads);
  void Put(KeyFacts& key);
  void Remove(KeyFacts& key);
  void Clear(NamespaceId name_space);
  void SetQuota(uint64_t limit_bytes);
  void SendAway(NodeHost& node);
  void BringAllBack();
  void Restore(const EtcdCluster::Backup& backup, Servers servers, bool snapshot);
  // When the object that the key now has was put, if it has one.
  std::optional<Time> Read(const KeyFacts& key);
  void CheckWhole();

  World& world_;
  Scheduler& dice_;
  const bool forgetful_;
  std::vector<KeyFacts> keys_;
  uint64_t quota_bytes_ = 0;
  std::set<NamespaceId> cleared_since_backup_;
  std::set<uint64_t> tags_;  // Of the latest read. The network may repeat the lookups of earlier ones.
  uint64_t last_hit_ = 0;
  Time restored_at_{};
  bool leader_slept_ = false;
};

Restorer::Restorer(World& world, bool forgetful)
    : world_(world), dice_(world.scheduler), forgetful_(forgetful) {
  // These take etcd for one that never goes back, and know nothing of holds. A leader that slept through
  // a lost history does not know its leases either.
  dice_.excuses = [this](std::string_view check) {
    return check == "removed" || check == "cleared" || check == "saved" || check == "winners" ||
           check == "revived" || check == "deposed" || check == "committed" ||
           (check == "lease" && leader_slept_);
  };
  for (MetaHost& server : world.metas) server.may_fail = true;
  if (forgetful_)
    meta::simulated_memory_bounds = {
        .eras = dice_.Between(4, 16), .eras_per_volume = 2, .written_bytes = dice_.Between(0, 400)};
  for (uint64_t i = 0; i < 6; ++i) keys_.push_back({world.NewItem(NamespaceId{1 + i % 3})});
  world.network.on_sent.push_back([this](const Packet& packet) {
    for (const wire::Lookup& lookup : packet.message->lookups()) tags_.insert(lookup.tag());
  });
  world.network.on_received.push_back([this](const Packet& packet) {
    for (const auto& answer : packet.message->lookup_answers()) {
      if (answer.outcome() == wire::LookupAnswer::HIT && tags_.contains(answer.tag()))
        last_hit_ = answer.object().id();
    }
  });
}

// Meanwhile a supervisor starts each server that has stopped.
void Restorer::Require(const char* what, const std::function<bool()>& condition) {
  const auto supervised = [&] {
    for (MetaHost& server : world_.metas) server.Start();
    return condition();
  };
  if (!world_.Await(2min, supervised)) dice_.Fail("liveness", what);
}

void Restorer::Put(KeyFacts& key) {
  const Time began_at = dice_.now();
  if (world_.Put(client(), key.item) == PutResult::kStored) key.put_at = began_at;
}

void Restorer::Remove(KeyFacts& key) {
  key = {.item = key.item, .void_before = dice_.now(), .remove_lost = true};
  Require("no Remove is confirmed", [&] { return world_.ConfirmsRemove(client(), key.item, 5s); });
}

void Restorer::Clear(NamespaceId name_space) {
  cleared_since_backup_.insert(name_space);
  for (KeyFacts& key : keys_) {
    if (key.item.key.key.name_space == name_space) key = {.item = key.item, .void_before = dice_.now()};
  }
  Require("no Clear is confirmed", [&] { return world_.ConfirmsClear(client(), name_space, 5s); });
}

void Restorer::SetQuota(uint64_t limit_bytes) {
  quota_bytes_ = limit_bytes;
  const uint64_t changed_in = world_.etcd.record().quotas_changed_in;
  Require("the quota does not change", [&] {
    world_.SetQuota(dice_.Pick(world_.metas), quota_bytes_);
    world_.RunFor(100ms);
    return world_.QuotaLimit() == quota_bytes_ && world_.etcd.record().quotas_changed_in != changed_in;
  });
}

std::optional<Time> Restorer::Read(const KeyFacts& key) {
  last_hit_ = 0;
  tags_.clear();
  const bool read = world_.Get(client(), key.item, 1s) == StopReason::kNone;
  if (read && last_hit_ == 0) dice_.Fail("undone", "a read succeeded, and none of its lookups hit");
  if (last_hit_ == 0 || world_.ledger.object(last_hit_).key != key.item.key.key) return std::nullopt;
  const Time put_at = world_.ledger.object(last_hit_).puts.front()->began_at;
  if (put_at < key.void_before)
    dice_.Fail("undone", "object ", last_hit_, " has outlived the call at ", ToSeconds(key.void_before));
  return read ? std::optional(put_at) : std::nullopt;
}

void Restorer::MakeCalls(bool reads) {
  // Some histories have only Puts and Removes, which leave the least trace in the record.
  const uint64_t kinds = dice_.Chance(0.4) ? 7 : 10;
  for (uint64_t calls = dice_.Between(0, 10); calls > 0; --calls) {
    KeyFacts& key = dice_.Pick(keys_);
    const uint64_t kind = dice_.random().Below(kinds);
    if (kind < 4) {
      Put(key);
    } else if (kind < 7) {
      Remove(key);
    } else if (kind < 9) {
      Clear(key.item.key.key.name_space);
    } else {
      SetQuota(dice_.Chance(0.3) ? 0 : kAmpleQuotaBytes + dice_.Between(0, 1000));
    }
    if (reads) Read(dice_.Pick(keys_));
  }
}

void Restorer::SendAway(NodeHost& node) {
  if (node.running()) dice_.Chance(0.5) ? node.Pause() : node.Terminate();
}

void Restorer::BringAllBack() {
  world_.Heal();
  world_.RunFor(2s);
  Require("the pool does not become ready", [&] { return world_.Ready(); });
}

void Restorer::Restore(const EtcdCluster::Backup& backup, Servers servers, bool snapshot) {
  dice_.Trace("etcd is restored, in way ", static_cast<int>(servers), snapshot ? ", from a snapshot" : "");
  for (MetaHost& server : world_.metas) {
    if (servers == Servers::kOneAsleep && &server == &world_.metas.front() && world_.metas.size() > 1) {
      server.Pause();
    } else if (servers == Servers::kRecovered || (servers != Servers::kRunning && server.running())) {
      server.Kill();
    }
  }
  if (dice_.Chance(0.3)) world_.network.weather = {.latency = 2ms, .loss = 0.02, .repetition = 0.02};
  snapshot ? world_.etcd.RestoreSnapshot(backup) : world_.etcd.Restore(backup);
  restored_at_ = dice_.now();
  if (servers == Servers::kRecovered)
    world_.etcd.Overwrite(meta::Recovered(backup.record, dice_.random().Next()));
  if (servers == Servers::kRunning) world_.RunFor(3s);
  for (MetaHost& server : world_.metas) server.Start();
}

void Restorer::CheckWhole() {
  if (world_.QuotaLimit() != quota_bytes_) dice_.Fail("undone", "the quota is ", world_.QuotaLimit());
  for (const KeyFacts& key : keys_) {
    if (Read(key).value_or(kNotYet) < key.put_at)
      dice_.Fail("outranked", "the Put at ", ToSeconds(key.put_at), " has given way to an earlier call");
  }
}

void Restorer::Round() {
  BringAllBack();
  MakeCalls(/*reads=*/true);
  world_.RunFor(dice_.Spread(1ms, 2s));
  const EtcdCluster::Backup backup = world_.etcd.BackUp();
  for (KeyFacts& key : keys_) key.remove_lost = false;
  cleared_since_backup_.clear();

  // The history that will be lost. The first node may hear nothing of it, and likewise one leader.
  MetaHost* sleeper = world_.metas.size() > 1 && dice_.Chance(0.3) ? world_.LeaderOf(ShardId{}) : nullptr;
  if (sleeper != nullptr) sleeper->Pause();
  leader_slept_ = sleeper != nullptr;
  world_.network.filter = [sleeper](const Packet& packet) { return &packet.to != sleeper; };
  if (dice_.Chance(0.5)) SendAway(world_.nodes.front());
  for (uint64_t restarts = dice_.Chance(0.5) ? dice_.Between(1, 4) : 0; restarts > 0; --restarts) {
    MetaHost& server = dice_.Pick(world_.metas);
    if (!server.running()) continue;
    server.Kill();
    server.Start();
    world_.RunFor(15s);
  }
  MakeCalls(/*reads=*/true);
  world_.RunFor(1s);
  if (MetaHost& server = world_.metas.back(); forgetful_ && server.running() && dice_.Chance(0.3)) {
    server.Kill();
    server.Start();
    world_.RunFor(15s);
  }

  const auto servers = static_cast<Servers>(dice_.random().Below(4));
  const bool witness_stays = dice_.Chance(0.5);
  for (size_t i = witness_stays ? 2 : 1; i < world_.nodes.size(); ++i) SendAway(world_.nodes[i]);
  const bool snapshot = dice_.Chance(0.3);
  Restore(backup, servers, snapshot);
  world_.network.filter = nullptr;
  if (sleeper != nullptr) sleeper->Resume();
  world_.nodes.front().Resume();
  world_.nodes.front().Start();
  // Otherwise nothing that runs knows of the loss, and lost calls are undone until a witness returns.
  const bool can_tell =
      witness_stays || snapshot || servers == Servers::kRecovered || servers == Servers::kRunning;
  for (const Time end = dice_.now() + dice_.Between(1s, 25s); dice_.now() < end && dice_.failure().empty();) {
    if (can_tell) Read(dice_.Pick(keys_));
    world_.RunFor(dice_.Spread(10ms, 1s));
  }
  // Until each server has been heard or restarted, no Remove or Clear may be confirmed.
  if (!world_.etcd.record().unfenced.empty()) std::ranges::for_each(world_.metas, &MetaHost::Resume);
  MakeCalls(can_tell);

  BringAllBack();
  const bool given_back = servers == Servers::kRunning && !forgetful_;
  for (KeyFacts& key : keys_) {
    Read(key);
    if (key.remove_lost && !given_back && key.void_before < restored_at_) Remove(key);
  }
  // A notebook gives nothing back once the record has forgotten where the histories parted.
  if (!given_back && world_.etcd.record().eras.IsForgotten(backup.record.version)) {
    for (const NamespaceId name_space : std::exchange(cleared_since_backup_, {})) Clear(name_space);
    SetQuota(quota_bytes_);
  }
  if (!world_.ReleaseHold(world_.etcd.record().hold())) dice_.Fail("liveness", "the hold is not released");
  BringAllBack();
  if (world_.etcd.record().holding) dice_.Fail("alarm", "one restore has been held twice");
  CheckWhole();
}

RunResult RunRounds(uint64_t seed, const RunOptions& options, bool forgetful) {
  World world(seed, DrawSettings(seed), options.tracing);
  Scheduler& scheduler = world.scheduler;
  world.network.digest_messages = options.digest_messages;
  Restorer restorer(world, forgetful);
  for (uint64_t rounds = scheduler.Between(1, 3); rounds > 0 && scheduler.failure().empty(); --rounds)
    restorer.Round();
  return {scheduler.failure(), scheduler.digest(), scheduler.events(), scheduler.now()};
}

}  // namespace

RunResult RunRestored(uint64_t seed, const RunOptions& options) {
  RunResult result = RunRounds(seed, options, /*forgetful=*/false);
  const auto add = [&](const RunResult& next) {
    result.failure = next.failure;
    result.digest ^= next.digest;
  };
  if (result.failure.empty() && seed % 3 == 0) add(RunRounds(seed, options, /*forgetful=*/true));
  if (result.failure.empty()) add(RunRestoreUnderFaults(seed, options));
  return result;
}

}  // namespace kvtarn::sim
