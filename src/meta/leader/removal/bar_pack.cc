#include "meta/leader/removal/bar_pack.h"

#include <algorithm>
#include <tuple>

#include "meta/leader/removal/bar_pack.pb.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kFormat = 1;
constexpr int kNumbersPerBar = 3;

auto GroupOf(const Bar& bar) {
  return std::tuple(bar.key.name_space, bar.generation, bar.cutoff.epoch, bar.kind);
}

Birth BirthOf(const stored::BarPack::Birth& birth) { return {Epoch{birth.epoch()}, ObjectId{birth.id()}}; }

}  // namespace

std::string EncodePack(const BarTable& table, const std::vector<Key>& keys, Birth horizon) {
  std::vector<Bar> bars;
  for (const Key& key : keys) {
    if (const Bar* bar = table.Find(key)) bars.push_back(*bar);
  }
  std::ranges::sort(bars, {}, GroupOf);

  stored::BarPack pack;
  pack.set_format(kFormat);
  if (horizon != Birth{}) {
    pack.mutable_horizon()->set_epoch(Raw(horizon.epoch));
    pack.mutable_horizon()->set_id(Raw(horizon.id));
  }
  const Bar* previous = nullptr;
  for (const Bar& bar : bars) {
    if (previous == nullptr || GroupOf(*previous) != GroupOf(bar)) {
      stored::BarPack::Group& group = *pack.add_groups();
      group.set_name_space(Raw(bar.key.name_space));
      if (previous == nullptr || previous->key.name_space != bar.key.name_space)
        group.set_name(std::string(table.NameOf(bar.key.name_space)));
      group.set_generation(Raw(bar.generation));
      group.set_epoch(Raw(bar.cutoff.epoch));
      group.set_of_members(bar.kind == BarKind::kMember);
    }
    for (const uint64_t number : {bar.key.high, bar.key.low, Raw(bar.cutoff.id)})
      pack.mutable_groups()->rbegin()->add_bars(number);
    previous = &bar;
  }
  return pack.SerializeAsString();
}

std::optional<BarPack> DecodePack(const std::string& value) {
  stored::BarPack stored;
  if (!stored.ParseFromString(value) || stored.format() > kFormat) return std::nullopt;
  BarPack pack{.horizon = BirthOf(stored.horizon()), .is_format_0 = stored.format() == 0};
  for (const stored::BarPack::LoneBar& bar : stored.lone_bars()) {
    pack.bars.push_back({.key = {NamespaceId{bar.key().name_space()}, bar.key().high(), bar.key().low()},
                         .cutoff = BirthOf(bar.cutoff())});
  }
  for (const stored::BarPack::Group& group : stored.groups()) {
    const NamespaceId name_space{group.name_space()};
    if (group.bars_size() % kNumbersPerBar != 0 || group.name().size() > kMaxKeyBytes) return std::nullopt;
    if (!group.name().empty()) pack.names[name_space] = group.name();
    for (int i = 0; i < group.bars_size(); i += kNumbersPerBar) {
      pack.bars.push_back({.key = {name_space, group.bars(i), group.bars(i + 1)},
                           .cutoff = {Epoch{group.epoch()}, ObjectId{group.bars(i + 2)}},
                           .generation = Generation{group.generation()},
                           .kind = group.of_members() ? BarKind::kMember : BarKind::kRemove});
    }
  }
  std::erase_if(pack.bars, [](const Bar& bar) { return bar.cutoff == Birth{}; });  // These bar nothing.
  return pack;
}

}  // namespace kvtarn::meta
