#include "meta/leader/stragglers.h"

#include <cmath>

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kMemory = 2s;
// A node needs this many reports, and as many again for each that the average other node has.
constexpr double kEvidence = 3;
// A node that is still slow when its mark lapses is marked for twice as long.
constexpr Duration kShortestTerm = 2s;
constexpr Duration kLongestTerm = 32s;
// A mark costs the pool that node's space, so few nodes can have one, whatever readers say.
constexpr uint32_t kNodesPerMark = 8;
constexpr uint32_t kLeastNodes = 3;

}  // namespace

void Stragglers::Hear(NodeId node, const Address& reader) {
  Suspect& suspect = suspects_[node];
  if (std::exchange(suspect.last_reader, reader) != reader) ++suspect.reports;
}

void Stragglers::Tick(Instant now) {
  const double kept = std::exp(-ToSeconds(now - std::exchange(last_tick_, now)) / ToSeconds(kMemory));
  double total = 0;
  for (auto& [node, suspect] : suspects_) total += suspect.reports *= kept;

  const uint32_t nodes = fleet_.heard();
  for (auto& [node, suspect] : suspects_) {
    if (nodes >= kLeastNodes &&
        suspect.reports >= kEvidence * (1 + (total - suspect.reports) / (nodes - 1))) {
      Mark(now, node, suspect);
    } else if (fleet_[node].slow && now >= suspect.marked_until) {
      KVTARN_LOG(kInfo, "node is no longer avoided", {"node", fleet_[node].name});
      fleet_[node].slow = false;
      --marked_;
    }
  }
  absl::erase_if(suspects_, [&](const auto& each) {
    return each.second.reports < 0.1 && each.second.marked_until < now - kLongestTerm;
  });
}

void Stragglers::Mark(Instant now, NodeId node, Suspect& suspect) {
  if (!fleet_[node].slow) {
    if (marked_ >= std::max(1U, fleet_.heard() / kNodesPerMark)) return;
    KVTARN_LOG(kWarn, "node is slow; avoiding it", {"node", fleet_[node].name});
    fleet_[node].slow = true;
    ++marked_;
    suspect.term = std::clamp(2 * suspect.term, kShortestTerm, kLongestTerm);
  }
  suspect.marked_until = now + suspect.term;
}

}  // namespace kvtarn::meta
