#include "client/node_health.h"

#include <cmath>

namespace kvtarn::client {
namespace {

// A shorter transfer measures the round trip, not the pace.
constexpr uint64_t kMinSampleBytes = 512 * 1024;
constexpr double kSlowFactor = 5;
constexpr size_t kMaxSuspects = 16;

}  // namespace

void NodeHealth::NoteFinished(uint64_t bytes, Duration took) {
  if (bytes < kMinSampleBytes) return;
  // A geometric mean, so that one slow node among the rest does not come to seem usual.
  const double seconds_per_byte = ToSeconds(std::max<Duration>(took, 1us)) / static_cast<double>(bytes);
  usual_seconds_per_byte_ *= std::pow(seconds_per_byte / usual_seconds_per_byte_, 1.0 / 8);
}

bool NodeHealth::Slow(uint64_t bytes, Duration elapsed) const {
  const double allowed = kSlowFactor * usual_seconds_per_byte_ * static_cast<double>(bytes + kMinSampleBytes);
  return ToSeconds(elapsed - timing_.resend / 5) > allowed;
}

void NodeHealth::Suspect(Instant now, const Address& node) {
  suspect_until_[node] = now + timing_.node_absent;  // By then the leaders know, if it is gone.
  if (suspect_until_.size() > kMaxSuspects) {
    suspect_until_.erase(
        std::ranges::min_element(suspect_until_, {}, [](auto& entry) { return entry.second; }));
  }
}

bool NodeHealth::IsSuspect(Instant now, const Address& node) const {
  const auto it = suspect_until_.find(node);
  return it != suspect_until_.end() && now < it->second;
}

std::vector<Address> NodeHealth::Suspects(Instant now) const {
  std::vector<Address> suspects;
  for (const auto& [node, until] : suspect_until_) {
    if (now < until) suspects.push_back(node);
  }
  return suspects;
}

}  // namespace kvtarn::client
