#include "unit/meta/replication/chain_index.h"

#include <cstring>
#include <utility>

namespace kvtarn::meta {

void ChainIndex::Expect(bool condition, ShardId shard, std::string_view violation) {
  if (!condition)
    ledger_.violations.push_back("shard " + std::to_string(Raw(shard)) + ": " + std::string(violation));
}

ChainIndex::Link ChainIndex::Extend(ShardId shard) {
  std::vector<Link>& links = shards_[Raw(shard)].links;
  const Link link{links.size(), links.empty() ? 0 : links.back().value, ++ledger_.links_made};
  links.push_back(link);
  log_.Append(shard, {reinterpret_cast<const char*>(&link), sizeof link});
  return link;
}

void ChainIndex::Write(ShardId shard) {
  if (log_.Congested(shard)) return;
  const Link link = Extend(shard);
  shards_[Raw(shard)].requests.push_back({log_.NextRound(shard), link, ledger_.shards[shard]});
}

bool ChainIndex::Apply(Instant, ShardId shard, std::string_view entries) {
  Expect(!Leads(shard), shard, "entries were applied to a leader");
  if (std::exchange(spoiled_, false)) return false;
  std::vector<Link>& links = shards_[Raw(shard)].links;
  for (Link link; !entries.empty(); entries.remove_prefix(sizeof link)) {
    std::memcpy(&link, entries.data(), sizeof link);
    links.resize(std::max(links.size(), link.place + 1));
    Expect(links[link.place].value == 0 || links[link.place].value == link.value, shard,
           "a link was replaced");
    links[link.place] = link;
  }
  return true;
}

bool ChainIndex::Snapshot(Instant, ShardId shard, uint64_t& cursor, std::string& entries, uint32_t) {
  const std::vector<Link>& links = shards_[Raw(shard)].links;
  const size_t count = std::min<size_t>(links.size() - cursor, 200);
  entries.append(reinterpret_cast<const char*>(links.data() + cursor), count * sizeof(Link));
  cursor += count;
  return cursor < links.size();
}

void ChainIndex::StartLeading(Instant, ShardId shard, Epoch epoch, Succession succession) {
  Shard& state = shards_[Raw(shard)];
  state.epoch = epoch;
  Epoch& latest = ledger_.shards[shard].latest_started;
  latest = std::max(latest, epoch);

  Expect(state.links.empty() == (succession != Succession::kInherited), shard, "the succession is misnamed");
  uint64_t previous = 0;
  for (const Link& link : state.links) {
    Expect(link.value != 0 && link.previous == previous, shard, "a new leader's chain is broken");
    previous = link.value;
  }
  const Link first = Extend(shard);
  if (succession != Succession::kRebuilt) return;
  ledger_.first_links_with_grace.insert(first.value);
  ++ledger_.rebuilds;
}

void ChainIndex::StopLeading(Instant, ShardId shard) {
  shards_[Raw(shard)].epoch = {};
  shards_[Raw(shard)].requests.clear();
}

void ChainIndex::RoundDone(Instant, ShardId shard, Round round) {
  Shard& state = shards_[Raw(shard)];
  Ledger::Shard& ledger = ledger_.shards[shard];
  for (; !state.requests.empty() && state.requests.front().round <= round; state.requests.pop_front()) {
    const auto& [_, link, seen] = state.requests.front();
    const uint64_t first = state.links.front().value;
    Expect(seen.latest_started == state.epoch, shard, "a deposed leader answered a new request");
    Expect(first != seen.first_link || link.place >= seen.length, shard, "an answered write was lost");
    Expect(first == seen.first_link || seen.first_link == 0 || ledger_.first_links_with_grace.contains(first),
           shard, "a shard began again with no grace period");
    const uint64_t agreed = ledger_.answered.try_emplace({first, link.place}, link.value).first->second;
    Expect(agreed == link.value, shard, "two answers disagree");

    ++ledger.answers;
    if (state.epoch < ledger.answered_in) continue;
    ledger.answered_in = state.epoch;
    ledger.first_link = first;
    ledger.length = link.place + 1;
  }
}

}  // namespace kvtarn::meta
