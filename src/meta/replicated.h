// The seam between replication, which treats a shard as a log of opaque entries, and the index, which knows
// nothing of backups or etcd. Both sides live in one actor.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "meta/control/eras.h"

namespace kvtarn::meta {

// Numbers the rounds of one shard under one leader (R9).
enum class Round : uint64_t {};

// Of a snapshot, at most.
inline constexpr uint32_t kItemsPerPart = 512;

// How a new leader came by its copy of the shard.
enum class Succession {
  kFirst,      // Nobody has led the shard before.
  kInherited,  // It was an in-sync copy.
  kRebuilt,    // Every copy was lost, so it is empty and must serve a grace period (R10).
};

// Where the Clears of one namespace, or of one prefix, have got to (control/clears.h).
struct Generations {
  Generation generation{};      // Of new tickets.
  Generation cleared_before{};  // Objects of earlier generations are void. Never beyond `generation`.

  // All generations come from one series, so those of a namespace and of its prefixes can be compared.
  // `generation` is always of this history, but a cutoff may have been given back from a lost one.
  void Raise(const Generations& other, const Eras& eras) {
    generation = std::max(generation, other.generation);
    cleared_before = eras.Later(cleared_before, other.cleared_before);
  }
  bool operator==(const Generations&) const = default;
};

using ClearedPrefixes = absl::btree_map<std::string, Generations>;  // By pattern.

// The index, as replication drives it.
class Replicated {
 public:
  virtual ~Replicated() = default;

  // Applies committed entries, or a part of a snapshot, to a copy that this server does not lead.
  // `learned_at` is when they arrived here: leases count from then (R5). Any concatenation of what was given
  // to ShardLog::Append is valid. Returns false for bytes that are not; the copy is then discarded.
  virtual bool Apply(Instant learned_at, ShardId shard, std::string_view entries) = 0;

  // Empties the copy, without visiting its records.
  virtual void Discard(ShardId shard) = 0;

  // Appends to `entries` the next part, of so many items, of a snapshot of a shard that this server leads.
  // `cursor` starts at zero. Returns false after the last part. The shard goes on changing meanwhile: an
  // empty copy becomes equal to this one if it applies the parts and all entries appended since the first
  // part, in the order in which they were made.
  virtual bool Snapshot(Instant now, ShardId shard, uint64_t& cursor, std::string& entries,
                        uint32_t items) = 0;

  // This server may now act as leader: it is fenced in, and has applied its whole log.
  virtual void StartLeading(Instant now, ShardId shard, Epoch epoch, Succession succession) = 0;
  // The shard is to be handed over. From the first call on, the leader begins no work that only it could
  // finish. Returns whether it has none left.
  virtual bool WindDown(ShardId /*shard*/) { return true; }
  // Claims and unsent answers are void. Nothing more may be appended.
  virtual void StopLeading(Instant now, ShardId shard) = 0;

  // Every in-sync copy has acknowledged `round` and all that was appended before it. Implies earlier rounds.
  virtual void RoundDone(Instant now, ShardId shard, Round round) = 0;
};

// Replication, as a shard's leader uses it. The leaders of different shards may do so at once (lane.h).
class ShardLog {
 public:
  virtual ~ShardLog() = default;

  // The leader has already applied these entries to its own copy.
  virtual void Append(ShardId shard, std::string_view entries) = 0;

  // A round that has not begun yet, and will cover all that is appended in this turn. Asking makes it happen.
  virtual Round NextRound(ShardId shard) = 0;

  // Too much is waiting for acknowledgement; the leader should shed requests.
  virtual bool Congested(ShardId shard) const = 0;
  // One way of being congested: a round has been open for longer than a failover takes.
  virtual bool Stuck(ShardId shard) const = 0;

  // These three are from a reading of etcd that is no older than this server's latest StartLeading, nor than
  // any step of a Clear that has been answered while it led. The first is the generation for new tickets.
  virtual Generation CurrentGeneration(NamespaceId name_space) const = 0;
  virtual bool IsCleared(NamespaceId name_space, Generation generation) const = 0;
  // What to ask IsCleared about, for an object of this generation and epoch (control/record.h).
  virtual Generation GenerationForClears(Generation generation, Epoch /*epoch*/) const { return generation; }
  // The first two know nothing of these, which go by names (tenants/namespaces.h).
  virtual const ClearedPrefixes& cleared_prefixes() const = 0;
  // Grows whenever any generation, the order of the eras or the hold changes.
  virtual uint64_t generations_version() const = 0;

  // Orders births, epochs and generations. By default, they are all of one history.
  virtual const Eras& eras() const {
    static const Eras kOneHistory(UINT64_MAX, {});
    return kOneHistory;
  }
  // Whether objects of this epoch must miss, since etcd may have lost a call that took them.
  virtual bool IsHeld(Epoch /*epoch*/) const { return false; }
  // Whether the latest hold took them in, even if it has been released.
  virtual bool WasHeld(Epoch /*epoch*/) const { return false; }
  // Whether etcd is known to have lost a history in which the pool had eras, and so had been upgraded.
  virtual bool HasLostEras() const { return false; }
  // Whether some server may still be answering from a history that etcd has lost (PoolRecord::unfenced).
  virtual bool AwaitsFence() const { return false; }
  // Changes when a server has put lost writes back into the archive.
  virtual uint64_t written_back_in() const { return 0; }
};

}  // namespace kvtarn::meta
