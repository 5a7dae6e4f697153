#include "wire/canvass.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>

namespace kvtarn {
namespace {

bool HasWrongEtcd(const wire::ShardMap& map) {
  return map.rival() == wire::ShardMap::HAS_RIVAL && !map.has_nodes();
}

bool IsOffer(const wire::ShardMap& map) { return map.pool() != 0 || HasWrongEtcd(map); }

std::string NameOf(const wire::ShardMap& map) {
  if (HasWrongEtcd(map)) return "a server that two pools list, and that may have the wrong --etcd,";
  if (map.pool() == 0) return "nothing";
  const auto address = [](std::string* text, const wire::ShardMap::Server& server) {
    text->append(absl::CHexEscape(server.address()));
  };
  return absl::StrFormat("pool %016x (of %s)", map.pool(), absl::StrJoin(map.servers(), ",", address));
}

}  // namespace

bool Canvass::Dialled(const std::string& peer, const std::vector<std::string>& pinned) {
  if (pinned.empty() || std::ranges::count(seeds_, peer) == 0) return false;
  answers_.erase(peer);  // The name may now lead to another server.
  const std::vector<std::string> before = std::exchange(pinned_[peer], pinned);
  return pinned.size() > 1 && before != pinned;
}

std::vector<std::string> Canvass::Addresses() const {
  std::vector<std::string> addresses = seeds_;
  for (const auto& [seed, all] : pinned_) addresses.insert(addresses.end(), all.begin() + 1, all.end());
  return addresses;
}

bool Canvass::HasOffer() const {
  return std::ranges::any_of(answers_, [](const auto& answer) { return IsOffer(answer.second); });
}

bool Canvass::complete() const {
  return std::ranges::all_of(Addresses(), [&](const std::string& each) { return answers_.contains(each); });
}

std::set<std::string> Canvass::ToResolve() const {
  std::set<std::string> names(seeds_.begin(), seeds_.end());
  for (const auto& [address, map] : answers_) {
    for (const wire::ShardMap::Server& server : map.servers()) names.insert(server.address());
    names.insert(map.former_addresses().begin(), map.former_addresses().end());
  }
  return names;
}

bool Canvass::Means(uint64_t pool, bool waited) const {
  const auto [own, all] = ShareOf(pool, waited);
  return 2 * own > all;
}

bool Canvass::MeansOnly(uint64_t pool, bool waited) const {
  const auto [own, all] = ShareOf(pool, waited);
  return own == all;
}

const wire::ShardMap* Canvass::Likeliest() const {
  const wire::ShardMap* best = nullptr;
  const auto share = [&](const wire::ShardMap& map) { return ShareOf(map.pool(), /*waited=*/true); };
  for (const std::string& address : Addresses()) {
    const auto answer = answers_.find(address);
    if (answer == answers_.end() || answer->second.pool() == 0) continue;
    if (best == nullptr || share(answer->second) > share(*best)) best = &answer->second;
  }
  return best;
}

absl::Status Canvass::Doubt() const {
  std::vector<std::string> findings;
  for (const std::string& address : Addresses()) {
    const auto answer = answers_.find(address);
    findings.push_back(absl::StrCat(NameOf(answer == answers_.end() ? wire::ShardMap() : answer->second),
                                    " answers at ", PinnedEnd(Leading(address))));
  }
  return absl::AbortedError(
      absl::StrCat("no pool has most of the addresses that were given: ", absl::StrJoin(findings, "; "),
                   ". Give the addresses of one pool, as `kvtarn status` shows them"));
}

const std::string& Canvass::Leading(const std::string& address) const {
  const auto name = pinned_.find(address);
  return name == pinned_.end() ? address : name->second.front();
}

std::set<std::string> Canvass::EndsOf(const std::string& address) const {
  const auto found = aliases_.find(address);
  return found == aliases_.end() ? std::set{PinnedEnd(address)} : found->second;
}

uint64_t Canvass::PoolAt(const std::string& address) const {
  const auto answer = answers_.find(address);
  return answer == answers_.end() || HasWrongEtcd(answer->second) ? 0 : answer->second.pool();
}

Canvass::Listing Canvass::ListingOf(const std::string& address, const wire::ShardMap& map) const {
  const std::set<std::string> ends = EndsOf(Leading(address));
  const auto is_it = [&](const std::string& listed) {
    return listed == Unpinned(address) ||
           std::ranges::any_of(EndsOf(listed), [&](const std::string& end) { return ends.contains(end); });
  };
  if (std::ranges::any_of(map.servers(), is_it, &wire::ShardMap::Server::address)) return Listing::kServer;
  return std::ranges::any_of(map.former_addresses(), is_it) ? Listing::kFormer : Listing::kNone;
}

uint64_t Canvass::WhoHas(const std::string& address, bool waited) const {
  if (PoolAt(address) != 0 || !(waited || complete())) return PoolAt(address);
  std::map<Listing, std::set<uint64_t>, std::greater<>> claims;
  for (const auto& [where, map] : answers_) {
    if (PoolAt(where) != 0) claims[ListingOf(address, map)].insert(map.pool());
  }
  claims.erase(Listing::kNone);
  return !claims.empty() && claims.begin()->second.size() == 1 ? *claims.begin()->second.begin() : 0;
}

std::pair<size_t, size_t> Canvass::ShareOf(uint64_t pool, bool waited) const {
  std::set<std::string> own, all;
  for (const std::string& address : Addresses()) {
    const std::string end = PinnedEnd(Leading(address));
    all.insert(end);
    if (WhoHas(address, waited) == pool) own.insert(end);
  }
  return {own.size(), all.size()};
}

}  // namespace kvtarn
