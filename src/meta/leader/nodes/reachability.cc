#include "meta/leader/nodes/reachability.h"

#include "base/probe.h"
#include "wire/unreachable.h"

namespace kvtarn::meta {

void Reachability::Hear(Instant now, const Address& client, const wire::Message& message, Outbox& outbox) {
  const wire::UnreachableNodes& said = message.unreachable_nodes();
  ClientReport report{.heard_at = now,
                      .examiner = fleet_.FindOn(message.sender_host(), said.machine()),
                      .read_only = said.read_only()};
  for (int i = 0; i < std::min(said.addresses_size(), kMostUnreachableNodes); ++i) {
    const std::string& address = said.addresses(i);
    const std::optional<NodeId> node = fleet_.FindAt(address);
    if (!node || !fleet_[*node].reachable()) {
      if (fleet_.KnowsWhoIsAbsent()) outbox.To(client).add_absent_nodes(address);
    } else if (!fleet_.HasJustArrived(*node) && std::ranges::count(report.nodes, *node) == 0) {
      // Of a node that has just come back, the client may be telling how it was before.
      KVTARN_REACHED("node_is_heard_but_unreachable");
      report.nodes.push_back(*node);
    }
  }
  reports_.erase(client);
  if (report.nodes.empty()) return;
  if (report.examiner && fleet_[*report.examiner].reachable()) OrderTrial(now, report, outbox);
  reports_[client] = std::move(report);
}

// The path that has waited longest goes first, whichever of the machine's clients has reported it.
void Reachability::OrderTrial(Instant now, const ClientReport& report, Outbox& outbox) {
  Examiner& examiner = examiners_[*report.examiner];
  for (const NodeId node : report.nodes) {
    Path& path = examiner.paths[node];
    if (!IsCurrent(now, path.reported_at)) path = {};
    path.reported_at = now;
  }
  if (now < examiner.free_at) return;
  examiner.free_at = now + kLeastGap;
  absl::erase_if(examiner.paths, [&](const auto& each) { return !IsCurrent(now, each.second.reported_at); });

  std::pair<const NodeId, Path>* next = nullptr;
  for (auto& each : examiner.paths) {
    const auto examined = examined_at_.find(each.first);
    if (examined != examined_at_.end() && now < examined->second + kLeastGap) continue;
    if (next == nullptr || each.second.tried_at < next->second.tried_at) next = &each;
  }
  if (next == nullptr) return;
  next->second.tried_at = examined_at_[next->first] = now;
  wire::TrialOrder& order = *outbox.To(fleet_[*report.examiner].connection).add_trial_orders();
  order.set_id(random_.Next());
  order.set_node(fleet_[next->first].address);
  order.set_for_report(true);
}

void Reachability::Hear(NodeId examiner, const wire::TrialResult& result) {
  const std::optional<NodeId> node = fleet_.FindAt(result.node());
  auto& paths = examiners_[examiner].paths;
  if (const auto path = node ? paths.find(*node) : paths.end(); path != paths.end())
    path->second.failed = !result.passed();
}

wire::NodeStatus::Cut Reachability::CutOf(const ClientReport& report, NodeId node) const {
  if (const auto examiner = report.examiner ? examiners_.find(*report.examiner) : examiners_.end();
      examiner != examiners_.end()) {
    const auto path = examiner->second.paths.find(node);
    if (path != examiner->second.paths.end() && path->second.failed) return wire::NodeStatus::CONFIRMED;
  }
  return report.read_only ? wire::NodeStatus::UNFOUNDED : wire::NodeStatus::CLAIMED;
}

std::vector<NodeId> Reachability::CutOffFrom(Instant now, const Address& client) const {
  const auto report = reports_.find(client);
  if (report == reports_.end() || !IsCurrent(now, report->second.heard_at)) return {};
  return report->second.nodes;
}

void Reachability::Report(Instant now, wire::MetaStatus& status) const {
  if (reports_.empty()) return;
  std::vector<uint32_t> clients(fleet_.size());
  std::vector<wire::NodeStatus::Cut> cuts(fleet_.size());
  for (const auto& [client, report] : reports_) {
    if (!IsCurrent(now, report.heard_at)) continue;
    for (const NodeId node : report.nodes) {
      if (fleet_.HasJustArrived(node)) continue;
      ++clients[Raw(node)];
      cuts[Raw(node)] = std::max(cuts[Raw(node)], CutOf(report, node));
    }
  }
  for (wire::NodeStatus& node : *status.mutable_nodes()) {
    if (!node.up()) continue;
    const uint32_t place = Raw(*fleet_.Find(node.name()));
    node.set_unreachable_by(clients[place]);
    node.set_cut(cuts[place]);
  }
}

}  // namespace kvtarn::meta
