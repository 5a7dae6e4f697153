#include "node/recency.h"

namespace kvtarn::node {
namespace {

// A restore reads its head first, so plain recency would evict the head first, and one hole wastes all that
// follows. Each step of depth therefore ages a chunk by a little more than a chunk takes to move...
constexpr Duration kAgePerDepth = 10ms;
// ...but in a cache that turns over in seconds, by so little that the deepest loses a quarter of its stay.
constexpr uint32_t kDeepest = 256;
constexpr int kStepsPerStay = 4 * kDeepest;

}  // namespace

void Recency::Used(Replica& replica, Instant when) {
  if (when < replica.last_used) return;
  const Replica* coldest = Coldest();
  const Duration stay = coldest != nullptr ? when - coldest->last_used : Duration::zero();
  const Duration step = std::clamp<Duration>(stay / kStepsPerStay, 1us, kAgePerDepth);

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
  replica.rank = coldest->rank - 1ns;
  if (was_here) Insert(replica);
}

}  // namespace kvtarn::node
