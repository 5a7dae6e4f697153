#include "meta/leader/reads/demand.h"

namespace kvtarn::meta {
namespace {

// A copy displaces cached objects, so none is made to save a reader less than this.
constexpr Duration kTolerableWait = 100ms;
// How long past demand goes on counting.
constexpr Duration kMemory = 1s;
// While no node of the pool has measured its link: 10 Mbit/s. A guess that is too low costs some needless
// copies for a heartbeat. One that is too high sends a whole crowd to the replicas.
constexpr uint64_t kSlowestBytesPerSecond = 1'250'000;
// Loopback is no slower than this. If it seems so, the machine is busy, and copies would only add to that.
constexpr uint64_t kLoopbackBytesPerSecond = 1'250'000'000;
// A copy is likely to be used if a long prompt's readers come within so many times what it takes a link.
constexpr int kRecentPromptTimes = 4;

bool IsOnLoopback(const Node& node) {
  return node.address.starts_with("127.") && node.stats.link_bytes_per_s() == 0;
}

// A link has other work, so one prompt may take half of it.
Duration TimeToSend(const Fleet& fleet, const Node& node, uint32_t bytes) {
  uint64_t speed = node.link_bytes_per_s > 0 ? node.link_bytes_per_s : fleet.usual_link_bytes_per_s();
  if (speed == 0) speed = kSlowestBytesPerSecond;
  if (IsOnLoopback(node)) speed = std::max(speed, kLoopbackBytesPerSecond);
  return Duration(static_cast<int64_t>(2e9 * bytes / static_cast<double>(speed)));
}

}  // namespace

uint64_t CrowdBytesPerSecond(const Fleet& fleet) {
  return std::max(fleet.usual_link_bytes_per_s(), kSlowestBytesPerSecond) / 2;
}

Demand::Need Demand::Count(SharedState& shared_state, const Sessions& sessions, const Record& record,
                           const Reader& reader) {
  const uint32_t piece_bytes = reader.piece_bytes;
  Need need = Follows(shared_state, sessions.NodeOf(record.replicas.front().slot), record.object, reader);
  const bool replicas_swamped = SwampsReplicas(shared_state, sessions, record, piece_bytes);
  const std::lock_guard lock(shared_state.server.demand_mutex);
  const bool swamped = SwampsGroup(shared_state, sessions, record, piece_bytes) || replicas_swamped;

  // Whole copies share their readers, and each data piece has them all.
  const Object& read = record.object;
  const uint64_t bytes = piece_bytes / (read.has_parity() ? 1 : record.replicas.size());
  bool uneven = false;
  for (const Replica& replica : record.replicas) {
    if (read.has_parity() && read.IsParity(replica.id)) continue;
    uneven |= shared_state.server.holder_loads.Add(shared_state.now, sessions.NodeIdOf(replica.slot), bytes,
                                                   shared_state.fleet.heard());
  }
  need.crowd = swamped && uneven;
  need.again &= uneven;
  return need;
}

bool Demand::IsSpent(Instant now) const {
  return now >= std::max({busy_until, group_busy_until, read_until, recent_until});
}

// A restore asks for a lease of twice what its link needs, which is all that a leader learns of its prompt. A
// prompt is long if it outlasts two heartbeats, since backlogs that are reported so seldom can then steer it.
Demand::Need Demand::Follows(const SharedState& shared_state, const Node& holder, const Object& read,
                             const Reader& reader) {
  const Timing& timing = shared_state.timing;
  const Instant now = shared_state.now;
  if (now - came_since >= timing.node_heartbeat || IsSpent(now)) {
    came_since = now;
    came_at_once = 0;
  }
  ++came_at_once;
  last_read_at = now;
  if (IsOnLoopback(holder) || shared_state.fleet.usual_link_bytes_per_s() == 0) return {};

  const uint32_t bytes = reader.piece_bytes * read.data_pieces;
  const Duration term = FromMicros(std::min(reader.term_us, ToMicros(timing.max_lease)));
  const Duration takes =
      std::max(TimeToSend(shared_state.fleet, holder, bytes), term > timing.restore_lease ? term : 0s) / 2;
  Need need{.again = now < recent_until};
  if (takes > 2 * timing.node_heartbeat)
    recent_until = std::max(recent_until, now + std::min(kRecentPromptTimes * takes, timing.max_lease / 2));
  need.is_long = now < recent_until;
  need.prompt_bytes = static_cast<uint64_t>(ToSeconds(takes) *
                                            static_cast<double>(shared_state.fleet.usual_link_bytes_per_s()));

  // For less, a relay would cost a server more than the bytes do.
  if (!reader.node || bytes < BlockBytes() / 2) return need;
  if (now >= read_until) readers_nodes = {};
  need.same_server = std::ranges::count(readers_nodes, reader.node) > 0;
  std::shift_right(readers_nodes.begin(), readers_nodes.end(), 1);
  readers_nodes.front() = reader.node;
  read_until = now + std::max(takes, kTolerableWait);
  return need;
}

bool Demand::SwampsReplicas(SharedState& shared_state, const Sessions& sessions, const Record& record,
                            uint32_t piece_bytes) {
  const Instant now = shared_state.now;
  const auto visible = [&](const Replica& replica) { return sessions.IsVisible(replica.slot); };
  // A holder that is slow has its own remedy, so the fastest counts.
  Duration transfer = Duration::max();
  for (const Replica& replica : record.replicas) {
    if (visible(replica))
      transfer =
          std::min(transfer, TimeToSend(shared_state.fleet, sessions.NodeOf(replica.slot), piece_bytes));
  }
  const Duration share = record.object.has_parity() ? transfer : transfer / CountPieces(record, visible);
  // One reader for each whole copy is never too many, however slow the links, and nor are two for pieces.
  const Duration tolerable =
      std::max(kTolerableWait, record.object.has_parity() ? transfer * 3 / 2 : transfer - share / 2);
  const Duration wait = std::max(busy_until, now) - now;
  busy_until = now + std::min(wait + share, tolerable + std::max(share, kMemory));
  return wait > tolerable;
}

bool Demand::SwampsGroup(SharedState& shared_state, const Sessions& sessions, const Record& record,
                         uint32_t piece_bytes) {
  const Object& read = record.object;
  const size_t width = Placement::WidthFor(read.wanted_replicas, shared_state.fleet.heard());
  if (shared_state.fleet.heard() <= width) return false;  // There is nowhere to spread to.

  const Instant now = shared_state.now;
  Instant& until = shared_state.server.group_demands.Of(
      {read.key.name_space, read.group}, [&](const PromptId&, Instant busy) { return busy <= now; });
  const Node& node = sessions.NodeOf(record.replicas.front().slot);
  // This server sees only its own shards' share of the prompt's chunks.
  const Duration share = TimeToSend(shared_state.fleet, node, piece_bytes) * read.data_pieces *
                         shared_state.shard_count / shared_state.shards_led / width;
  const Duration wait = std::max(until, now) - now;
  until = now + std::min(wait + share, kTolerableWait + kMemory);

  overlapping = now < std::exchange(group_busy_until, until) ? overlapping + 1 : 1;
  // A few readers are held back by their own links and not by the group's, however long the prompt.
  return wait > kTolerableWait && overlapping > width / 2;
}

}  // namespace kvtarn::meta
