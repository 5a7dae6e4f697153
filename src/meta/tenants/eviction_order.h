// The objects under one quota, in the shards that this server leads, by the time from which each may be
// evicted. Each shard's are kept apart, so that they can be dropped together when it gets another leader.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace kvtarn::meta {

class EvictionOrder {
 public:
  struct Entry {
    Instant time;
    ShardId shard;
    uint32_t position;  // In that shard's RecordTable.
  };

  uint64_t size() const { return size_; }

  std::optional<Entry> First() const {
    if (firsts_.empty()) return std::nullopt;
    const auto [time, shard] = *firsts_.begin();
    return Entry{time, shard, by_shard_.at(shard).begin()->second};
  }

  bool Contains(const Entry& entry) const {
    const auto found = by_shard_.find(entry.shard);
    return found != by_shard_.end() && found->second.contains({entry.time, entry.position});
  }

  void Insert(const Entry& entry) {
    Edit(entry.shard, [&](Entries& entries) { entries.emplace(entry.time, entry.position); });
  }
  // It need not be there.
  void Erase(const Entry& entry) {
    Edit(entry.shard, [&](Entries& entries) { entries.erase({entry.time, entry.position}); });
  }
  void EraseShard(ShardId shard) {
    if (by_shard_.contains(shard)) Edit(shard, [](Entries& entries) { entries.clear(); });
  }

 private:
  using Entries = absl::btree_set<std::pair<Instant, uint32_t>>;

  template <typename Change>
  void Edit(ShardId shard, Change change) {
    Entries& entries = by_shard_[shard];
    const auto first = [&] { return entries.empty() ? kNever : entries.begin()->first; };
    const Instant first_before = first();
    size_ -= entries.size();
    change(entries);
    size_ += entries.size();
    if (first() == first_before) return;
    firsts_.erase({first_before, shard});
    if (!entries.empty()) firsts_.emplace(first(), shard);
  }

  absl::btree_map<ShardId, Entries> by_shard_;
  absl::btree_set<std::pair<Instant, ShardId>> firsts_;  // Of each shard that has any.
  uint64_t size_ = 0;
};

}  // namespace kvtarn::meta
