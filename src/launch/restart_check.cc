#include "launch/restart_check.h"

#include <absl/strings/str_cat.h>

#include "base/probe.h"
#include "base/units.h"
#include "launch/problems.h"

namespace kvtarn::launch {
namespace {

using Nodes = std::vector<const wire::NodeStatus*>;

// Placement keeps an object readable without any one rack. A node that has no label is a rack of its own.
bool MayFailTogether(const wire::NodeStatus& one, const wire::NodeStatus& other) {
  return one.name() == other.name() || (!one.rack().empty() && one.rack() == other.rack());
}

// Why a reader might not get replicas of this node that the index counts on. Empty if there is no such
// reason.
std::string DoubtAbout(const Survey& survey, const Findings& findings, const wire::NodeStatus& node) {
  const std::string& name = node.name();
  if (node.up() && node.back_within_us() > 0) return "is stopping";
  if (survey.unreachable_holders.contains(name) || findings.unheard.contains(name))
    return "is away or has missed a heartbeat";
  if (survey.unanswering.contains(name) && !KVTARN_MUTANT("gate_trusts_unanswering_node"))
    return "does not answer";
  if (IsStuck(node)) return "cannot move payload";
  if (node.cut() == wire::NodeStatus::CONFIRMED) return "is out of reach of some clients' machines";
  if (node.cut() == wire::NodeStatus::CLAIMED && !findings.claims_expired)
    return "is out of some clients' reach";
  if (survey.just_returned.contains(name) || (node.up() && node.unattached_shards() > 0))
    return "has yet to tell every shard what it holds";
  if (node.up() && node.stats().ssd_drives_in_doubt() > 0) return "has an SSD that lags or gives errors";
  if (survey.unchecked.contains(name)) return "has yet to check its SSD";
  return findings.on_leave.contains(name) ? "has just been allowed to restart" : "";
}

// The pieces that are left of such an object are as precious as any, though no count of objects includes it.
bool AwaitsAbsentNodes(const Survey& survey) {
  // A node that has not been given up brings nothing that the index lacks.
  const auto may_return = [&](const wire::NodeStatus& node) {
    const bool given_up =
        !node.up() && node.back_within_us() == 0 && !survey.unreachable_holders.contains(node.name());
    return (given_up && !node.draining()) || survey.just_returned.contains(node.name());
  };
  return survey.fragments_lack && std::ranges::count_if(survey.nodes, may_return) >= *survey.fragments_lack;
}

std::string ObjectionForNodes(const Survey& survey, const Findings& findings, const Nodes& leaving) {
  if (leaving.empty()) return "";
  const wire::NodeStatus& first = *leaving.front();
  for (const wire::NodeStatus* node : leaving) {
    if (MayFailTogether(first, *node)) continue;
    return absl::StrCat(first.name(), " and ", node->name(),
                        " are not in one rack, so an object may need one of the two. Restart them in turn.");
  }

  bool with_others = leaving.size() > 1, has_other_rack = false;
  std::set<std::string> unlisted = survey.unreachable_holders;
  for (const wire::NodeStatus& node : survey.nodes) {
    unlisted.erase(node.name());
    has_other_rack |= node.up() && !MayFailTogether(first, node);
    const std::string doubt = DoubtAbout(survey, findings, node);
    if (node.name() == first.name() || doubt.empty()) continue;
    with_others = true;
    if (MayFailTogether(first, node)) continue;
    return absl::StrCat(node.name(), " ", doubt, ", and may hold the other replicas of what ", first.name(),
                        " holds.");
  }
  if (!unlisted.empty() && !KVTARN_MUTANT("gate_forgets_retired_node"))
    return absl::StrCat(*unlisted.begin(), " was retired as dead, and what it held has yet to be repaired.");
  // Even one of those that are to leave: it may have come with the only replicas of objects that the index
  // lacks.
  if (survey.attaching_shards > 0 || !survey.just_returned.empty())
    return "The pool is still learning what a node holds.";
  if (survey.awaiting_repair > 0) {
    return absl::StrCat("The pool is still repairing ", Count(survey.awaiting_repair, "object"), ".");
  }
  if (std::ranges::any_of(leaving, &wire::NodeStatus::up) && AwaitsAbsentNodes(survey)) {
    return "Some objects have lost too many pieces, and would be whole again if the absent nodes returned. "
           "Bring those "
           "back, or `kvtarn retire --dead` them.";
  }
  if (!with_others) return "";
  const char* const kOneAtATime = ", so only one node may be away at a time.";
  if (!survey.rack_exposed)
    return absl::StrCat("It is not yet known whether every object outlives a rack", kOneAtATime);
  if (*survey.rack_exposed > 0 || !has_other_rack)
    return absl::StrCat("Some objects would not outlive a rack", kOneAtATime);
  if (DrainsIntoSharedRacks(survey))
    return absl::StrCat("A drain has too few racks to move replicas to", kOneAtATime);
  return "";
}

// The room that is needed by the other nodes which may be saving their memory in this node's file system.
uint64_t NeededBeside(const wire::NodeStatus& node, const Survey& survey, const Findings& findings,
                      const Nodes& leaving) {
  const uint64_t file_system = node.stats().memory_dir().file_system();
  uint64_t bytes = 0;
  for (const wire::NodeStatus& other : survey.nodes) {
    const wire::MemoryDir& dir = other.stats().memory_dir();
    if (&other == &node || file_system == 0 || dir.file_system() != file_system) continue;
    const bool will_stop =
        findings.on_leave.contains(other.name()) || std::ranges::count(leaving, &other) > 0;
    if ((other.up() && will_stop) || other.back_within_us() > 0) bytes += dir.needed_bytes();
  }
  return bytes;
}

std::string ObjectionForMemory(const Survey& survey, const Findings& findings, const Nodes& leaving) {
  for (const wire::NodeStatus* node : leaving) {
    if (!node->up()) continue;
    if (!findings.probe_follows && node->stats().ssd_drives_deleted() > 0 &&
        node->stats().ssd_used_bytes() > 0) {
      return absl::StrCat(node->name(),
                          " would lose what is on its SSD, whose files have been deleted or moved, or are "
                          "read-only. Drain the node first.");
    }
    // Its write may yet fail. A drive that only hangs is soon given up, and then stands in nobody's way.
    if (!findings.probe_follows && node->drives_probing() > 0 && node->stats().ssd_used_bytes() > 0) {
      return absl::StrCat(node->name(),
                          " might lose what is on its SSD, which has yet to finish the gate's write. Drain "
                          "the node first, or give a longer --timeout.");
    }
    if (const uint64_t lacking = node->stats().memory_dir_lacks_bytes(); lacking > 0) {
      return absl::StrCat(node->name(), " could not keep its memory: its --memory-dir lacks ",
                          FormatSize(lacking),
                          ". Make room there, or drain the node. Nothing else stands in the way.");
    }
    const wire::MemoryDir& dir = node->stats().memory_dir();
    if (dir.needed_bytes() > 0 &&
        dir.needed_bytes() + NeededBeside(*node, survey, findings, leaving) > dir.room_bytes()) {
      return absl::StrCat(
          node->name(),
          " might not keep its memory: other nodes that stop need the room in its --memory-dir "
          "too. Make room there, or restart them in turn.");
    }
  }
  return "";
}

// Why this server might not take over from the one that is leaving. Empty if there is no such reason.
std::string DoubtAbout(const Survey::Meta& server, const Findings& findings, const Survey::Meta& leaving) {
  if (!server.up) return "is down, and metadata servers must restart one at a time";
  if (server.status.etcd_full()) return "could not take over, since etcd is at its quota and refuses writes";
  if (!server.status.etcd_reachable() || findings.unproven.contains(server.name))
    return "cannot reach etcd, so it could not take over";
  // One that is down is nobody's way to the others.
  if (leaving.up && NeedsDetours(server))
    return absl::StrCat("is out of reach of some machines, which may be going through ", leaving.name);
  for (const auto& [node, deaf] : findings.unheard) {
    if (leaving.up && deaf.contains(server.name) && !deaf.contains(leaving.name))
      return absl::StrCat("does not hear ", node, ", which ", leaving.name, " does");
  }
  if (!findings.on_leave.contains(server.name)) return "";
  return "has just been allowed to restart, and metadata servers must restart one at a time";
}

std::string ObjectionForMeta(const Survey& survey, const Findings& findings,
                             const std::vector<const Survey::Meta*>& leaving) {
  if (leaving.empty()) return "";
  if (leaving.size() > 1) return "Metadata servers must restart one at a time.";
  for (const Survey::Meta& server : survey.meta) {
    if (&server == leaving.front()) continue;
    const std::string doubt = DoubtAbout(server, findings, *leaving.front());
    if (!doubt.empty()) return absl::StrCat(server.name, " ", doubt, ".");
  }
  // If it is down already, the copies that are missing are its own.
  if (survey.short_shards == 0 || !leaving.front()->up) return "";
  return absl::StrCat("The pool has ", Count(survey.short_shards, "shard"), " short of an in-sync copy.");
}

}  // namespace

absl::StatusOr<std::string> ObjectionToRestart(const Survey& survey, const std::set<std::string>& names,
                                               const Findings& findings, bool nodes_only) {
  // Until then the lists of servers may be incomplete too.
  if (survey.shards == 0) return "No metadata server answers with a map of the pool.";
  if (const uint32_t shards = survey.unserved_shards() + survey.rebuilding_shards; shards > 0) {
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
    if (!nodes_only && is_named(server.name)) meta.push_back(&server);
  }
  if (!unknown.empty()) {
    return absl::InvalidArgumentError(
        absl::StrCat("the pool has no server or rack named '", *unknown.begin(), "'"));
  }

  std::string objection = ObjectionForMeta(survey, findings, meta);
  if (objection.empty()) objection = ObjectionForNodes(survey, findings, nodes);
  return objection.empty() ? ObjectionForMemory(survey, findings, nodes) : objection;
}

}  // namespace kvtarn::launch
