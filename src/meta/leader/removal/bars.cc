#include "meta/leader/removal/bars.h"

#include <cstring>

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// In place of a node's name, a bar's tombstone has a zero byte and its cutoff.
constexpr size_t kNameBytes = 1 + sizeof(Birth);

// A digest, so that no client can aim its bar at the tombstone of another's.
ReplicaId IdOf(const Key& key) {
  return ReplicaId{Raw(HashNamespace({reinterpret_cast<const char*>(&key), sizeof key}))};
}

}  // namespace

Bars::Bars(Leadership& leadership) : leadership_(leadership) {
  std::vector<std::pair<Birth, Key>> inherited;
  for (const auto& [id, tombstone] : leadership.index().tombstones()) {
    if (!IsBar(tombstone)) continue;
    Birth cutoff;
    std::memcpy(static_cast<void*>(&cutoff), &tombstone.node[1], sizeof cutoff);
    inherited.emplace_back(cutoff, tombstone.key);
  }
  std::ranges::sort(inherited);
  for (const auto& [cutoff, key] : inherited) Renumber(key, bars_[key] = {.cutoff = cutoff});
}

bool Bars::IsBar(const Tombstone& tombstone) {
  return tombstone.node.size() == kNameBytes && tombstone.node[0] == '\0';
}

bool Bars::Covers(const Object& object) const {
  if (KVTARN_MUTANT("adopted_while_withdrawn") || KVTARN_MUTANT("removal_forgotten_with_node")) return false;
  const auto bar = bars_.find(object.key);
  return bar != bars_.end() && object.birth() < bar->second.cutoff;
}

void Bars::Renumber(const Key& key, Bar& bar) {
  by_number_.erase(std::exchange(bar.number, ++last_number_));
  by_number_[bar.number] = key;
}

bool Bars::Add(const Key& key, Birth cutoff) {
  // Dropping two for each one added catches up after a node's absence.
  for (int i = 0; i < 2 && bars_.size() >= kKept && by_number_.begin()->first <= paid_through_; ++i) {
    const Key oldest = by_number_.begin()->second;
    if (oldest == key) break;
    by_number_.erase(by_number_.begin());
    bars_.erase(oldest);
    leadership_.Commit(EraseTombstone{IdOf(oldest)});
  }
  if (bars_.size() >= kMost && !bars_.contains(key)) return false;
  const auto [entry, added] = bars_.try_emplace(key);
  Renumber(key, entry->second);
  if (!added && entry->second.cutoff >= cutoff) return true;
  entry->second.cutoff = cutoff;
  std::string name(kNameBytes, '\0');
  std::memcpy(&name[1], &cutoff, sizeof cutoff);
  leadership_.Commit(
      SetTombstone{IdOf(key), {.key = key, .stays = Tombstone::Until::kFreed, .node = std::move(name)}});
  return true;
}

}  // namespace kvtarn::meta
