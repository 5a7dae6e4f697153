#include "meta/leader/nodes/stragglers.h"

#include <cmath>

#include "base/log.h"
#include "peer/lateness.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kMemory = 2s;
// A node needs this many reports.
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

void Stragglers::CountReports(Instant now) {
  const double kept = std::exp(-ToSeconds(now - std::exchange(last_tick_, now)) / ToSeconds(kMemory));
  records_.resize(fleet_.size());
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    const Node& node = fleet_[NodeId{i}];
    double& reports = records_[i].reports;
    if (!node.present()) {
      reports = 0;  // What was said of a node that had died says nothing of its next life.
      continue;
    }
    const auto named = news_.find(node.address);
    reports = reports * kept + (named == news_.end() ? 0 : static_cast<double>(named->second.size()));
  }
  news_.clear();
}

void Stragglers::Tick(Instant now) {
  CountReports(now);
  for (const NodeId id : std::vector(marked_)) {
    if (now >= records_[Raw(id)].marked_until || !fleet_[id].present()) Unmark(id);
  }
  if (fleet_.heard() < kLeastNodes) return;
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    const Node& node = fleet_[NodeId{i}];
    const uint64_t rate = node.link_bytes_per_s;
    const bool proven = node.stats.link().sent_bytes_per_s() > 0;
    const bool lags = proven && IsSlowBeside(rate, fleet_.usual_link_bytes_per_s());
    if (lags && records_[i].reports >= kEvidence) Mark(now, NodeId{i});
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
    KVTARN_LOG(kWarn, "node is slow; steering clients away from it", {"node", fleet_[id].name},
               {"bytes_per_s", fleet_[id].link_bytes_per_s},
               {"usual_bytes_per_s", fleet_.usual_link_bytes_per_s()});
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
