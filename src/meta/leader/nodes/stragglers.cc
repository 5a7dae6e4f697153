#include "meta/leader/nodes/stragglers.h"

#include <cmath>

#include "base/log.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kMemory = 2s;
// A node needs this many reports, and as many again for each that the others' would lead one to expect.
constexpr double kEvidence = 4;
// A node that is soon found slow again is marked for four times as long.
constexpr Duration kShortestTerm = 4s;
constexpr Duration kLongestTerm = 64s;
// A mark costs the pool that node's space, so few nodes can have one, whatever clients say.
constexpr uint32_t kNodesPerMark = 8;
constexpr uint32_t kLeastNodes = 3;
constexpr size_t kMaxNews = 4096;
constexpr size_t kMaxClientsPerTick = 64;

}  // namespace

void Stragglers::Hear(const std::string& address, const Address& client) {
  if (address.size() > Fleet::kMaxNameBytes || news_.size() >= kMaxNews) return;
  auto& clients = news_[address];
  if (clients.size() < kMaxClientsPerTick) clients.insert(client);
}

Stragglers::Totals Stragglers::CountReports(Instant now) {
  const double kept = std::exp(-ToSeconds(now - std::exchange(last_tick_, now)) / ToSeconds(kMemory));
  records_.resize(fleet_.size());
  Totals total;
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    const Node& node = fleet_[NodeId{i}];
    double& reports = records_[i].reports;
    if (!node.present()) {
      reports = 0;  // What was said of a node that had died says nothing of its next life.
      continue;
    }
    const auto named = news_.find(node.address);
    reports = reports * kept + (named == news_.end() ? 0 : static_cast<double>(named->second.size()));
    total.reports += reports;
    total.capacity_bytes += node.capacity_bytes();
  }
  news_.clear();
  return total;
}

void Stragglers::Tick(Instant now) {
  const Totals total = CountReports(now);
  for (const NodeId id : std::vector(marked_)) {
    if (now >= records_[Raw(id)].marked_until || !fleet_[id].present()) Unmark(id);
  }
  const uint32_t nodes = fleet_.heard();
  if (nodes < kLeastNodes) return;
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    const double reports = records_[i].reports;
    if (reports < kEvidence) continue;
    // A large node has a large share of all transfers, and so of those that lag.
    const double capacity = fleet_[NodeId{i}].capacity_bytes();
    const double share = std::max(1.0 / (nodes - 1), capacity / (total.capacity_bytes - capacity + 1));
    if (reports >= kEvidence * (1 + share * (total.reports - reports))) Mark(now, NodeId{i});
  }
}

void Stragglers::Mark(Instant now, NodeId id) {
  Record& record = records_[Raw(id)];
  if (!fleet_[id].slow) {
    if (marked_.size() >= std::max(1U, fleet_.heard() / kNodesPerMark)) {
      // One that nobody has named lately may have recovered, and this one is doing harm now.
      const auto reports_of = [&](NodeId each) { return records_[Raw(each)].reports; };
      const NodeId quietest = std::ranges::min(marked_, {}, reports_of);
      if (kEvidence * reports_of(quietest) > record.reports) return;
      Unmark(quietest);
    }
    KVTARN_LOG(kWarn, "node is slow; steering clients away from it", {"node", fleet_[id].name});
    fleet_[id].slow = true;
    marked_.push_back(id);
    const bool again = record.marked_until > now - kLongestTerm;
    record.term = again ? std::min(4 * record.term, kLongestTerm) : kShortestTerm;
  }
  record.marked_until = now + record.term;
}

void Stragglers::Unmark(NodeId id) {
  KVTARN_LOG(kInfo, "node is no longer marked as slow", {"node", fleet_[id].name});
  fleet_[id].slow = false;
  std::erase(marked_, id);
}

}  // namespace kvtarn::meta
