// Readers feed readers. A wait follows the busiest source, so each piece comes from the least busy.
#include "base/probe.h"
#include "meta/leader/reads/choice_of_relays.h"

namespace kvtarn::meta {
namespace {

// So many of the earlier readers are weighed, however many there are.
constexpr size_t kSample = 8;
// No line gets more copies than this that are all still filling.
constexpr int kLongestLine = 4;
// Each of those is taken to cost this share of the prompt's time.
constexpr double kHopShare = 0.25;

// The seconds that a copy adds by not being whole. It is as late as the latest above it.
std::optional<double> LagOf(const Way& way, NodeId node) {
  const Instant now = way.leadership.now();
  Duration late = 0s;
  int filling = 0;
  for (Relay next = node; next;) {
    const Member& member = *way.tree.Find(*next);
    if (!member.IsFilling(now)) break;
    if (++filling == kLongestLine) return std::nullopt;
    if (member.listed) late = std::max(late, now - member.due_at - way.prompt_time);
    next = way.tree.Above(member, now);
  }
  return ToSeconds(late) + filling * kHopShare * ToSeconds(way.prompt_time);
}

Relay LeastBusy(const Way& way, NodeId holder) {
  SharedState& shared_state = way.leadership.shared_state();
  const Fleet& fleet = shared_state.fleet;
  const Instant now = shared_state.now;
  const std::span<const NodeId> offered = way.tree.offered();
  absl::InlinedVector<std::pair<NodeId, double>, kSample> sample;
  const size_t first = offered.empty() ? 0 : shared_state.random.Below(offered.size());
  const size_t step = std::max<size_t>(offered.size() / kSample, 1);
  for (size_t i = 0; i < std::min(kSample, offered.size()); ++i) {
    const NodeId node = offered[(first + i * step) % offered.size()];
    if (!way.tree.Find(node)->IsOffered(now) || !CanRelay(fleet, node)) continue;
    if (const std::optional<double> lag = LagOf(way, node)) sample.emplace_back(node, *lag);
  }

  // No heartbeat shows yet what has just been promised. The other servers have promised as much.
  const double servers =
      static_cast<double>(shared_state.shard_count) / std::max(shared_state.shards_led, 1U);
  const auto rate = static_cast<double>(std::max<uint64_t>(fleet.usual_link_bytes_per_s(), 1));
  HolderLoads& promised = shared_state.server.promised_loads;
  const std::lock_guard lock(shared_state.server.demand_mutex);
  const auto line_of = [&](NodeId node) {
    const uint64_t backlog =
        KVTARN_MUTANT("backlog_is_ignored") ? 0 : fleet[node].stats.link().backlog_bytes();
    return (static_cast<double>(backlog) + servers * static_cast<double>(promised.Of(now, node))) / rate;
  };
  Relay best;
  double least = line_of(holder);
  for (const auto& [node, lag] : sample) {
    if (const double wait = lag + line_of(node); wait <= least) std::tie(best, least) = std::pair(node, wait);
  }
  promised.Add(now, best.value_or(holder), way.object.piece_bytes(), fleet.heard());
  if (best) KVTARN_REACHED("reader_feeds_reader");
  return best;
}

}  // namespace

// A copy is of the whole piece, so a reader that wants under half of a run gets none.
Relay RelayByBacklog(const Way& way, NodeId holder, Relay home) {
  if (home && way.tree.Find(*home) != nullptr) return home;
  const Relay parent = LeastBusy(way, holder);
  const bool wants_most = 2 * KeysWanted(way.object, way.request) >= way.object.key_count();
  return home && wants_most ? way.Add(*home, parent) : parent;
}

}  // namespace kvtarn::meta
