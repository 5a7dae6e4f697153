#include "node/eviction/recency.h"

namespace kvtarn::node {
namespace {

// A restore reads its head first, so plain recency would evict the head first, and one hole wastes all that
// follows. Each step of depth therefore ages a chunk by a little more than a chunk takes to move...
constexpr Duration kAgePerDepth = 10ms;
// ...but in a cache that turns over in seconds, by so little that the deepest loses a quarter of its stay.
constexpr uint32_t kDeepest = 256;
constexpr int kStepsPerStay = 4 * kDeepest;

// Each read, up to three, lets a replica lie idle for an eighth longer. More wins more on shared prompts, but
// loses on conversations, where the newest turn has never been read and is the likeliest to be.
Duration Discounted(Duration idle, uint8_t merit) { return idle / (8 + merit) * 8; }

}  // namespace

Replica* Recency::Coldest() const {
  Replica* coldest = nullptr;
  const auto age = [&](const Replica* replica) {
    return Discounted(latest_use_ - replica->rank, replica->merit);
  };
  for (const auto& order : orders_) {
    if (!order.empty() && (coldest == nullptr || age(order.begin()->second) > age(coldest)))
      coldest = order.begin()->second;
  }
  return coldest;
}

Duration Recency::Age(Instant now) const {
  const Replica* coldest = Coldest();
  return coldest != nullptr ? Discounted(now - coldest->last_used, coldest->merit) : Duration::zero();
}

void Recency::Credit(Replica& replica) {
  if (replica.merit == kMostMerit) return;
  const bool was_here = Remove(replica);
  ++replica.merit;
  if (was_here) Insert(replica);
}

void Recency::Used(Replica& replica, Instant when) {
  if (when < replica.last_used) return;
  latest_use_ = std::max(latest_use_, when);
  const Duration step = std::clamp<Duration>(Age(when) / kStepsPerStay, 1us, kAgePerDepth);

  const bool was_here = Remove(replica);
  replica.last_used = when;
  replica.rank = when - step * std::min(replica.depth, kDeepest);
  if (was_here) Insert(replica);
}

void Recency::Shun(Replica& replica) {
  const Replica* coldest = Coldest();
  if (coldest == nullptr || coldest == &replica) return;
  const bool was_here = Remove(replica);
  // It takes on that age too, so that the age of the tier still reads true.
  replica.last_used = coldest->last_used;
  replica.merit = coldest->merit;
  replica.rank = coldest->rank - 8ns;
  if (was_here) Insert(replica);
}

}  // namespace kvtarn::node
