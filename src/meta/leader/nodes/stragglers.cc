#include "meta/leader/nodes/stragglers.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "base/log.h"
#include "base/probe.h"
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
// So many are not slow by chance. One counts unless another has `kLead` times its reports.
constexpr uint32_t kLeastCongested = 3;
constexpr double kLead = 16;
// It comes and goes with the load, and its first signs are those of one slow node.
constexpr Duration kCongestionLasts = 10s;
constexpr uint32_t kLeastNodes = 3;
constexpr size_t kMostAccusers = 4096;
constexpr size_t kMostNamed = 64;
// Several times the queue that the pool keeps on a full link, whether that is fast or slow.
constexpr Duration kLongQueue = 25ms;
constexpr uint64_t kLongQueueBytes = 1 << 20;

}  // namespace

void Stragglers::Hear(const std::string& address, const Address& client, uint64_t host) {
  const std::optional<NodeId> node = fleet_.FindAt(address);
  if (!node) return;
  const bool elsewhere = host != 0 && host != fleet_[*node].host;
  const Accuser accuser = elsewhere ? Accuser(host, {}) : Accuser(0, client);
  if (accusers_.size() >= kMostAccusers && !accusers_.contains(accuser)) return;
  Named& named = accusers_[accuser];
  if (named.size() < kMostNamed) named[*node] = kNever;
}

void Stragglers::CountReports(Instant now) {
  const double kept = std::exp(-ToSeconds(now - std::exchange(last_tick_, now)) / ToSeconds(kMemory));
  records_.resize(fleet_.size());
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    // What was said of a node that had died says nothing of its next life.
    records_[i].reports *= fleet_[NodeId{i}].present() ? kept : 0;
    records_[i].machines = 0;
  }
  for (auto& [accuser, named] : accusers_) {
    absl::erase_if(named, [&](const auto& each) {
      return each.second < now - kMemory || !fleet_[each.first].present();
    });
    const size_t shares = KVTARN_MUTANT("slow_machine_is_believed") ? 1 : named.size();
    for (auto& [id, named_at] : named) {
      Record& record = records_[Raw(id)];
      record.machines += accuser.first != 0;
      if (named_at != kNever) continue;
      named_at = now;
      record.reports += 1 / static_cast<double>(shares);
    }
  }
  absl::erase_if(accusers_, [](const auto& each) { return each.second.empty(); });
}

void Stragglers::FindCongestion(Instant now) {
  struct Tally {
    bool congested() const { return named >= std::max(kLeastCongested, nodes / kNodesPerMark); }

    uint32_t nodes = 0;
    uint32_t named = 0;
  };
  Tally pool;
  absl::flat_hash_map<uint64_t, Tally> racks;
  double most = 0;
  for (const Record& record : records_) most = std::max(most, record.reports);
  for (uint32_t i = 0; i < fleet_.size() && most > 0; ++i) {
    const Node& node = fleet_[NodeId{i}];
    const bool named = records_[i].machines >= 2 && records_[i].reports * kLead >= most;
    for (Tally* tally : {&pool, &racks[node.rack_id]}) tally->nodes += node.present(), tally->named += named;
  }
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    Node& node = fleet_[NodeId{i}];
    if (pool.named > 0 && (pool.congested() || racks[node.rack_id].congested()))
      records_[i].congested_until = now + kCongestionLasts;
    node.congested = now < records_[i].congested_until && !KVTARN_MUTANT("congested_node_is_slow");
  }
}

bool Stragglers::Lags(NodeId id) const {
  const Node& node = fleet_[id];
  if (node.congested) return false;
  const uint64_t usual = fleet_.usual_link_bytes_per_s();
  if (node.stats.link().sent_bytes_per_s() > 0) return IsSlowBeside(node.link_bytes_per_s, usual);
  if (records_[Raw(id)].machines < 2 || !IsSlowBeside(node.sending_bytes_per_s + 1, usual)) return false;
  const Duration long_queue = std::max(kLongQueue, FromMicros(kLongQueueBytes * 1'000'000 / usual));
  return node.stats.trial_lag_us() > ToMicros(long_queue);
}

void Stragglers::Tick(Instant now) {
  CountReports(now);
  FindCongestion(now);
  for (const NodeId id : std::vector(marked_)) {
    if (now >= records_[Raw(id)].marked_until || !fleet_[id].present() || fleet_[id].congested) Unmark(id);
  }
  for (uint32_t i = 0; i < fleet_.size(); ++i)
    fleet_[NodeId{i}].lately_slow = records_[i].marked_until > now - kLongestTerm;
  if (fleet_.heard() < kLeastNodes) return;
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    if (records_[i].reports >= kEvidence && Lags(NodeId{i})) Mark(now, NodeId{i});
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
               {"usual_bytes_per_s", fleet_.usual_link_bytes_per_s()},
               {"trial_lag_us", fleet_[id].stats.trial_lag_us()});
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
