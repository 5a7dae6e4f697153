#include "wire/meant_pool.h"

#include <algorithm>

namespace kvtarn {
namespace {

constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestPause = 1s;

bool IsMeant(const wire::ShardMap& map, bool lists_all) {
  if (map.rival() == wire::ShardMap::NO_RIVAL) return true;
  return lists_all && (map.has_nodes() || map.rival() == wire::ShardMap::TOO_SOON_TO_TELL);
}

}  // namespace

bool IsMeantBy(const std::vector<std::string>& addresses, const wire::ShardMap& map) {
  return IsMeant(map, std::ranges::all_of(addresses, [&](const auto& each) { return Lists(map, each); }));
}

void PoolChoice::Dialled(Instant now, const std::string& peer, const std::vector<std::string>& pinned) {
  if (canvass_.Dialled(peer, pinned) && pinned.size() > 1) ask_at_ = std::min(ask_at_, now + kShortestPause);
}

void PoolChoice::Asked(Instant now, const std::string& address) {
  if (HasOffer()) asked_at_.try_emplace(address, now);
}

void PoolChoice::Failed(const std::string& address) {
  const auto asked = asked_at_.find(address);
  if (asked == asked_at_.end()) {
    canvass_.answers().erase(address);
  } else if (canvass_.answers().insert_or_assign(address, wire::ShardMap()).second) {
    ask_at_ = asked->second;  // An offer may now be good enough.
  }
}

bool PoolChoice::Takes(Instant now, const std::string& from, const wire::ShardMap& map) {
  // A message that names no pool leaves nothing to choose.
  if (map.pool() == 0 && map.rival() == wire::ShardMap::NO_RIVAL) return true;
  if (!map.shards().empty() && !HasOffer()) {
    // An outage may just have ended, so every address gets a new chance.
    canvass_.answers().clear();
    asked_at_.clear();
    asking_since_ = kNever;
  }
  canvass_.answers()[from] = map;
  if (!map.shards().empty()) {
    if (std::exchange(last_pool_, map.pool()) != map.pool()) alone_since_ = now;
    if (WillDo(now, map)) return true;
  }
  if (asking_since_ == kNever) ask_at_ = now;
  return false;
}

bool PoolChoice::WillDo(Instant now, const wire::ShardMap& map) const {
  const std::vector<std::string> addresses = canvass_.Addresses();
  const Claim claim = ClaimOf(map);
  if (map.rival() != wire::ShardMap::NO_RIVAL) {
    const bool lists_all =
        std::ranges::all_of(addresses, [&](const auto& each) { return canvass_.IsListed(each, map); });
    if (IsMeant(map, lists_all) || (claim.has_nodes && claim.own == addresses.size())) return true;
    return (claim.has_nodes || lists_all) && now >= alone_since_ + kPatience &&
           AllHaveHad(kBriefPatience, now);
  }
  if (const auto [best, pool] = BestClaim(); pool != map.pool() && claim <= best) return false;
  if (caller_ != Caller::kNode && !claim.has_nodes &&
      2 * std::max(claim.own, claim.listed_without_nodes) < addresses.size())
    return false;
  return 2 * claim.own > addresses.size() || AllHaveHad(claim.has_nodes ? kBriefPatience : kPatience, now);
}

bool PoolChoice::HasOffer() const {
  return std::ranges::any_of(canvass_.answers(),
                             [](const auto& answer) { return !answer.second.shards().empty(); });
}

bool PoolChoice::AllHaveHad(Duration patience, Instant now) const {
  return std::ranges::all_of(canvass_.Addresses(), [&](const std::string& address) {
    const auto asked = asked_at_.find(address);
    return canvass_.answers().contains(address) ||
           (asked != asked_at_.end() && now >= asked->second + patience);
  });
}

uint64_t PoolChoice::Best() const { return BestClaim().second; }

std::vector<std::string> PoolChoice::TakeDue(Instant now) {
  if (now < ask_at_) return {};
  asking_since_ = std::min(asking_since_, now);
  ask_at_ = now + std::clamp((now - asking_since_) / 8, kShortestPause, kLongestPause);
  std::vector<std::string> addresses = canvass_.Addresses();
  for (const std::string& address : addresses) Asked(now, address);
  return addresses;
}

PoolChoice::Claim PoolChoice::ClaimOf(const wire::ShardMap& map) const {
  Claim claim{.has_nodes = map.has_nodes()};
  const std::vector<std::string> addresses = canvass_.Addresses();
  bool lists_all = true;
  for (size_t i = 0; i < addresses.size(); ++i) {
    const bool listed = canvass_.IsListed(addresses[i], map);
    const auto answer = canvass_.answers().find(addresses[i]);
    const bool answered = answer != canvass_.answers().end() && answer->second.pool() == map.pool();
    lists_all &= listed;
    if (listed && !map.has_nodes()) ++claim.listed_without_nodes;
    if (answered || (listed && map.has_nodes())) {
      ++claim.own;
      claim.earliness = std::max(claim.earliness, addresses.size() - i);
    }
  }
  claim.meant = IsMeant(map, lists_all);
  return claim;
}

std::pair<PoolChoice::Claim, uint64_t> PoolChoice::BestClaim() const {
  std::pair<Claim, uint64_t> best;
  for (const std::string& address : canvass_.Addresses()) {
    const auto answer = canvass_.answers().find(address);
    if (answer == canvass_.answers().end() || answer->second.pool() == 0) continue;
    if (const Claim claim = ClaimOf(answer->second); claim > best.first)
      best = {claim, answer->second.pool()};
  }
  return best;
}

}  // namespace kvtarn
