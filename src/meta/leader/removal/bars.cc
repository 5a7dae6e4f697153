#include "meta/leader/removal/bars.h"

#include <cstring>

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// In place of a node's name, a bar's tombstone has a zero byte, its width, and its cutoff.
constexpr size_t kWidthAt = 1;
constexpr size_t kCutoffAt = 2;
constexpr size_t kNameBytes = kCutoffAt + sizeof(Birth);

}  // namespace

Bars::Bars(Leadership& leadership) : leadership_(leadership) {
  for (const auto& [id, tombstone] : leadership.index().tombstones()) {
    if (!IsBar(tombstone)) continue;
    Birth cutoff;
    std::memcpy(static_cast<void*>(&cutoff), &tombstone.node[kCutoffAt], sizeof cutoff);
    Enter(static_cast<Width>(tombstone.node[kWidthAt]), tombstone.key, cutoff);
  }
}

bool Bars::IsBar(const Tombstone& tombstone) {
  const std::string& name = tombstone.node;
  return name.size() == kNameBytes && name[0] == '\0' && static_cast<uint8_t>(name[kWidthAt]) < kWidths;
}

bool Bars::Covers(const Object& object) const {
  if (KVTARN_MUTANT("adopted_while_withdrawn") || KVTARN_MUTANT("removal_forgotten_with_node")) return false;
  return std::ranges::any_of(std::array{kKey, kNamespace, kShard}, [&](Width width) {
    const auto& cutoffs = tables_[width].cutoffs;
    if (cutoffs.empty()) return false;
    const auto bar = cutoffs.find(Widened(object.key, width));
    return bar != cutoffs.end() && object.birth() < bar->second;
  });
}

Key Bars::Widened(const Key& key, Width width) {
  return width == kKey ? key : Key{.name_space = width == kNamespace ? key.name_space : NamespaceId{}};
}

// A digest, so that no client can aim its bar at the tombstone of another's.
ReplicaId Bars::IdOf(Width width, const Key& key) {
  const std::array<uint64_t, 4> words{width, Raw(key.name_space), key.high, key.low};
  return ReplicaId{Raw(HashNamespace({reinterpret_cast<const char*>(words.data()), sizeof words}))};
}

bool Bars::Enter(Width width, const Key& key, Birth cutoff) {
  Table& table = tables_[width];
  const auto [bar, added] = table.cutoffs.try_emplace(key, cutoff);
  if (!added && bar->second >= cutoff) return false;
  table.by_age.erase({std::exchange(bar->second, cutoff), key});
  table.by_age.emplace(cutoff, key);
  return true;
}

void Bars::Raise(Width width, const Key& key, Birth cutoff) {
  if (!Enter(width, key, cutoff)) return;
  std::string name(kNameBytes, '\0');
  name[kWidthAt] = static_cast<char>(width);
  std::memcpy(&name[kCutoffAt], &cutoff, sizeof cutoff);
  leadership_.Commit(SetTombstone{IdOf(width, key),
                                  {.key = key, .stays = Tombstone::Until::kFreed, .node = std::move(name)}});

  Table& table = tables_[width];
  if (width == kShard || table.cutoffs.size() <= kMostOfEachWidth) return;
  const auto [oldest_cutoff, oldest] = *table.by_age.begin();
  table.by_age.erase(table.by_age.begin());
  table.cutoffs.erase(oldest);
  const auto wider = static_cast<Width>(width + 1);
  Raise(wider, Widened(oldest, wider), oldest_cutoff);
  leadership_.Commit(EraseTombstone{IdOf(width, oldest)});
}

}  // namespace kvtarn::meta
