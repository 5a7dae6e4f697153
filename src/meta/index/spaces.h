// Small numbers for the combinations of namespace, generation and epoch in use, so that a record need not
// spell them out.
#pragma once

#include <absl/container/btree_map.h>

#include <compare>
#include <vector>

#include "base/ids.h"

namespace kvtarn::meta {

class Spaces {
 public:
  struct Name {
    NamespaceId name_space;
    Generation generation;
    Epoch epoch;

    auto operator<=>(const Name&) const = default;
  };

  const Name& NameOf(uint32_t number) const { return spaces_[number].name; }

  // Counts one more record in the space, and returns its number.
  uint32_t Join(const Name& name) {
    if (spaces_.empty() || spaces_[last_].records == 0 || spaces_[last_].name != name) last_ = NumberOf(name);
    ++spaces_[last_].records;
    return last_;
  }

  void Leave(uint32_t number) {
    if (--spaces_[number].records > 0) return;
    numbers_.erase(spaces_[number].name);
    unused_.push_back(number);
  }

  // How many records are in the spaces that `counts` accepts.
  template <typename Predicate>
  uint64_t CountRecords(Predicate counts) const {
    uint64_t records = 0;
    for (const auto& [name, number] : numbers_) {
      if (counts(name.name_space, name.generation)) records += spaces_[number].records;
    }
    return records;
  }

 private:
  struct Space {
    Name name;
    uint32_t records = 0;
  };

  uint32_t NumberOf(const Name& name) {
    const auto [found, added] = numbers_.try_emplace(name);
    if (added) {
      if (unused_.empty()) {
        unused_.push_back(static_cast<uint32_t>(spaces_.size()));
        spaces_.emplace_back();
      }
      found->second = unused_.back();
      unused_.pop_back();
      spaces_[found->second].name = name;
    }
    return found->second;
  }

  std::vector<Space> spaces_;
  uint32_t last_ = 0;  // The next record is likely to join the same.
  std::vector<uint32_t> unused_;
  absl::btree_map<Name, uint32_t> numbers_;
};

}  // namespace kvtarn::meta
