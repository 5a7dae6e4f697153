// Which replicas in memory outlive a node's process, and how the next process takes them up. Their bytes are
// carried across by memory_image.h.
//
// The list is made once, after the logic has stopped for good, and is used once, before the next logic
// starts. So it names no space that has been reused, and memory needs no catalogue while the node runs. From
// there on the replicas are like those on an SSD: offered in inventories, and not served until those are
// checked (R11).
#pragma once

#include "node/eviction/evictor.h"
#include "node/replicas/member_eraser.h"
#include "node/ssd/disk.h"

namespace kvtarn::node {

struct KeptReplica {
  CatalogueEntry entry;  // Its extents are in memory.
  ReplicaId counterpart{};
  // Its standing in the order of eviction.
  Duration idle{};
  uint32_t depth = 0;
  uint8_t merit = 0;
  bool was_read = false;
};

struct KeptMemory {
  PoolId pool{};
  std::vector<KeptReplica>
      replicas;  // The last to be evicted first, so that any head of the list is its best.
  // The catalogue knows only when a replica came. Without these, the whole SSD would seem just used, and
  // placement would take the node for a crowded one.
  Standings on_ssd;
  std::optional<Horizons> horizons = Horizons::Final();  // Nothing if its version noted none.
  std::string notebook = {};                             // As for Disk::StoreNotebook.
  // It came without the signature that this node demands, so it may be a forgery (sessions/vetting.h).
  bool unproven = false;
  // When any of its replicas was last stored or read. Of two images, that says which is the stale one.
  Instant last_used{};
};

// Every replica in memory that an inventory would list, unless it is known to be damaged.
std::vector<KeptReplica> ListToKeep(const ReplicaTable& table, Instant now);
Standings StandingsOnSsd(const ReplicaTable& table, Instant now);
// Moves one step's worth from the end of the list into the table, as published. Nothing else may be given
// memory until the list is empty.
void TakeUpSome(std::vector<KeptReplica>& replicas, ReplicaTable& table, Evictor& evictor,
                MemberEraser& eraser, Instant now);

}  // namespace kvtarn::node
