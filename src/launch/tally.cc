#include "launch/tally.h"

namespace kvtarn::launch {
namespace {

// Leaves one entry for each server, with the name and address by which the pool knows it.
void NameServers(const wire::ShardMap& map, Survey& survey) {
  for (Survey::Meta& server : survey.meta) {
    for (const wire::ShardMap::Server& listed : map.servers()) {
      if (listed.name() == server.name) server.address = listed.address();
      if (!server.up && listed.address() == server.address) server.name = listed.name();
    }
  }
  if (map.servers_size() > 0)
    std::erase_if(survey.meta, [](const Survey::Meta& m) { return m.name.empty(); });
  std::ranges::sort(survey.meta, {},
                    [](const Survey::Meta& m) { return std::tuple(m.name, m.address, !m.up); });
  const auto counterparts =
      std::ranges::unique(survey.meta, {}, [](const auto& m) { return m.name + m.address; });
  survey.meta.erase(counterparts.begin(), counterparts.end());
}

void CountShards(const ShardReports& reports, Survey& survey) {
  // A leader lists a backup for a moment after it has died or restarted. So each listing must be matched by a
  // copy that the server itself reports.
  std::map<std::string, int64_t> unmatched_copies;
  for (const Survey::Meta& server : survey.meta) unmatched_copies[server.name] = server.status.in_sync();

  survey.leaderless_shards = survey.shards - reports.size();
  uint64_t rack_exposed = 0;
  bool racks_counted = survey.leaderless_shards == 0;
  for (const auto& [id, shard] : reports) {
    uint32_t copies = 0;
    for (const std::string& name : shard.in_sync()) copies += unmatched_copies[name]-- > 0;
    survey.stalled_shards += shard.stalled();
    survey.rebuilding_shards += shard.rebuilding();
    survey.attaching_shards += !shard.rebuilding() && !shard.settled();
    survey.short_shards += copies < shard.wanted_copies();
    survey.objects += shard.objects();
    survey.held_objects += shard.held_objects();
    survey.under_replicated += shard.under_replicated();
    survey.awaiting_repair += shard.awaiting_repair();
    survey.unreachable_holders.insert(shard.unreachable_holders().begin(), shard.unreachable_holders().end());
    rack_exposed += shard.rack_exposed();
    racks_counted &= shard.racks_counted();
    if (const uint32_t lack = shard.fragments_lack(); lack > 0)
      survey.fragments_lack = std::min(lack, survey.fragments_lack.value_or(lack));
  }
  // Without labels nothing can be exposed, whether or not the leaders have counted.
  if (!racks_counted && survey.has_labels()) survey.rack_exposed.reset();
  if (racks_counted && survey.rack_exposed) survey.rack_exposed = rack_exposed;
}

// The greatest of all accounts. A node's own is the latest, so it may leave out a bad replica whose loss the
// metadata servers had not yet counted when they answered.
void NoteUnchecked(const wire::NodeStatus& node, Survey& survey) {
  if (!node.up() || node.stats().unchecked_replicas() == 0) return;
  uint64_t& most = survey.unchecked[node.name()];
  most = std::max(most, node.stats().unchecked_replicas());
}

// Each life of a node gets new sessions, and may have another label. If two accounts are of different lives,
// one of them counts on replicas that may be gone, or in another rack. An account gives no incarnation if it
// is from a server that has never heard the node.
void CompareLives(const wire::NodeStatus& one, const wire::NodeStatus& other, Survey& survey) {
  const auto knows_label = [](const wire::NodeStatus& node) {
    return node.up() || node.incarnation() != 0 || !node.rack().empty();
  };
  const bool relabelled = knows_label(one) && knows_label(other) && one.rack() != other.rack();
  const bool restarted = (one.up() || other.up()) && one.incarnation() != 0 && other.incarnation() != 0 &&
                         one.incarnation() != other.incarnation();
  if (relabelled || restarted) survey.just_returned.insert(one.name());
  if (relabelled) survey.rack_exposed.reset();
}

void ListNodes(Survey& survey) {
  // The best account is that of a server which hears the node, or else of one which has heard of it.
  const auto worth = [](const wire::NodeStatus& node) {
    return std::tuple(node.up(), node.incarnation() != 0, !node.rack().empty(), !node.name().empty());
  };
  std::map<std::string, wire::NodeStatus> by_name;
  for (const Survey::Meta& server : survey.meta) {
    for (const wire::NodeStatus& node : server.status.nodes()) {
      wire::NodeStatus& best = by_name[node.name()];
      CompareLives(best, node, survey);
      const uint32_t unreachable_by = std::max(best.unreachable_by(), node.unreachable_by());
      const wire::NodeStatus::Cut cut = std::max(best.cut(), node.cut());
      if (worth(node) > worth(best)) best = node;
      best.set_cut(cut);
      best.set_unreachable_by(unreachable_by);
      NoteUnchecked(node, survey);
    }
  }
  for (auto& [name, node] : by_name) survey.nodes.push_back(std::move(node));
}

// A node that a leader has given up is no holder there, so nothing in that leader's report shows that it is
// back. It may be about to complete a fragment, or to bring the only copy of an object that was dropped as
// lost. Another server may have heard it first, and the node itself may not know that it was given up.
void NoteReturns(Survey& survey) {
  std::map<std::string, ptrdiff_t> hearers;
  std::set<std::string> missed_by_a_leader;
  for (const Survey::Meta& server : survey.meta) {
    for (const wire::NodeStatus& node : server.status.nodes()) {
      hearers[node.name()] += node.up();
      if (!node.up() && server.status.leads_size() > 0) missed_by_a_leader.insert(node.name());
    }
  }
  const ptrdiff_t servers = std::ranges::count_if(survey.meta, &Survey::Meta::up);
  for (const auto& [name, count] : hearers) {
    if (count > 0 && count < servers && (survey.fragments_lack || missed_by_a_leader.contains(name)))
      survey.just_returned.insert(name);
  }
}

}  // namespace

uint64_t Survey::unchecked_replicas() const {
  uint64_t total = 0;
  for (const auto& [node, replicas] : unchecked) total += replicas;
  return total;
}

bool Survey::has_labels() const {
  return std::ranges::any_of(nodes, [](const wire::NodeStatus& node) { return !node.rack().empty(); });
}

bool Survey::closed() const {
  return std::ranges::any_of(meta, &Meta::up) &&
         std::ranges::all_of(meta, [](const Meta& server) { return !server.up || server.status.closed(); });
}

wire::ShardMap NewestMap(const Survey& survey) {
  wire::ShardMap newest;
  for (const Survey::Meta& server : survey.meta) {
    if (server.status.map().version() >= newest.version() && server.status.has_map())
      newest = server.status.map();
  }
  return newest;
}

void TallyMap(Survey& survey) {
  survey.map = NewestMap(survey);
  survey.shards = survey.map.shards_size();
  NameServers(survey.map, survey);
  for (const Survey::Meta& server : survey.meta) survey.hold = std::max(survey.hold, server.status.hold());
  for (const Survey::Meta& server : survey.meta) {
    if (server.status.map().version() == survey.map.version())
      survey.unfenced.assign(server.status.unfenced().begin(), server.status.unfenced().end());
  }
}

// A deposed leader may not know it yet, so each shard is believed only at its highest epoch.
void AddLeadersReports(const Survey& survey, ShardReports& reports) {
  for (const Survey::Meta& server : survey.meta) {
    for (const wire::MetaStatus::Shard& shard : server.status.leads()) {
      if (shard.id() >= survey.shards || shard.epoch() < survey.map.shards(shard.id()).epoch()) continue;
      wire::MetaStatus::Shard& best = reports[shard.id()];
      if (best.epoch() <= shard.epoch()) best = shard;
    }
  }
}

void TallyShardsAndNodes(const ShardReports& reports, Survey& survey) {
  survey.rack_exposed = 0;
  ListNodes(survey);
  CountShards(reports, survey);
  NoteReturns(survey);
}

void TallyNode(wire::NodeStatus answer, wire::NodeStatus& node, Survey& survey) {
  if (answer.name() != node.name()) {
    node.set_up(false);
    survey.unanswering.insert(node.name());
    return;
  }
  CompareLives(node, answer, survey);
  // The node itself does not know these.
  answer.set_slow(node.slow());
  answer.set_namesake(node.namesake());
  answer.set_unreachable_by(node.unreachable_by());
  answer.set_cut(node.cut());
  node = std::move(answer);
  survey.awaiting_repair += node.stats().unconfirmed_repairs();
  survey.under_replicated =
      std::max(survey.under_replicated, std::min(survey.awaiting_repair, survey.objects));
  NoteUnchecked(node, survey);
}

}  // namespace kvtarn::launch
