// A shard's bars: for each key that has been removed, its latest Remove. It also counts the room that each
// tenant's bars take.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/object.h"

namespace kvtarn::meta {

// Each kind has a room of its own. A key that was ever removed has a bar of the first.
enum class BarKind : uint8_t { kRemove, kMember };

// No object of the key that was born before the cutoff may enter the index.
struct Bar {
  Key key;
  Birth cutoff;             // Never zero.
  Generation generation{};  // None of those objects has a later one, so a Clear past it covers the bar.
  BarKind kind = BarKind::kRemove;

  bool operator==(const Bar&) const = default;
};

class BarTable {
 public:
  BarTable() = default;
  BarTable(const BarTable&) = delete;

  // Replaces any bar of the key. `name` is that of its namespace, or empty. The first that is given stays for
  // as long as the namespace has a bar.
  void Set(const Bar& bar, const std::string& name);
  void Erase(const Key& key);

  // These return null if there is no such bar. The result is valid until the next change.
  const Bar* Find(const Key& key) const { return At(by_key_.find(key)); }
  const Bar* FirstFrom(const Key& key) const { return At(by_key_.lower_bound(key)); }
  const Bar* FirstAfter(const Key& key) const { return At(by_key_.upper_bound(key)); }
  // A bar keeps its row, which is below rows(), until it is erased.
  const Bar* InRow(size_t row) const { return rows_[row].cutoff == Birth{} ? nullptr : &rows_[row]; }
  size_t rows() const { return rows_.size(); }

  size_t size() const { return by_key_.size(); }
  // Empty if it is unknown.
  std::string_view NameOf(NamespaceId id) const;

  // Room is counted in bars. A namespace counts as the number of bars that would take as much memory.
  uint64_t room_used(BarKind kind) const { return rooms_[static_cast<size_t>(kind)].used; }
  uint64_t RoomUsedBy(std::string_view tenant, BarKind kind) const;

 private:
  struct KeyOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    Key KeyOf(uint32_t row) const { return (*rows)[row].key; }
    static Key KeyOf(const Key& key) { return key; }
    bool operator()(const auto& a, const auto& b) const { return KeyOf(a) < KeyOf(b); }

    const std::deque<Bar>* rows;
  };
  using ByKey = absl::btree_set<uint32_t, KeyOrder>;

  struct Namespace {
    std::string name;
    std::array<uint64_t, 2> bars{};  // By kind.
  };
  struct Room {
    std::map<std::string, uint64_t, std::less<>> by_tenant;
    uint64_t used = 0;
  };

  const Bar* At(ByKey::const_iterator row) const { return row == by_key_.end() ? nullptr : &rows_[*row]; }
  void CountRoom(const Namespace& name_space, int sign);

  std::deque<Bar> rows_;
  std::vector<uint32_t> vacant_rows_;
  ByKey by_key_{KeyOrder{&rows_}};
  absl::btree_map<NamespaceId, Namespace> namespaces_;
  std::array<Room, 2> rooms_;  // By kind.
};

}  // namespace kvtarn::meta
