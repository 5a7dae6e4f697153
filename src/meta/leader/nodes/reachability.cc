#include "meta/leader/nodes/reachability.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr int kMaxNodesInReport = 32;

}  // namespace

std::vector<std::string> Reachability::Hear(Instant now, const Address& client,
                                            const wire::UnreachableNodes& report) {
  std::vector<std::string> absent;
  std::vector<NodeId> nodes;
  for (int i = 0; i < std::min(report.addresses_size(), kMaxNodesInReport); ++i) {
    const std::string& address = report.addresses(i);
    const std::optional<NodeId> node = fleet_.FindAt(address);
    if (!node || !fleet_[*node].reachable()) {
      if (fleet_.KnowsWhoIsAbsent()) absent.push_back(address);
    } else if (!fleet_.HasJustArrived(*node) && std::ranges::count(nodes, *node) == 0) {
      // Of a node that has just come back, the client may be telling how it was before.
      KVTARN_REACHED("node_is_heard_but_unreachable");
      nodes.push_back(*node);
    }
  }
  reports_.erase(client);
  if (!nodes.empty()) reports_[client] = {now, std::move(nodes)};
  return absent;
}

void Reachability::Report(Instant now, wire::MetaStatus& status) const {
  if (reports_.empty()) return;
  std::vector<uint32_t> clients(fleet_.size());
  for (const auto& [client, report] : reports_) {
    if (now - report.heard_at > 2 * timing_.node_absent) continue;
    for (const NodeId node : report.nodes) clients[Raw(node)] += !fleet_.HasJustArrived(node);
  }
  for (wire::NodeStatus& node : *status.mutable_nodes()) {
    if (node.up()) node.set_unreachable_by(clients[Raw(*fleet_.Find(node.name()))]);
  }
}

}  // namespace kvtarn::meta
