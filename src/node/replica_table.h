// A node's replicas and the space that they take.
//
// Space is reused only after the replica has been dropped and its last pin has gone, and a pin is the only
// way to reach the bytes. So whoever holds bytes holds the right ones, whatever any clock says (R4).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <span>
#include <vector>

#include "base/pieces.h"
#include "node/replica.h"

namespace kvtarn::node {

class ReplicaTable;

// Keeps a replica's record and space from being reused. Hold it until the kernel is done with the bytes.
class [[nodiscard]] Pin {
 public:
  Pin(ReplicaTable& table, Replica& replica) : table_(&table), replica_(&replica) { ++replica.pins; }
  Pin(Pin&& other) noexcept : table_(other.table_), replica_(std::exchange(other.replica_, nullptr)) {}
  Pin& operator=(Pin&&) = delete;
  ~Pin();

  Replica& replica() const { return *replica_; }
  // A range of a replica in memory.
  Pieces bytes(uint64_t offset, uint64_t length) const&;
  void bytes(uint64_t, uint64_t) const&& = delete;  // They would outlive a temporary pin.

 private:
  ReplicaTable* table_;
  Replica* replica_;
};

// The smallest unit of space, a power of two, with which the table of a node full of tiny objects still fits
// in 2.5% of `memory_bytes` plus 48 MiB.
uint64_t GranuleFor(uint64_t memory_bytes);

class ReplicaTable {
 public:
  ReplicaTable(std::span<std::byte> memory, uint64_t granule_bytes);

  // A new record, waiting for space. Null if the id is taken.
  Replica* Add(ReplicaId id, const Object& object, wire::Tier tier);
  // False if there is no room.
  bool Reserve(Replica& replica);
  void Seal(Replica& replica, const Checksum& payload_sum);
  void Publish(Replica& replica);
  // The record is gone at once, unless it is pinned.
  void Drop(Replica& replica);

  // None of these sees a replica that has been dropped.
  Replica* Find(ReplicaId id) const;
  Replica* Find(const Key& key, ReplicaId id) const;
  Replica* FirstAfter(ReplicaId id) const;
  std::vector<ReplicaId> InShard(ShardId shard) const;
  // Called once, before InShard.
  void SetShardCount(uint32_t shard_count);

  const ExtentAllocator& memory() const { return allocator_; }
  uint64_t reserved_bytes() const { return reserved_bytes_; }
  uint64_t size() const { return replicas_.size(); }

 private:
  friend class Pin;

  absl::btree_set<ReplicaId>& ShardIndexOf(const Replica& replica);
  void Erase(Replica& replica);

  std::span<std::byte> memory_;
  ExtentAllocator allocator_;
  absl::btree_map<ReplicaId, std::unique_ptr<Replica>> replicas_;
  std::vector<absl::btree_set<ReplicaId>> by_shard_{1};
  uint64_t reserved_bytes_ = 0;
};

}  // namespace kvtarn::node
