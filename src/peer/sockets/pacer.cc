#include "peer/sockets/pacer.h"

#include <algorithm>

namespace kvtarn {
namespace {

constexpr Duration kReviewInterval = 25ms;
// Twice the longest that a window aims for.
constexpr Duration kLongQueue = 100ms;
// Beyond that, a connection keeps this much in the queue.
constexpr double kQueuedBytes = 16 << 10;
// A TLS record then still arrives before its sender is taken for dead.
constexpr Duration kMostExcess = 1s;

}  // namespace

void Pacer::Review(Instant now, const net::Fd& socket) {
  if (now < review_at_) return;
  review_at_ = now + kReviewInterval;
  const Duration excess = std::min(net::QueueingDelay(socket) - kLongQueue, kMostExcess);
  const bool paced = std::exchange(paces_, excess >= 1ms);
  if (paces_ || paced)
    net::LimitRate(socket, paces_ ? static_cast<uint64_t>(kQueuedBytes / ToSeconds(excess)) : UINT64_MAX);
}

}  // namespace kvtarn
