#include "launch/problems.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "base/object.h"
#include "base/units.h"

namespace kvtarn::launch {
namespace {

constexpr size_t kMaxNamed = 8;

template <typename Server, typename Test>
std::string Naming(const std::vector<Server>& servers, const Test& test) {
  std::vector<std::string> names;
  for (const Server& server : servers) {
    if (!test(server)) continue;
    if constexpr (std::is_same_v<Server, Survey::Meta>) {
      names.push_back(server.name.empty() ? server.address : server.name);
    } else {
      names.push_back(server.name());
    }
  }
  const size_t more = names.size() - std::min(names.size(), kMaxNamed);
  names.resize(names.size() - more);
  return absl::StrJoin(names, ", ") + (more > 0 ? absl::StrCat(" and ", more, " more") : "");
}

bool Reports(const Survey::Meta& server, const std::string& gauge) {
  const auto found = server.status.counters().find(gauge);
  return found != server.status.counters().end() && found->second > 0;
}

bool WaitsForRoom(const Survey::Meta& server) { return Reports(server, "waits_for_room"); }

bool DrainLacksNode(const Survey::Meta& server) { return Reports(server, "drain_lacks_node"); }

bool IsAttaching(const wire::NodeStatus& node) { return node.up() && node.unattached_shards() > 0; }

// A line for each rack with nodes that clients cannot reach. The clients in a rack that is cut off blame all
// the others, but they are few. So the rack that most clients name comes first.
std::vector<std::string> UnreachableRacks(const Survey& survey) {
  std::map<std::string, uint32_t> clients;  // By rack.
  for (const wire::NodeStatus& node : survey.nodes) {
    if (node.unreachable_by() > 0)
      clients[node.rack()] = std::max(clients[node.rack()], node.unreachable_by());
  }
  std::vector<std::pair<std::string, uint32_t>> racks(clients.begin(), clients.end());
  std::ranges::stable_sort(racks, std::greater(), &std::pair<std::string, uint32_t>::second);
  racks.resize(std::min(racks.size(), kMaxNamed));

  std::vector<std::string> lines;
  for (const auto& entry : racks) {
    const std::string& rack = entry.first;
    const auto named = [&](const auto& n) { return n.rack() == rack && n.unreachable_by() > 0; };
    lines.push_back(absl::StrCat(Naming(survey.nodes, named), rack.empty() ? "" : " in rack '" + rack + "'",
                                 ": heard by the metadata servers, but out of reach of ",
                                 Count(entry.second, "client"),
                                 ", whose Puts go to other nodes if there are enough. Check the network."));
  }
  return lines;
}

// Why Puts cannot have the protection that they ask for, if that is so. They are refused rather than stored
// with less.
std::string Shortage(const Survey& survey) {
  uint32_t wanted = 0;
  for (const Survey::Meta& server : survey.meta) {
    const uint32_t usual = server.status.default_replicas();
    if (server.up)
      wanted = std::max({wanted, usual == 0 ? 1 + std::max(server.status.default_parities(), 1U) : usual,
                         server.status.refused_replicas()});
  }
  uint64_t nodes = 0;
  std::set<std::string> racks;
  for (const wire::NodeStatus& node : survey.nodes) {
    if (node.draining() || !(node.up() || survey.unanswering.contains(node.name()))) continue;
    ++nodes;
    racks.insert(node.rack());
  }
  if (nodes < wanted && !survey.nodes.empty()) {
    return absl::StrCat("Only ", Count(nodes, "node"), " can take replicas, so Puts that need ", wanted,
                        " are refused. Add nodes, or ask for fewer replicas.");
  }
  if (wanted < 2 || racks.size() != 1 || racks.contains("")) return "";
  return absl::StrCat("Every node that can take replicas is in rack '", *racks.begin(),
                      "', so Puts that must outlive a rack are refused. Add a rack, remove the labels, or "
                      "ask for one replica.");
}

std::string ReturnedDrained(const Survey& survey) {
  const std::string names =
      Naming(survey.nodes, [](const auto& n) { return n.started_draining() && n.stats().replicas() == 0; });
  if (names.empty()) return "";
  return names +
         ": started again after a drain, and so takes no replicas. Run `kvtarn drain --cancel NODE`, or stop "
         "it.";
}

}  // namespace

bool NeedsDetours(const Survey::Meta& server) {
  return server.indirect || Reports(server, "detoured_callers");
}

bool IsStuck(const wire::NodeStatus& node) { return node.up() && node.stats().payload_stuck() > 0; }

bool DrainsIntoSharedRacks(const Survey& survey) {
  uint32_t parities = 1;
  for (const Survey::Meta& server : survey.meta)
    parities = std::max(parities, server.status.default_parities());
  std::map<std::string, uint32_t> nodes_by_rack;
  bool emptying = false;
  for (const wire::NodeStatus& node : survey.nodes) {
    if (node.up() && !node.draining()) ++nodes_by_rack[node.rack().empty() ? node.name() : node.rack()];
    emptying |= node.up() && node.draining() && node.stats().replicas() > 0;
  }
  // A node takes one of an object's pieces, and a rack as many as the object has parities.
  uint32_t places = 0;
  for (const auto& [rack, nodes] : nodes_by_rack) places += std::min(nodes, parities);
  return emptying && survey.has_labels() && places < (kDataPiecesPerParity + 1) * parities;
}

std::vector<std::string> Problems(const Survey& survey) {
  if (std::ranges::none_of(survey.meta, &Survey::Meta::up)) {
    return {"No metadata server answers, so every read misses. Are they running, and at these addresses?"};
  }
  std::vector<std::string> problems;
  const auto note = [&](uint64_t count, const std::string& noun, const char* trouble) {
    if (count > 0) problems.push_back(absl::StrCat(Count(count, noun), " ", trouble));
  };
  const auto name = [&](const std::string& names, const char* trouble) {
    if (!names.empty()) problems.push_back(absl::StrCat(names, ": ", trouble));
  };
  if (!survey.mandate.ok()) {
    problems.push_back(
        absl::StrCat("This may be the wrong pool, and new clients, nodes and commands are refused, since ",
                     survey.mandate.message(), "."));
  }
  if (survey.closed()) {
    problems.emplace_back(
        "The pool is closed, so any server may stop at once. If it is to go on, run `kvtarn close "
        "--cancel`.");
  }
  if (survey.shards == 0) problems.emplace_back("No metadata server has read the shard map from etcd yet.");
  note(survey.leaderless_shards, "shard", "without a leader: reads there miss, and Puts are refused.");
  note(survey.stalled_shards, "shard",
       "stalled, waiting for etcd or for a metadata server that does not answer: reads there miss, and Puts "
       "are refused.");
  note(survey.rebuilding_shards, "shard",
       "being rebuilt: Puts there are refused until old leases have run out.");
  const auto is_silent = [](const Survey::Meta& m) { return !m.up && !m.of_another_pool; };
  const auto is_renamed = [](const Survey::Meta& m) { return m.name.ends_with("@" + m.address); };
  name(Naming(survey.meta, [&](const auto& m) { return is_silent(m) && !is_renamed(m); }),
       "not answering. Restart it, or retire it.");
  name(Naming(survey.meta, [&](const auto& m) { return is_silent(m) && is_renamed(m); }),
       "not answering, and another server has taken its name. If it has stopped, run `kvtarn retire "
       "NAME@ADDRESS --dead`, for which shards may be waiting.");
  name(Naming(survey.meta, [](const auto& m) { return !m.up && m.of_another_pool; }),
       "a server of another pool answers at its address. Check its --etcd, or retire it.");
  name(Naming(survey.meta,
              [](const auto& m) {
                return m.status.map().rival() == wire::ShardMap::HAS_RIVAL && m.status.nodes().empty();
              }),
       "another running pool lists its address, and it has no nodes, so it takes no clients. Check its "
       "--etcd.");
  name(Naming(survey.meta,
              [](const auto& m) { return m.up && !m.status.etcd_reachable() && !m.status.etcd_full(); }),
       survey.unserved_shards() == 0
           ? "etcd is out of reach. Shards keep serving, but cannot fail over."
           : "etcd is out of reach, and no shard can fail over until it is back. Bring it back first.");
  name(Naming(survey.meta, [](const auto& m) { return m.status.etcd_full(); }),
       "etcd is at its quota and refuses writes, so no shard can fail over. Compact and defragment it, and "
       "then "
       "run `etcdctl alarm disarm`.");
  name(Naming(survey.meta, NeedsDetours),
       "out of reach of some machines, which go through another metadata server. Check the network.");
  if (std::ranges::any_of(survey.meta, [](const auto& m) { return Reports(m, "awaits_witnesses"); })) {
    problems.emplace_back(
        "All metadata servers have restarted, so older objects are unavailable until half of the nodes have "
        "reported. Start the absent nodes, or run `kvtarn retire NODE --dead` for those that are gone.");
  }
  if (survey.hold != 0) {
    problems.push_back(
        absl::StrCat("etcd may have lost writes, so what was stored before then is held, and misses: ",
                     Count(survey.held_objects, "object"),
                     ". Repeat each Remove, Clear or change of a quota or an age since the backup, and then "
                     "run `kvtarn release`."));
  }
  name(Naming(survey.meta, [&](const auto& m) { return std::ranges::count(survey.unfenced, m.name) > 0; }),
       "may still be answering from before etcd was restored, so no Remove or Clear is confirmed. Restart it "
       "on "
       "its address, or make sure that it has stopped and run `kvtarn retire --dead`.");
  note(survey.attaching_shards, "shard", "still learning what a node holds. Reads and Puts go on meanwhile.");
  note(survey.short_shards, "shard", "short of an in-sync copy.");
  if (survey.nodes.empty()) problems.emplace_back("There are no storage nodes, so Puts are refused.");
  const auto unanswering = [&](const auto& n) { return survey.unanswering.contains(n.name()); };
  // A draining node is meant to leave. Whatever it took with it counts as short of a replica.
  const auto missed = [&](const auto& n) { return !n.up() && !n.draining() && !unanswering(n); };
  const auto restarting = [&](const auto& n) { return n.back_within_us() > 0 && (n.up() || missed(n)); };
  name(Naming(survey.nodes, missed), "absent. Replicas there cannot be read.");
  uint64_t longest_wait_us = 0;
  for (const wire::NodeStatus& node : survey.nodes)
    longest_wait_us = std::max(longest_wait_us, node.back_within_us());
  name(Naming(survey.nodes, restarting),
       absl::StrCat("restarting. Repair waits for that for up to ",
                    FormatDuration(FromMicros(longest_wait_us)), " more, or until `kvtarn retire --dead`.")
           .c_str());
  name(Naming(survey.nodes, unanswering), "heard by the metadata servers, but not answering this machine.");
  size_t namesakes = 0;
  for (const wire::NodeStatus& node : survey.nodes) {
    if (node.namesake().empty() || namesakes++ >= kMaxNamed) continue;
    problems.push_back(absl::StrCat(node.name(), ": the nodes at ", node.address(), " and ", node.namesake(),
                                    " both have this name, so only one can take part. Give each a --name."));
  }
  const char* const ignores_secrets =
      "its token file or its certificates cannot be used, so the earlier ones stay in force; see its log.";
  name(Naming(survey.meta, [](const auto& m) { return m.status.ignores_secrets(); }), ignores_secrets);
  name(Naming(survey.nodes, [](const auto& n) { return n.ignores_secrets(); }), ignores_secrets);
  name(Naming(survey.nodes, IsStuck),
       "heard, but cannot move payload, so replicas there may be unreadable. Check that the network passes "
       "large packets both ways, and that no system call such as splice fails.");
  std::ranges::move(UnreachableRacks(survey), std::back_inserter(problems));
  name(Naming(
           survey.nodes,
           [](const auto& n) { return n.up() && (n.stats().ssd_drives_ailing() || n.stats().ssd_failed()); }),
       "its SSD is slow or has failed; see its log.");
  name(Naming(survey.nodes, [](const auto& n) { return n.up() && n.stats().ssd_drives_full() > 0; }),
       "its SSD's file system is full, so it takes few new replicas. Free some space there.");
  name(Naming(survey.nodes, [](const auto& n) { return n.up() && n.stats().withheld_replicas() > 0; }),
       "it holds objects from before the upgrade that may have been removed while it was away. They miss "
       "until "
       "you run `kvtarn release NODE`.");
  const auto attaching = [&](const auto& n) {
    return IsAttaching(n) || survey.just_returned.contains(n.name());
  };
  name(Naming(survey.nodes, [](const auto& n) { return n.up() && n.stats().ssd_drives_deleted() > 0; }),
       "an SSD's files have been deleted or moved, or are read-only, so a restart would lose them. Drain the "
       "node, and then restart it.");
  name(Naming(survey.nodes, attaching), "not yet attached to every shard.");
  note(survey.under_replicated, "object", "short of a replica.");
  note(survey.rack_exposed.value_or(0), "object",
       "would not outlive the loss of one rack. Replicas are moved as far as there are other racks to take "
       "them.");
  if (!survey.rack_exposed && survey.leaderless_shards == 0) {
    problems.emplace_back(
        "It is unknown whether every object would outlive a rack. That is counted after a failover or a "
        "change of labels.");
  }
  const bool drains = std::ranges::any_of(
      survey.nodes, [](const auto& n) { return n.up() && n.draining() && n.stats().replicas() > 0; });
  if ((drains || survey.under_replicated + survey.rack_exposed.value_or(0) > 0) &&
      std::ranges::any_of(survey.meta, WaitsForRoom)) {
    problems.emplace_back(
        "Repairs or a drain wait for room: the nodes that could take the replicas are full, and would have "
        "to "
        "evict saved objects. Give those nodes more space, or add a node beside them.");
  }
  if (drains && std::ranges::any_of(survey.meta, DrainLacksNode)) {
    problems.emplace_back(
        "A drain is stuck: each piece of an object needs a node of its own, and no other node can take "
        "these. "
        "Add a node, or run `kvtarn drain --cancel NODE`.");
  }
  if (DrainsIntoSharedRacks(survey))
    problems.emplace_back(
        "A drain is under way, and the racks are so few that objects may come to share one.");
  // A node that stands idle is the first remedy for a shortage, so the two share a line.
  const std::string unused = absl::StrCat(Shortage(survey), " ", ReturnedDrained(survey));
  if (unused != " ") problems.emplace_back(absl::StripAsciiWhitespace(unused));
  name(Naming(survey.nodes, [&](const auto& n) { return survey.unchecked.contains(n.name()); }),
       absl::StrCat(Count(survey.unchecked_replicas(), "replica"),
                    " still unchecked after a crash or a bad read. Any that is damaged will be repaired.")
           .c_str());
  return problems;
}

std::vector<std::string> Remarks(const Survey& survey) {
  std::vector<std::string> remarks;
  const std::string debtors =
      Naming(survey.nodes, [](const auto& n) { return n.up() && n.stats().ssd_loan_bytes() > 0; });
  if (!debtors.empty()) {
    remarks.push_back(
        debtors +
        ": fan-out, repairs or a drain have borrowed from the SSD's write budget, half of which goes to "
        "pay that back.");
  }
  const std::string cramped =
      Naming(survey.nodes, [](const auto& n) { return n.up() && n.stats().memory_dir_lacks_bytes() > 0; });
  if (!cramped.empty())
    remarks.push_back(cramped + ": --memory-dir is too small for the memory to outlive a restart.");
  return remarks;
}

std::string StateOf(const wire::NodeStatus& node) {
  if (!node.up()) return "absent";
  if (IsStuck(node)) return "stuck";
  if (node.stats().ssd_failed()) return "SSD failed";
  if (node.draining()) return "draining";
  if (node.unreachable_by() > 0) return "cut off";
  if (node.slow()) return "slow";
  if (IsAttaching(node)) return "attaching";
  return node.stats().unchecked_replicas() > 0 ? "checking" : "up";
}

std::string Count(uint64_t count, const std::string& noun) {
  return absl::StrCat(count, " ", noun, count == 1 ? "" : "s");
}

}  // namespace kvtarn::launch
