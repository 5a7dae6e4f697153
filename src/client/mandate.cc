#include "client/mandate.h"

#include "wire/meant_pool.h"

namespace kvtarn::client {
namespace {

// A silent address has had its chance after this. A no waits for PoolChoice::kPatience.
constexpr Duration kChance = PoolChoice::kBriefPatience;
constexpr Duration kAskEvery = kChance / 4;

}  // namespace

void Mandate::Dialled(const Address& peer, const std::vector<Address>& pinned) {
  // The name may now lead to another server.
  if (canvass_.Dialled(peer, pinned) && pinned.size() > 1) canvass_.answers().erase(peer);
}

void Mandate::Hear(const Address& from, const wire::ShardMap& map) {
  if (granted()) return;
  if (!map.shards().empty()) {
    canvass_.answers()[from] = map;
  } else if (map.rival() == wire::ShardMap::NO_RIVAL && leaders_.shard_count() > 0) {
    canvass_.answers()[from] = leaders_.map();  // The server has this pool's map, and no newer one.
  }
}

void Mandate::Failed(const Address& peer) {
  if (state_ == State::kAsking) canvass_.answers().try_emplace(peer);
}

void Mandate::Resolved(Aliases aliases) {
  canvass_.Resolved(std::move(aliases));
  names_ = Names::kResolved;
}

Instant Mandate::Poll(Instant now) {
  if (granted() || refused() || leaders_.shard_count() == 0) return kNever;
  const wire::ShardMap& pool = leaders_.map();
  if (std::exchange(state_, State::kAsking) == State::kUnasked) {
    std::erase_if(canvass_.answers(), [&](const auto& each) { return each.second.pool() != pool.pool(); });
    began_at_ = ask_at_ = now;
    if (names_ == Names::kResolved) names_ = Names::kUnresolved;
  }
  const bool waited = now >= began_at_ + kChance;
  if (canvass_.AllowsChange(pool, waited)) {
    state_ = State::kGranted;
    canvass_.answers().clear();
    return kNever;
  }
  if ((waited || canvass_.complete()) && names_ == Names::kUnresolved) {
    names_ = Names::kResolving;
    to_resolve_ = canvass_.ToResolve();
  }
  if ((canvass_.complete() && names_ == Names::kResolved) || now >= began_at_ + PoolChoice::kPatience) {
    state_ = State::kRefused;
    return kNever;
  }
  if (now >= ask_at_) {
    ask_at_ = now + kAskEvery;
    for (const Address& address : canvass_.Addresses()) {
      if (!canvass_.answers().contains(address)) leaders_.Ask(address, outbox_);
    }
  }
  return ask_at_;
}

}  // namespace kvtarn::client
