// Places readers in the trees of tree_plan.h.
#include "meta/leader/reads/choice_of_relays.h"

namespace kvtarn::meta {
namespace {

// A roster takes time and memory in proportion to the pool. With so many in each Timing::fan_out_idle, that
// is a few hundredths of a server's time at 1,800 nodes.
constexpr size_t kMostRosters = 256;

TreePlan::Place ParentOfNewLeaf(const Way& way, const TreePlan& plan) {
  const Timing& timing = way.leadership.timing();
  const Instant now = way.leadership.now();
  const Duration term = FromMicros(std::min(way.request.term_us(), ToMicros(timing.max_lease)));
  return plan.ParentOfLeaf(way.tree.TakeLeaf(now, now + std::max(term, timing.fan_out_idle)));
}

// A node that cannot take its place gives its children to its parent.
Relay AtOrAbove(const Way& way, const TreePlan& plan, TreePlan::Place place) {
  if (!place) return std::nullopt;
  const NodeId node = plan.NodeAt(*place);
  if (way.IsHolder(node)) return std::nullopt;
  if (CanRelay(way.leadership.fleet(), node) && way.tree.Find(node) != nullptr) return node;
  const Relay parent = AtOrAbove(way, plan, plan.ParentOf(*place));
  return way.CanCopyTo(node) ? way.Add(node, parent) : parent;
}

}  // namespace

Relay RelayInFixedTree(Way& way, const TreePlan& plan, Relay home) {
  const TreePlan::Place place = home ? plan.InnerPlaceOf(*home) : std::nullopt;
  way.inner = place.has_value();
  if (home && way.tree.Find(*home) != nullptr) return home;
  const Relay parent = AtOrAbove(way, plan, place ? plan.ParentOf(*place) : ParentOfNewLeaf(way, plan));
  return home ? way.Add(*home, parent) : parent;
}

const Roster& RosterOf(Leadership& leadership, const Object& object) {
  SharedState& shared_state = leadership.shared_state();
  auto& rosters = shared_state.rosters;
  const auto is_old = [&](const auto& entry) {
    return shared_state.now - entry.second.made_at >= leadership.timing().fan_out_idle;
  };
  const PromptId prompt{object.key.name_space, object.group};
  const auto found = rosters.find(prompt);
  if (found != rosters.end() && !is_old(*found)) return found->second;
  absl::erase_if(rosters, is_old);
  if (rosters.size() >= kMostRosters) {
    // Another prompt's will do, though it may give this one's holders more work. But its order tells of its
    // group, so it must be of the same namespace.
    for (const GroupId from : {object.group, GroupId{}}) {
      const auto next = rosters.lower_bound({prompt.first, from});
      if (next != rosters.end() && next->first.first == prompt.first) return next->second;
    }
    rosters.erase(
        std::ranges::min_element(rosters, {}, [](const auto& each) { return each.second.made_at; }));
  }

  std::vector<NodeId> nodes = shared_state.placement.OthersFirst(object);
  std::erase_if(nodes, [&](NodeId id) { return !CanRelay(shared_state.fleet, id); });
  return rosters.try_emplace(prompt, std::move(nodes), shared_state.now).first->second;
}

}  // namespace kvtarn::meta
