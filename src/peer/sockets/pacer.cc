#include "peer/sockets/pacer.h"

#include <algorithm>

namespace kvtarn {
namespace {

constexpr Duration kReviewInterval = 25ms;
// Twice the longest that a window aims for.
constexpr Duration kLongQueue = 100ms;
// Beyond that, a connection keeps this much in the queue.
constexpr uint64_t kQueuedBytes = 16 << 10;
// That doubles whenever twice as much has arrived in a few round trips, with no loss and little more delay.
constexpr int kRoundTripsOfAStep = 8;
constexpr Duration kSteady = 25ms;
// If it gets this far, there was no queue.
constexpr uint64_t kProvenBytes = 8 * kQueuedBytes;
// A TLS record then still arrives before its sender is taken for dead.
constexpr Duration kMostExcess = 1s;

}  // namespace

void Pacer::Review(Instant now, const net::Fd& socket) {
  if (now < review_at_) return;
  review_at_ = now + kReviewInterval;
  const uint64_t rate = RateAfter(now, net::StateOfPath(socket));
  if (std::exchange(rate_, rate) != rate) net::LimitRate(socket, rate);
}

uint64_t Pacer::RateAfter(Instant now, const net::PathState& path) {
  proven_round_trip_ = std::clamp(proven_round_trip_, path.quickest_round_trip, path.round_trip);
  const Duration excess = std::min(path.round_trip - proven_round_trip_ - kLongQueue, kMostExcess);
  const bool used = path.acknowledged_bytes >= mark_.acknowledged_bytes + 2 * allowed_bytes_;
  const bool late = now > marked_at_ + kRoundTripsOfAStep * path.round_trip;
  if (excess < 1ms || late || path.repeated_packets != mark_.repeated_packets ||
      path.round_trip > mark_.round_trip + kSteady) {
    allowed_bytes_ = kQueuedBytes;
    mark_ = path;
    marked_at_ = now;
  } else if (used) {
    allowed_bytes_ *= 2;
    mark_.acknowledged_bytes = path.acknowledged_bytes;
    marked_at_ = now;
  }
  mark_.round_trip = std::min(mark_.round_trip, path.round_trip);
  if (allowed_bytes_ >= kProvenBytes) proven_round_trip_ = mark_.round_trip;
  if (excess < 1ms) return kUnlimited;
  return static_cast<uint64_t>(static_cast<double>(allowed_bytes_) / ToSeconds(excess));
}

}  // namespace kvtarn
