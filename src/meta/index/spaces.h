// Small numbers for the combinations of namespace, generation and epoch in use, so that a record need not
// spell them out.
#pragma once

#include <absl/container/btree_map.h>

#include <compare>
#include <vector>

#include "base/probe.h"
#include "meta/index/record.h"

namespace kvtarn::meta {

// What some objects come to.
struct Holdings {
  uint64_t objects = 0;       // As users count them: each live member of a run is one.
  uint64_t bytes = 0;         // Their own.
  uint64_t stored_bytes = 0;  // With all the replicas that they want, and the dropped members of runs.
  uint64_t records = 0;

  // Repair gives any other record the replicas that it lacks, but a fragment takes only the pieces it lists.
  static Holdings Of(const Record& record) {
    Holdings holdings = OfKeys(record.object, record.live());
    const Object& object = record.object;
    const bool in_part = IsFragment(record) && !KVTARN_MUTANT("fragment_charged_in_full");
    holdings += {.stored_bytes = in_part ? ReplicaSpace(object.piece_bytes()) * CountPieces(record)
                                         : object.stored_bytes(),
                 .records = 1};
    return holdings;
  }
  // What is lost when those keys are dropped, and their object stays.
  static Holdings OfKeys(const Object& object, MemberSet keys) {
    const uint64_t count = std::popcount(keys);
    return {.objects = count, .bytes = count * object.member_bytes()};
  }
  void operator+=(const Holdings& more) {
    objects += more.objects;
    bytes += more.bytes;
    stored_bytes += more.stored_bytes;
    records += more.records;
  }
  void operator-=(const Holdings& less) {
    objects -= less.objects;
    bytes -= less.bytes;
    stored_bytes -= less.stored_bytes;
    records -= less.records;
  }
};

class Spaces {
 public:
  struct Name {
    NamespaceId name_space;
    Generation generation;
    Epoch epoch;

    auto operator<=>(const Name&) const = default;
  };

  const Name& NameOf(uint32_t number) const { return spaces_[number].name; }

  // Counts one more record in the object's space, and returns its number.
  uint32_t Join(const Object& object, const Holdings& holdings) {
    const Name name{object.key.name_space, object.generation, object.epoch};
    if (spaces_.empty() || spaces_[last_].holdings.objects == 0 || spaces_[last_].name != name)
      last_ = NumberOf(name);
    spaces_[last_].holdings += holdings;
    return last_;
  }

  void Leave(uint32_t number, const Holdings& object) {
    spaces_[number].holdings -= object;
    if (spaces_[number].holdings.objects > 0) return;
    numbers_.erase(spaces_[number].name);
    unused_.push_back(number);
  }

  uint64_t objects() const {
    uint64_t objects = 0;
    for (const Space& space : spaces_) objects += space.holdings.objects;
    return objects;
  }

  bool Has(NamespaceId id) const {
    const auto first = numbers_.lower_bound({id, {}, {}});
    return first != numbers_.end() && first->first.name_space == id;
  }

  // Calls `visit` with the name and the holdings of each.
  template <typename Visit>
  void ForEach(Visit visit) const {
    for (const auto& [name, number] : numbers_) visit(name, spaces_[number].holdings);
  }

 private:
  struct Space {
    Name name;
    Holdings holdings;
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
