#include "meta/leader/nodes/rebuild.h"

#include "base/probe.h"

namespace kvtarn::meta {

Rebuild::Rebuild(Leadership& leadership, const Sessions& sessions, const Bars& bars)
    : leadership_(leadership), bars_(bars) {
  if (!leadership.rebuilding()) return;
  for (uint32_t i = 0; i < leadership.fleet().size(); ++i) {
    if (sessions.OpenOf(NodeId{i})) pages_[NodeId{i}] = kWhole;
  }
}

void Rebuild::NotePage(NodeId node, uint32_t page, bool last) {
  if (!leadership_.rebuilding()) return;
  const uint32_t given = last ? kWhole : page + 1;
  uint32_t& most = pages_[node];
  if (given <= most) return;
  most = given;
  fruitless_ = {};
}

bool Rebuild::Owes(NodeId id) const {
  const Node& node = leadership_.fleet()[id];
  const auto given = pages_.find(id);
  return node.presence != Node::Presence::kGone && !node.retired &&
         (given == pages_.end() || given->second != kWhole);
}

bool Rebuild::AnyOwes() const {
  for (uint32_t i = 0; i < leadership_.fleet().size(); ++i) {
    if (Owes(NodeId{i})) return true;
  }
  return false;
}

// A server that is running polls its leaders at each of the fleet's ticks, so a longer gap is a pause.
void Rebuild::CountTime() {
  const Duration gap = leadership_.now() - std::exchange(counted_at_, leadership_.now());
  const Duration listened = KVTARN_MUTANT("rebuild_ends_by_the_clock")
                                ? gap
                                : std::min<Duration>(gap, leadership_.timing().node_heartbeat);
  if (leadership_.shared_state().log.Stuck(leadership_.shard())) return;
  left_ -= std::min(left_, listened);
  // Otherwise it is not asking for any.
  if (bars_.known() && leadership_.Admits(Leadership::Priority::kBackground)) fruitless_ += listened;
}

Instant Rebuild::Poll() {
  const Instant now = leadership_.now();
  if (!leadership_.rebuilding()) return kNever;
  CountTime();
  const Timing& timing = leadership_.timing();
  const Fleet& fleet = leadership_.fleet();
  if (left_ == 0s && bars_.known() && fleet.KnowsWhoIsAbsent()) {
    if (fruitless_ >= timing.node_absent + timing.grace || !AnyOwes()) {
      leadership_.Commit(SetGrace{kLongAgo});
      return now;
    }
    KVTARN_REACHED("rebuild_prolonged");
  }
  // A successor goes on with the time that was last logged.
  if (now - logged_at_ >= timing.node_heartbeat) {
    logged_at_ = now;
    leadership_.Commit(SetGrace{now + std::max(left_, 2 * timing.node_heartbeat)});
  }
  return left_ > 0s ? now + std::max<Duration>(left_, 1ms) : kNever;
}

}  // namespace kvtarn::meta
