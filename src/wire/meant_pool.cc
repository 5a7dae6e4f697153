#include "wire/meant_pool.h"

#include <absl/strings/str_format.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn {
namespace {

constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kResolveEvery = 10s;

}  // namespace

void PoolChoice::Dialled(Instant now, const std::string& peer, const std::vector<std::string>& pinned) {
  if (canvass_.Dialled(peer, pinned)) ask_at_ = chance_began_at_ = now;
}

void PoolChoice::Disconnected(Instant now, const std::string& peer) {
  const bool was_complete = canvass_.complete();
  canvass_.answers()[peer].Clear();
  if (!was_complete && canvass_.complete() && canvass_.HasOffer()) ask_at_ = now;  // It may now do.
}

void PoolChoice::Resolved(Instant now, Aliases aliases) {
  canvass_.Resolved(std::move(aliases));
  resolve_at_ = now + kResolveEvery;
  ask_at_ = now;
}

void PoolChoice::Begin(Instant now) {
  canvass_.answers().clear();
  taken_ = false;
  ask_at_ = now;
}

bool PoolChoice::Takes(Instant now, const std::string& from, wire::ShardMap map) {
  const uint64_t pool = map.pool();
  // A message that names no pool leaves nothing to choose.
  if (pool == 0 && map.rival() == wire::ShardMap::NO_RIVAL) return true;
  if (!canvass_.HasOffer()) {
    canvass_.answers().clear();  // Failures from before the first offer prove nothing.
    offered_at_ = chance_began_at_ = resolve_at_ = now;
    ask_at_ = now + kShortestPause / 10;  // The others' answers may be on their way.
  }
  if (node_ && now >= offered_at_ + kPatience && pool != 0) map.clear_rival();
  canvass_.answers()[from] = std::move(map);
  if (pool == 0) return false;
  if (KVTARN_MUTANT("first_pool_is_taken")) return true;
  const bool waited = now >= chance_began_at_ + kChance;
  const bool holds_anothers =
      node_ && !node_->pools.empty() && std::ranges::count(node_->pools, PoolId{pool}) == 0;
  if (holds_anothers ? canvass_.MeansOnly(pool, waited) : canvass_.Means(pool, waited)) return taken_ = true;
  if ((waited || canvass_.complete()) && now >= resolve_at_) {
    resolve_at_ = kNever;
    to_resolve_ = canvass_.ToResolve();
  }
  return false;
}

std::vector<std::string> PoolChoice::Poll(Instant now) {
  if (now < ask_at_) return {};
  // Until a pool answers, the caller's own search for a map goes on, at its pace.
  ask_at_ =
      canvass_.HasOffer() ? now + std::clamp((now - offered_at_) / 8, kShortestPause, kLongestPause) : kNever;
  if (canvass_.HasOffer() && now < offered_at_ + kPatience)
    ask_at_ = std::min(ask_at_, offered_at_ + kPatience);  // To log.
  Log(now);
  return canvass_.Addresses();
}

void PoolChoice::Log(Instant now) {
  if (!CannotTell(now)) return;
  const wire::ShardMap* likeliest = canvass_.Likeliest();
  std::string reason(canvass_.Doubt().message());
  if (node_ && !node_->pools.empty() && likeliest != nullptr && canvass_.Means(likeliest->pool(), true)) {
    reason = absl::StrFormat(
        "its kept memory or SSD is of pool %016x, and pool %016x does not have all of --address. To move the "
        "node there, give it only that pool's addresses",
        Raw(node_->pools.front()), likeliest->pool());
  }
  if (std::exchange(logged_, reason) != reason)
    KVTARN_LOG(kError, "cannot tell which pool is meant", {"reason", reason});
}

}  // namespace kvtarn
