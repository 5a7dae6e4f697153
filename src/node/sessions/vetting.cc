#include "node/sessions/vetting.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

// The versions that forgot Removes had no epoch as great as this.
constexpr Birth kAfterForgetfulVersions{.epoch = Epoch{uint64_t{1} << 40}};

}  // namespace

bool Vetting::RefusesMemory(const wire::InventoryRequest& request, size_t shard_count) {
  const ShardId shard{request.scope().shard()};
  if (!memory_unproven_ || Raw(shard) >= shard_count || !memory_judged_.insert(shard).second) return false;
  // So nothing has been read from that memory, and no Put is among it.
  KVTARN_INVARIANT(!shards_.contains(shard));
  memory_unproven_ = memory_judged_.size() < shard_count;
  if (request.first_rebuild() || KVTARN_MUTANT("unproven_memory_served")) return false;
  KVTARN_LOG(
      kWarn,
      "dropping kept memory that is not signed, since its shard's first rebuild under this release is over",
      {"shard", Raw(shard)});
  return true;
}

bool Vetting::InDoubt(const wire::InventoryRequest& request, const Replica& replica) const {
  const ShardId shard{request.scope().shard()};
  if (const auto known = shards_.find(shard); known != shards_.end() && known->second.passed) return false;
  const Birth horizon = FromWire(request.horizon()), birth = replica.object.birth();
  const std::optional<Horizons>& reached =
      replica.tier == wire::SSD ? ssd_.store(replica.drive).horizons() : memory_horizons_;
  if (reached) return reached->Of(shard) < horizon && birth < horizon && !KVTARN_MUTANT("horizon_ignored");
  // Its version noted no horizons, and relied on every node that was present to obey each Remove.
  if ((request.first_rebuild() && horizon == Birth{}) || KVTARN_MUTANT("undated_drive_trusted")) return false;
  return birth < std::max(horizon, kAfterForgetfulVersions);
}

void Vetting::Attached(const wire::Attached& attached, size_t shard_count) {
  const auto [shard, is_first] = shards_.try_emplace(ShardId{attached.scope().shard()});
  shard->second.withheld = attached.withheld();
  if (!is_first || (attached.withheld() > 0 && !KVTARN_MUTANT("withheld_drive_marked"))) return;
  shard->second.passed = true;
  if (++shards_passed_ == shard_count) Release();
}

bool Vetting::Release() {
  memory_horizons_ = Horizons::Final();
  for (size_t i = 0; i < ssd_.drive_count(); ++i) ssd_.store(static_cast<DriveId>(i)).MakeHorizonsFinal();
  return !std::exchange(released_, true);
}

uint64_t Vetting::withheld() const {
  uint64_t replicas = 0;
  for (const auto& [id, shard] : shards_) replicas += shard.withheld;
  return replicas;
}

}  // namespace kvtarn::node
