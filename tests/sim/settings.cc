#include "sim/settings.h"

#include "node/ssd/disk.h"

namespace kvtarn::sim {
namespace {

// Long periods are shorter than in production, so that a few seconds hold many of them. The only relations
// kept are those without which a healthy pool could not work, or that base/timing.h demands.
Timing DrawTiming(Scheduler& dice) {
  Timing timing;
  timing.max_lease = dice.Between(150ms, 700ms);
  timing.lookup_lease = dice.Between(timing.max_lease / 4, timing.max_lease);
  timing.restore_lease = dice.Between(30ms, timing.max_lease);
  timing.grace = Guarded(timing.max_lease) + dice.Spread(1ms, 500ms);
  timing.claim_term = dice.Between(100ms, 500ms);
  timing.write_stall = dice.Between(timing.claim_term / 2, 2 * timing.claim_term);
  timing.verdict_wait = dice.Between(30ms, 300ms);
  timing.node_heartbeat = dice.Between(60ms, 150ms);
  timing.node_absent = dice.Between(3 * timing.node_heartbeat, 5 * timing.node_heartbeat);
  timing.copy_heartbeat = dice.Between(25ms, 50ms);
  timing.copy_silence = dice.Between(3 * timing.copy_heartbeat, 5 * timing.copy_heartbeat);
  timing.fan_out_idle = dice.Between(50ms, 400ms);
  timing.resend = dice.Between(40ms, 120ms);
  if (dice.Chance(0.4)) timing.unhurried_age = dice.Between(0ms, 300ms);
  return timing;
}

}  // namespace

Settings Settings::Draw(uint64_t seed) {
  Scheduler dice(~seed, false);
  Settings settings;
  constexpr std::array<uint32_t, 10> kMetas = {1, 2, 2, 3, 3, 3, 3, 3, 4, 5};
  settings.metas = dice.Pick(kMetas);
  const bool pieces = dice.Chance(0.5);
  settings.nodes =
      pieces && dice.Chance(0.9) ? dice.Between(4, dice.Chance(0.05) ? 12 : 7) : dice.Between(2, 5);
  settings.racks = dice.Chance(0.4) ? 0 : pieces ? dice.Between(2, 6) : 2;
  settings.clients = dice.Between(2, 4);
  settings.shards = dice.Between(1, dice.Chance(0.05) ? 12 : 3);
  settings.replicas = pieces ? 0 : dice.Between(1, std::min(settings.nodes, 3u));
  settings.object_bytes = dice.Between(16, 3000);
  // Only a replica of several blocks can be read in ranges, or resumed from another.
  if (dice.Chance(0.8))
    settings.block_bytes =
        std::max<uint64_t>(2, settings.object_bytes / dice.Between(5, dice.Chance(0.3) ? 600 : 30));
  settings.memory_bytes = settings.object_bytes * dice.Between(10, pieces ? 20 : 60) / 10;
  // A Put is known by the first eight bytes of its first piece.
  settings.least_piece_bytes = std::max<uint32_t>(8, settings.object_bytes / dice.Between(3, 12));
  if (dice.Chance(0.5)) {
    const uint64_t sectors = (settings.object_bytes + node::kSectorBytes - 1) / node::kSectorBytes;
    settings.ssd_bytes = dice.Between(1, 8) * sectors * node::kSectorBytes;
    settings.memory_bytes = settings.object_bytes * dice.Between(10, pieces ? 15 : 35) / 10;
    settings.disk_latency = dice.Spread(200us, 30ms);
    if (dice.Chance(0.3)) settings.drive_writes_per_day = 86400.0 / static_cast<double>(dice.Between(1, 8));
  }
  if (dice.Chance(0.3)) settings.link_bytes_per_s = settings.object_bytes * dice.Between(2, 50);
  settings.timing = DrawTiming(dice);
  if (dice.Chance(0.5)) settings.lone_puts = 0;  // So few clients would hardly ever leave a disk behind.
  if (dice.Chance(0.3)) settings.scrub_period = dice.Between(500ms, 2s);
  // Without these, objects this small never fill a window, and are never lent or turned away. A trial's
  // sample shrinks only with the block, and would otherwise dwarf them.
  if (settings.block_bytes < kBlockBytes) {
    if (dice.Chance(0.6)) settings.least_range_bytes = 1 + settings.object_bytes / dice.Between(2, 24);
    if (dice.Chance(0.25)) settings.cap_bytes_per_s = settings.object_bytes * dice.Between(10, 200);
  }
  if (dice.Chance(0.4)) settings.drives = dice.Between(2, 3);
  if (dice.Chance(0.3)) settings.bars_per_pack = dice.Between(1, 3);
  if (settings.object_bytes >= 64 && dice.Chance(0.4))
    settings.group_keys = dice.Between(2, dice.Chance(0.1) ? 20 : 6);
  settings.lanes = dice.Between(1, 3);
  if (dice.Chance(0.25)) {
    settings.port = {.bytes_per_s = dice.Between(1, 20) * 1'000'000,
                     .queue = dice.Between(20ms, 50ms),
                     .packet_bytes = dice.Between(500, 1500)};
  }
  settings.packs = settings.object_bytes >= 512 && dice.Chance(0.35);
  if (dice.Chance(0.4)) {
    settings.near = dice.Chance(0.7) ? Settings::Near::kByNode : Settings::Near::kByRank;
    settings.keepers = dice.Chance(0.7) ? 1 : 2;
    settings.near_bytes = settings.object_bytes * dice.Between(1, dice.Chance(0.5) ? 6 : 24);
  }
  if (pieces && settings.nodes >= 4 && dice.Chance(0.4)) {
    settings.shape = {.parities = 2, .most_data_pieces = dice.Chance(0.3) ? 4u : 0u};
    settings.nodes += dice.Between(1, dice.Chance(0.3) ? 6 : 2);
  }
  return settings;
}

std::string Settings::RackOf(size_t process_index) const {
  return racks == 0 ? "" : absl::StrCat("rack", process_index % racks);
}

std::string Settings::Describe() const {
  const auto ms = [](Duration duration) { return duration / 1ms; };
  return absl::StrCat(metas, " metas, ", nodes, " nodes of ", memory_bytes, "+", drives, "x", ssd_bytes,
                      " bytes in ", racks, " racks, ", clients, " clients, ", shards, " shards, ", lanes,
                      " lanes, ", replicas, " replicas, ", shape.parities, " parities, groups of ",
                      group_keys, packs ? ", packed" : "", near != Near::kNone ? ", near copies" : "",
                      "; in ms: max_lease ", ms(timing.max_lease), ", grace ", ms(timing.grace),
                      ", claim_term ", ms(timing.claim_term), ", node_absent ", ms(timing.node_absent),
                      ", copy_silence ", ms(timing.copy_silence), ", resend ", ms(timing.resend));
}

}  // namespace kvtarn::sim
