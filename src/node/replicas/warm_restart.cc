#include "node/replicas/warm_restart.h"

#include <algorithm>

#include "base/probe.h"
#include "node/replicas/long_lists.h"

namespace kvtarn::node {

static_assert(sizeof(KeptReplica) < kRecordBytes && kStandingsPerRecord * sizeof(Standing) <= kRecordBytes);

std::vector<KeptReplica> ListToKeep(const ReplicaTable& table, Instant now) {
  std::vector<const Replica*> keep;
  for (const Replica* replica = table.FirstAfter({}); replica; replica = table.FirstAfter(replica->id)) {
    if (replica->tier != wire::MEMORY || replica->state != ReplicaState::kPublished || replica->damaged)
      continue;
    keep.push_back(replica);
  }
  std::ranges::stable_sort(keep, std::greater(), &Replica::rank);

  std::vector<KeptReplica> kept;
  kept.reserve(keep.size());
  absl::btree_set<NamespaceId> named;
  for (const Replica* replica : keep) {
    kept.push_back({.entry = {replica->id,
                              replica->object,
                              replica->payload_sum,
                              replica->extents,
                              replica->erased,
                              {},
                              replica->dropped},
                    .counterpart = replica->counterpart,
                    .idle = now - replica->last_used,
                    .depth = replica->depth,
                    .merit = replica->merit,
                    .was_read = replica->was_read});
    // With the first of its replicas, so that any head of the list has all the names that it needs.
    if (named.insert(replica->object.key.name_space).second)
      kept.back().entry.name_space = table.OwnerOf(*replica).name;
  }
  return kept;
}

Standings StandingsOnSsd(const ReplicaTable& table, Instant now) {
  Standings standings;
  standings.reserve(table.size());
  for (const Replica* replica = table.FirstAfter({}); replica; replica = table.FirstAfter(replica->id)) {
    if (replica->tier == wire::SSD && replica->state == ReplicaState::kPublished)
      standings.push_back({replica->id, now - replica->last_used, now - replica->rank, replica->merit});
  }
  return standings;
}

void TakeUpSome(std::vector<KeptReplica>& replicas, ReplicaTable& table, Evictor& evictor,
                MemberEraser& eraser, Instant now) {
  KVTARN_INVARIANT(table.reserved_bytes() == 0);
  if (KVTARN_MUTANT("memory_not_taken_up")) return replicas.clear();
  // Coldest first, since a replica's rank depends on the age of the coldest.
  for (size_t step = 0; step < kReplicasPerStep && !replicas.empty(); ++step, PopAndRelease(replicas)) {
    const KeptReplica* kept = &replicas.back();
    const CatalogueEntry& entry = kept->entry;
    Replica* replica =
        table.Restore(wire::MEMORY, entry.replica, entry.object, entry.payload_sum, entry.extents);
    if (replica == nullptr) continue;
    KVTARN_REACHED("memory_taken_up");
    table.owners().Learn(entry.object.key.name_space, std::string(entry.name_space));
    replica->dropped = replica->erased = entry.erased;
    if (!KVTARN_MUTANT("memory_forgets_dropped_members")) replica->dropped |= entry.dropped;
    eraser.Restored(*replica);
    replica->counterpart = kept->counterpart;
    replica->depth = kept->depth;
    replica->merit = std::min(kept->merit, Recency::kMostMerit);
    replica->was_read = kept->was_read;
    evictor.Published(*replica, now - std::clamp<Duration>(kept->idle, {}, now.time_since_epoch()));
  }
}

}  // namespace kvtarn::node
