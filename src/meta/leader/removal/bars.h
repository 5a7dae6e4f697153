// What a shard remembers of its Removes, so that they bind the nodes that could not be told: one that was
// absent, or whose SSD or kept memory has gone back to an earlier state. Whenever such a node offers an
// object that was born before a Remove of its key, it is refused.
//
// A *bar* is a key and its latest cutoff. Nothing says when the last node that could offer the key has been
// heard, so no bar is ever dropped. To bound them, the oldest is widened: to its whole namespace, and at last
// to the whole shard. A wide bar also refuses objects that were never removed. But those are older than
// thousands of Removes, and have been given up as lost, since an object that the index still lists is never
// refused.
//
// Bars are in the log, so they outlast failovers, but not a rebuild. Each travels as the tombstone of a
// replica that does not exist, since a backup of release 0.2.0 can read no new kind of entry.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>

#include "meta/leader/leadership.h"

namespace kvtarn::meta {

class Bars {
 public:
  static constexpr size_t kMostOfEachWidth = 4'096;

  explicit Bars(Leadership& leadership);

  static bool IsBar(const Tombstone& tombstone);

  void Add(const Key& key, Birth cutoff) { Raise(kKey, key, cutoff); }
  bool Covers(const Object& object) const;

 private:
  enum Width : uint8_t { kKey, kNamespace, kShard, kWidths };
  // The parts of a key that a width ignores are zero.
  struct Table {
    absl::flat_hash_map<Key, Birth> cutoffs;
    absl::btree_set<std::pair<Birth, Key>> by_age;
  };

  static Key Widened(const Key& key, Width width);
  static ReplicaId IdOf(Width width, const Key& key);
  // Returns whether that is news.
  bool Enter(Width width, const Key& key, Birth cutoff);
  void Raise(Width width, const Key& key, Birth cutoff);

  Leadership& leadership_;
  std::array<Table, kWidths> tables_;
};

}  // namespace kvtarn::meta
