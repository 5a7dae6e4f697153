#include "node/copies/patience.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

// To begin again costs more than was spent, since that may fail too.
constexpr int kTimesWhatWasSpent = 3;
// Meanwhile a stuck source holds one of the node's few places for repairs.
constexpr int kMostExtraStalls = 3;

}  // namespace

Duration Patience::ExtraFor(const Address& source, Duration spent) const {
  if (KVTARN_MUTANT("fixed_time_ends_copy")) return {};
  const auto found = silences_.find(source);
  const int stalls = found == silences_.end() ? 0 : found->second.count;
  return std::min(kTimesWhatWasSpent * spent + stalls * stall_, kLongestStandstill);
}

void Patience::GaveUpOn(Instant now, const Address& source) {
  absl::erase_if(silences_, [&](const auto& each) { return now - each.second.last_at > kLongestStandstill; });
  Silences& silences = silences_[source];
  silences = {.count = std::min(silences.count + 1, kMostExtraStalls), .last_at = now};
}

}  // namespace kvtarn::node
