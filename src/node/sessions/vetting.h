// A node's part in judging what an earlier version left on its drives and in its kept memory. Those versions
// forgot Removes, so no bar may cover a replica that one took (meta/leader/nodes/inventories.h).
//
// The node tells each leader which of its replicas are *in doubt*. Once every shard has taken an inventory
// and withheld nothing, or an operator has released the node, the memory and the working drives get the final
// horizons, and nothing on them is in doubt again.
//
// Some of those versions also signed no memory image. A forger's image looks the same, so a shard is offered
// such *unproven* memory only during its first rebuild, which no forger can bring about.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "node/ssd/ssd_tier.h"

namespace kvtarn::node {

class Vetting {
 public:
  explicit Vetting(SsdTier& ssd) : ssd_(ssd) {}

  // Before any inventory. Without this call, the memory began empty.
  void RestoreMemoryHorizons(std::optional<Horizons> horizons) { memory_horizons_ = std::move(horizons); }
  const std::optional<Horizons>& memory_horizons() const { return memory_horizons_; }

  void NoteUnprovenMemory() { memory_unproven_ = true; }
  // Until every shard has asked for an inventory.
  bool memory_unproven() const { return memory_unproven_; }
  // Whether the shard's replicas in memory must be dropped before this request is answered.
  bool RefusesMemory(const wire::InventoryRequest& request, size_t shard_count);

  bool InDoubt(const wire::InventoryRequest& request, const Replica& replica) const;
  // A session has opened, to one of so many shards.
  void Attached(const wire::Attached& attached, size_t shard_count);
  // Ends all doubt. Returns whether the leaders need new inventories.
  bool Release();

  // The replicas that the leaders left out of their latest inventories.
  uint64_t withheld() const;

 private:
  struct Shard {
    uint32_t withheld = 0;
    // Only the first inventory can pass. A later one lacks the withheld replicas that have been evicted
    // since, which a catalogue may still list.
    bool passed = false;
  };

  SsdTier& ssd_;
  std::optional<Horizons> memory_horizons_ = Horizons::Final();
  absl::btree_map<ShardId, Shard> shards_;
  size_t shards_passed_ = 0;
  bool released_ = false;
  bool memory_unproven_ = false;
  absl::btree_set<ShardId> memory_judged_;
};

}  // namespace kvtarn::node
