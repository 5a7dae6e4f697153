// Readers feed readers. A wait follows the busiest source, so each piece comes from the one that should have
// sent it soonest. The journal's half-load-at-full-size.md has the trials behind these numbers.
#include "base/probe.h"
#include "meta/leader/reads/choice_of_relays.h"
#include "peer/order/gauge.h"

namespace kvtarn::meta {
namespace {

// So many of the earlier readers are weighed, however many there are.
constexpr size_t kSample = 16;
// No line gets more copies than this that are all still filling.
constexpr int kLongestLine = 8;

// The time that any link needs. It has other work, so a prompt can count on half.
Duration TimeToSend(const Fleet& fleet, uint64_t bytes) {
  return order::TimeToCarry(2 * bytes,
                            static_cast<double>(std::max<uint64_t>(fleet.usual_link_bytes_per_s(), 1)));
}

// How long a copy's reader must wait because it is not whole.
//
// That a line is late by now is no cause to avoid it. Its holder is then mostly the reason, and would be
// given more readers still.
std::optional<Duration> LagOf(const Way& way, const Member& member) {
  const Instant now = way.leadership.now();
  if (!member.IsFilling(now)) return 0s;
  int filling = 0;
  for (const Member* each = &member; each != nullptr && each->IsFilling(now);) {
    if (++filling == kLongestLine) return std::nullopt;
    const Relay above = way.tree.Above(*each, now);
    each = above ? way.tree.Find(*above) : nullptr;
  }
  return std::max(member.ready_at, now) - now + way.leadership.timing().node_heartbeat * 3 / 2;
}

struct Source {
  Relay parent;
  Duration wait;
};

Source Soonest(const Way& way, NodeId holder) {
  SharedState& shared_state = way.leadership.shared_state();
  const Fleet& fleet = shared_state.fleet;
  const Instant now = shared_state.now;
  const std::span<const NodeId> offered = way.tree.offered();
  absl::InlinedVector<std::pair<NodeId, Duration>, kSample> sample;
  const size_t first = offered.empty() ? 0 : shared_state.random.Below(offered.size());
  const size_t step = std::max<size_t>(offered.size() / kSample, 1);
  for (size_t i = 0; i < std::min(kSample, offered.size()); ++i) {
    const NodeId node = offered[(first + i * step) % offered.size()];
    const Member& member = *way.tree.Find(node);
    if (!member.IsOffered(now) || !CanRelay(fleet, node)) continue;
    if (const std::optional<Duration> lag = LagOf(way, member)) sample.emplace_back(node, *lag);
  }

  const Duration longest = shared_state.timing.LongestPlan();
  PromisedLines& promised = shared_state.server.promised_lines;
  const std::lock_guard lock(shared_state.server.demand_mutex);
  const auto line_of = [&](NodeId node) {
    const uint64_t backlog =
        KVTARN_MUTANT("backlog_is_ignored") ? 0 : fleet[node].stats.link().backlog_bytes();
    return std::min(std::max(TimeToSend(fleet, backlog), promised.Of(now, node)), longest);
  };
  // A line also delays those who come later, and at a holder that is every reader of the piece.
  Source best{std::nullopt, line_of(holder)};
  Duration least = 3 * best.wait;
  for (const auto& [node, lag] : sample) {
    const Duration line = line_of(node);
    const Duration wait = std::max(lag, line);
    if (wait + line / 2 > least) continue;
    best = {node, wait};
    least = wait + line / 2;
  }
  // The other servers promise as much.
  const uint64_t bytes =
      uint64_t{way.object.piece_bytes()} * shared_state.shard_count / std::max(shared_state.shards_led, 1U);
  promised.Add(now, best.parent.value_or(holder), TimeToSend(fleet, bytes), longest / 2);
  if (best.parent) KVTARN_REACHED("reader_feeds_reader");
  return best;
}

}  // namespace

// A copy is of the whole piece, so a reader that wants under half of a run gets none.
Relay RelayByBacklog(const Way& way, NodeId holder, Relay home) {
  if (home && way.tree.Find(*home) != nullptr) return home;
  const auto [parent, wait] = Soonest(way, holder);
  const bool wants_most = 2 * KeysWanted(way.object, way.request) >= way.object.key_count();
  if (!home || !wants_most || way.Add(*home, parent) != home) return parent;

  // The copy also waits for its server's earlier restores, which have most of that link.
  const Fleet& fleet = way.leadership.fleet();
  const Duration earlier = std::min(TimeToSend(fleet, fleet[*home].stats.link().awaited_bytes()) * 2 / 3,
                                    way.leadership.timing().LongestPlan());
  way.tree.Find(*home)->ready_at = way.leadership.now() + std::max(wait, earlier);
  return home;
}

}  // namespace kvtarn::meta
