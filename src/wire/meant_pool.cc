#include "wire/meant_pool.h"

#include <algorithm>

#include "wire/pinned.h"

namespace kvtarn {
namespace {

constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestPause = 1s;

bool Lists(const wire::ShardMap& map, const std::string& address) {
  return std::ranges::any_of(map.servers(), [&](const wire::ShardMap::Server& server) {
    return server.address() == Unpinned(address) || server.address() == PinnedEnd(address);
  });
}

bool IsMeant(const wire::ShardMap& map, bool lists_all) {
  if (map.rival() == wire::ShardMap::NO_RIVAL) return true;
  return lists_all && (map.has_nodes() || map.rival() == wire::ShardMap::TOO_SOON_TO_TELL);
}

}  // namespace

bool IsMeantBy(const std::vector<std::string>& addresses, const wire::ShardMap& map) {
  return IsMeant(map, std::ranges::all_of(addresses, [&](const auto& each) { return Lists(map, each); }));
}

void PoolChoice::Dialled(Instant now, const std::string& peer, const std::vector<std::string>& pinned) {
  if (pinned.empty() || std::ranges::count(seeds_, peer) == 0) return;
  pinned_[peer] = pinned;
  if (pinned.size() > 1) ask_at_ = std::min(ask_at_, now + kShortestPause);
}

void PoolChoice::Failed(const std::string& address) {
  const bool is_news = answers_.insert_or_assign(address, wire::ShardMap()).second;
  if (is_news && first_offer_at_ != kNever) ask_at_ = first_offer_at_;  // That offer may now be good enough.
}

bool PoolChoice::Takes(Instant now, const std::string& from, const wire::ShardMap& map) {
  // A message that names no pool leaves nothing to choose.
  if (map.pool() == 0 && map.rival() == wire::ShardMap::NO_RIVAL) return true;
  answers_[from] = map;
  if (!map.shards().empty()) {
    first_offer_at_ = std::min(first_offer_at_, now);
    if (std::exchange(last_pool_, map.pool()) != map.pool()) alone_since_ = now;
    if (WillDo(now, map)) return true;
  }
  if (asking_since_ == kNever) ask_at_ = now;
  return false;
}

bool PoolChoice::WillDo(Instant now, const wire::ShardMap& map) const {
  const std::vector<std::string> addresses = Addresses();
  const Claim claim = ClaimOf(map);
  if (map.rival() != wire::ShardMap::NO_RIVAL) {
    if (claim.meant || (claim.has_nodes && claim.own == addresses.size())) return true;
    return (claim.has_nodes || claim.listed == addresses.size()) && now >= alone_since_ + kPatience;
  }
  if (const auto [best, pool] = BestClaim(); pool != map.pool() && claim < best) return false;
  if (caller_ != Caller::kNode && !claim.has_nodes &&
      2 * std::max(claim.own, claim.listed) < addresses.size())
    return false;
  return 2 * claim.own > addresses.size() ||
         std::ranges::all_of(addresses, [&](const auto& each) { return answers_.contains(each); }) ||
         now >= first_offer_at_ + (claim.has_nodes ? kBriefPatience : kPatience);
}

std::vector<std::string> PoolChoice::Addresses() const {
  std::vector<std::string> addresses = seeds_;
  for (const auto& [seed, all] : pinned_) addresses.insert(addresses.end(), all.begin() + 1, all.end());
  return addresses;
}

uint64_t PoolChoice::Best() const { return BestClaim().second; }

std::vector<std::string> PoolChoice::TakeDue(Instant now) {
  if (now < ask_at_) return {};
  asking_since_ = std::min(asking_since_, now);
  ask_at_ = now + std::clamp((now - asking_since_) / 8, kShortestPause, kLongestPause);
  return Addresses();
}

PoolChoice::Claim PoolChoice::ClaimOf(const wire::ShardMap& map) const {
  Claim claim{.has_nodes = map.has_nodes()};
  const std::vector<std::string> addresses = Addresses();
  for (const std::string& address : addresses) {
    const auto name = pinned_.find(address);
    const bool listed = Lists(map, name == pinned_.end() ? address : name->second.front());
    const auto answer = answers_.find(address);
    const bool answered = answer != answers_.end() && answer->second.pool() == map.pool();
    if (listed) ++claim.listed;
    if (answered || (listed && map.has_nodes())) ++claim.own;
  }
  claim.meant = IsMeant(map, claim.listed == addresses.size());
  return claim;
}

std::pair<PoolChoice::Claim, uint64_t> PoolChoice::BestClaim() const {
  std::pair<Claim, uint64_t> best;
  for (const auto& [address, map] : answers_) {
    if (map.pool() != 0) best = std::max(best, {ClaimOf(map), map.pool()});
  }
  return best;
}

}  // namespace kvtarn
