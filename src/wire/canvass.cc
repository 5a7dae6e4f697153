#include "wire/canvass.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "wire/pinned.h"

namespace kvtarn {
namespace {

bool HasWrongEtcd(const wire::ShardMap& map) {
  return map.rival() == wire::ShardMap::HAS_RIVAL && !map.has_nodes();
}

std::string NameOf(const wire::ShardMap& map) {
  const auto address = [](std::string* text, const wire::ShardMap::Server& server) {
    text->append(absl::CHexEscape(server.address()));
  };
  return absl::StrFormat("pool %016x (of %s)", map.pool(), absl::StrJoin(map.servers(), ",", address));
}

}  // namespace

bool Lists(const wire::ShardMap& map, const std::string& address) {
  return std::ranges::any_of(map.servers(), [&](const wire::ShardMap::Server& server) {
    return server.address() == Unpinned(address) || server.address() == PinnedEnd(address);
  });
}

bool Canvass::Dialled(const std::string& peer, const std::vector<std::string>& pinned) {
  if (pinned.empty() || std::ranges::count(seeds_, peer) == 0) return false;
  pinned_[peer] = pinned;
  return true;
}

std::vector<std::string> Canvass::Addresses() const {
  std::vector<std::string> addresses = seeds_;
  for (const auto& [seed, all] : pinned_) addresses.insert(addresses.end(), all.begin() + 1, all.end());
  return addresses;
}

bool Canvass::complete() const {
  return std::ranges::all_of(Addresses(), [&](const std::string& each) { return answers_.contains(each); });
}

std::set<std::string> Canvass::ToResolve() const {
  std::set<std::string> names(seeds_.begin(), seeds_.end());
  for (const auto& [address, map] : answers_) {
    for (const wire::ShardMap::Server& server : map.servers()) names.insert(server.address());
  }
  return names;
}

bool Canvass::AllowsChange(const wire::ShardMap& pool, bool waited) const {
  const bool silence_counts = waited || complete();
  // An address that is given twice, or also through a name, counts once.
  std::set<std::string> all, own;
  for (const std::string& address : Addresses()) {
    const std::string end = PinnedEnd(Leading(address));
    const wire::ShardMap* answer = PoolAt(address);
    all.insert(end);
    if (answer != nullptr ? answer->pool() == pool.pool() && !HasWrongEtcd(*answer)
                          : silence_counts && IsListedOnlyBy(pool, address))
      own.insert(end);
  }
  return 2 * own.size() > all.size();
}

absl::Status Canvass::Refusal(const wire::ShardMap& pool) const {
  std::vector<std::string> findings;
  for (const std::string& address : Addresses()) {
    const wire::ShardMap* answer = PoolAt(address);
    findings.push_back(absl::StrCat(
        answer != nullptr ? NameOf(*answer) : "nothing", " answers at ", PinnedEnd(Leading(address)),
        answer != nullptr && HasWrongEtcd(*answer) ? ", and may have the wrong --etcd" : ""));
  }
  return absl::AbortedError(absl::StrFormat(
      "refused, since pool %016x does not have most of the addresses that were given: %s. Give the addresses "
      "of one pool, as `kvtarn status` shows them",
      pool.pool(), absl::StrJoin(findings, "; ")));
}

const std::string& Canvass::Leading(const std::string& address) const {
  const auto name = pinned_.find(address);
  return name == pinned_.end() ? address : name->second.front();
}

const wire::ShardMap* Canvass::PoolAt(const std::string& address) const {
  const auto answer = answers_.find(address);
  return answer == answers_.end() || answer->second.pool() == 0 ? nullptr : &answer->second;
}

std::set<std::string> Canvass::EndsOf(const std::string& address) const {
  const auto found = aliases_.find(address);
  return found == aliases_.end() ? std::set{PinnedEnd(address)} : found->second;
}

bool Canvass::IsListedByAnyName(const std::string& address, const wire::ShardMap& map) const {
  const std::set<std::string> ends = EndsOf(Leading(address));
  return IsListed(address, map) ||
         std::ranges::any_of(map.servers(), [&](const wire::ShardMap::Server& server) {
           return std::ranges::any_of(EndsOf(server.address()),
                                      [&](const std::string& end) { return ends.contains(end); });
         });
}

bool Canvass::IsListedOnlyBy(const wire::ShardMap& pool, const std::string& address) const {
  return IsListedByAnyName(address, pool) && std::ranges::none_of(answers_, [&](const auto& answer) {
           return answer.second.pool() != pool.pool() && IsListedByAnyName(address, answer.second);
         });
}

}  // namespace kvtarn
