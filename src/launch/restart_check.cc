#include "launch/restart_check.h"

#include <absl/strings/str_cat.h>

#include "launch/problems.h"

namespace kvtarn::launch {
namespace {

using Nodes = std::vector<const wire::NodeStatus*>;

// Placement keeps an object readable without any one rack. A node that has no label is a rack of its own.
bool MayFailTogether(const wire::NodeStatus& one, const wire::NodeStatus& other) {
  return one.name() == other.name() || (!one.rack().empty() && one.rack() == other.rack());
}

// Whether the index counts on replicas of this node that a reader might not get.
bool IsInDoubt(const Survey& survey, const wire::NodeStatus& node) {
  return survey.unreachable_holders.contains(node.name()) || survey.unanswering.contains(node.name()) ||
         survey.unchecked.contains(node.name()) || (node.up() && node.unattached_shards() > 0);
}

std::string ObjectionForNodes(const Survey& survey, const Nodes& leaving) {
  if (leaving.empty()) return "";
  const wire::NodeStatus& first = *leaving.front();
  for (const wire::NodeStatus* node : leaving) {
    if (MayFailTogether(first, *node)) continue;
    return absl::StrCat(first.name(), " and ", node->name(),
                        " are not in one rack, so an object may need one of the two. Restart them in turn.");
  }

  bool with_others = leaving.size() > 1, has_other_rack = false;
  for (const wire::NodeStatus& node : survey.nodes) {
    has_other_rack |= node.up() && !MayFailTogether(first, node);
    if (node.name() == first.name() || !IsInDoubt(survey, node)) continue;
    with_others = true;
    if (MayFailTogether(first, node)) continue;
    return absl::StrCat(node.name(),
                        " is away or has yet to check its SSD, and may hold the other replicas of what ",
                        first.name(), " holds.");
  }
  if (survey.awaiting_repair > 0) {
    return absl::StrCat("The pool is still repairing ", Count(survey.awaiting_repair, "object"), ".");
  }
  if (with_others && (survey.rack_exposed > 0 || !has_other_rack)) {
    return "Some objects would not outlive a rack, so only one node may be away at a time.";
  }
  return "";
}

std::string ObjectionForMeta(const Survey& survey, const std::vector<const Survey::Meta*>& leaving) {
  if (leaving.empty()) return "";
  if (leaving.size() > 1) return "Metadata servers must restart one at a time.";
  for (const Survey::Meta& server : survey.meta) {
    if (&server == leaving.front()) continue;
    if (!server.up)
      return absl::StrCat(server.name, " is down, and metadata servers must restart one at a time.");
    if (!server.status.etcd_reachable())
      return absl::StrCat(server.name, " cannot reach etcd, so it could not take over.");
  }
  // If it is down already, the copies that are missing are its own.
  if (survey.short_shards == 0 || !leaving.front()->up) return "";
  return absl::StrCat("The pool has ", Count(survey.short_shards, "shard"), " short of an in-sync copy.");
}

}  // namespace

absl::StatusOr<std::string> ObjectionToRestart(const Survey& survey, const std::set<std::string>& names) {
  // Until then the lists of servers may be incomplete too.
  if (survey.shards == 0) return "No metadata server answers with a map of the pool.";
  if (const uint32_t shards = survey.leaderless_shards + survey.rebuilding_shards; shards > 0) {
    return absl::StrCat("The pool has ", Count(shards, "shard"),
                        " without a leader, or still taking stock of its nodes.");
  }

  std::set<std::string> unknown = names;
  const auto is_named = [&](const std::string& name) {
    if (name.empty() || !names.contains(name)) return false;
    unknown.erase(name);
    return true;
  };
  Nodes nodes;
  for (const wire::NodeStatus& node : survey.nodes) {
    const bool by_name = is_named(node.name()), by_rack = is_named(node.rack());
    if (by_name || by_rack) nodes.push_back(&node);
  }
  std::vector<const Survey::Meta*> meta;
  for (const Survey::Meta& server : survey.meta) {
    if (is_named(server.name)) meta.push_back(&server);
  }
  if (!unknown.empty()) {
    return absl::InvalidArgumentError(
        absl::StrCat("the pool has no server or rack named '", *unknown.begin(), "'"));
  }

  const std::string objection = ObjectionForMeta(survey, meta);
  return objection.empty() ? ObjectionForNodes(survey, nodes) : objection;
}

}  // namespace kvtarn::launch
