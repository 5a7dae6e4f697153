// What a shard remembers of its Removes, so that they bind the nodes that could not be told: one that was
// absent, or whose SSD or kept memory has gone back to an earlier state. Whenever such a node offers an
// object that was born before a Remove of its key, it is refused.
//
// A *bar* is a key and its latest cutoff. It is *paid* once every node that the leader knows of has answered
// a withdrawal that began after it, and so has had its inventory checked. Beyond kKept the oldest bar is
// dropped, but only if it is paid. At kMost there is no room for another, and its Remove is not confirmed.
//
// Bars are in the log, so they outlast failovers, but not a rebuild. Each travels as the tombstone of a
// replica that does not exist, since a backup of release 0.2.0 can read no new kind of entry.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "meta/leader/leadership.h"

namespace kvtarn::meta {

class Bars {
 public:
  static constexpr size_t kKept = 4'096;
  static constexpr size_t kMost = 4 * kKept;

  explicit Bars(Leadership& leadership);

  static bool IsBar(const Tombstone& tombstone);

  // Returns false if there is no room. A bar that is asked for again is unpaid again.
  bool Add(const Key& key, Birth cutoff);
  bool Covers(const Object& object) const;

  // Bars are numbered as they are added. A new leader takes none of those that it inherits for paid.
  uint64_t last_number() const { return last_number_; }
  void PaidThrough(uint64_t number) { paid_through_ = number; }

 private:
  struct Bar {
    Birth cutoff;
    uint64_t number = 0;
  };

  void Renumber(const Key& key, Bar& bar);

  Leadership& leadership_;
  absl::flat_hash_map<Key, Bar> bars_;
  absl::btree_map<uint64_t, Key> by_number_;
  uint64_t last_number_ = 0;
  uint64_t paid_through_ = 0;
};

}  // namespace kvtarn::meta
