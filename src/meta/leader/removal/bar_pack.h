// A pack is some bars as one value in etcd. bar_pack.proto has its format.
#pragma once

#include <optional>

#include "meta/index/bar_table.h"

namespace kvtarn::meta {

struct BarPack {
  std::vector<Bar> bars;
  absl::btree_map<NamespaceId, std::string> names;
  Birth horizon;
  bool is_format_0 = false;  // Its bars lack their generations.
};

// Packs the bars that the table has for these keys.
std::string EncodePack(const BarTable& table, const std::vector<Key>& keys, Birth horizon);
// Returns nothing for a value that is damaged, or of a later format.
std::optional<BarPack> DecodePack(const std::string& value);

}  // namespace kvtarn::meta
