// What a pool keeps in etcd, apart from its archive. It is one value, so one swap can fail over every shard,
// and any later version proves that an earlier swap has either landed or never will.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/status/status.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/parity.h"
#include "meta/control/max_ages.h"
#include "meta/control/node_order.h"
#include "meta/replicated.h"
#include "wire/actor.h"

namespace kvtarn::meta {

inline constexpr uint32_t kMaxShards = 1024;
// The in-sync copies that a shard wants, the leader's included.
inline constexpr size_t kCopies = 3;
inline constexpr size_t kMostFormerAddresses = 32;
// The room for what has been cleared: about 8,000 namespaces. It keeps a swap, which carries the record
// twice, under etcd's limit on the size of a request.
inline constexpr size_t kMaxClearedBytes = 256 << 10;
// The same for quotas and greatest ages: about 4,000 of them together.
inline constexpr size_t kMaxQuotaBytes = 96 << 10;

// One process. An id that has left the record is "gone": it will never acknowledge anything again, because
// its server has restarted or been retired.
struct ServerRecord {
  std::string name;
  Address address;
  Incarnation id{};
  bool retiring = false;
  // The version in which another server asked for a sign of life, or zero. Resetting it is that sign.
  uint64_t challenged_in = 0;
  // It knows of no other server. Only it changes this, and meanwhile nobody takes its shards unless it is
  // gone.
  bool sole = false;

  bool operator==(const ServerRecord&) const = default;
};

inline constexpr Epoch kNeverEmptied{1};

struct ShardRecord {
  Epoch epoch{};
  // With the backups, the in-sync set. None before the first epoch, and after a recovery.
  Incarnation leader{};
  std::vector<Incarnation> backups;
  // The last epoch whose whole set began with empty copies, or kNeverEmptied if that was the first.
  Epoch emptied_in{};

  bool HasBackup(Incarnation id) const { return std::ranges::count(backups, id) > 0; }
  bool Has(Incarnation id) const { return leader == id || HasBackup(id); }
  bool operator==(const ShardRecord&) const = default;
};

struct NamespaceRecord : Generations {
  std::string tenant;  // Whose share of the record it takes, as a pattern that covers the namespace.

  bool operator==(const NamespaceRecord&) const = default;
};

// Where a recovery by the wall clock left a record of format 1. Objects from then may still be stored.
struct ClockRecovery {
  uint64_t version = 0;
  Epoch epoch{};  // The least of the shards'.

  bool operator==(const ClockRecovery&) const = default;
};

struct PoolRecord {
  PoolId id{};
  uint64_t version = 0;  // Zero until the pool exists; grows with every swap (eras.h).
  uint32_t default_replicas = 0;
  Shape shape = {};
  std::vector<ServerRecord> servers;
  std::vector<Address> former_addresses;  // Of the latest to leave or move. Callers may still have them.
  std::vector<ShardRecord> shards;
  NodeOrders orders;
  uint64_t orders_changed_in = 0;  // The version in which an operator last gave or cancelled one.
  absl::btree_map<NamespaceId, NamespaceRecord> namespaces;  // Those that have been cleared.
  ClearedPrefixes prefixes;                                  // Also the patterns whose quotas have been set.
  // Drawn for each swap that begins generations, so that its proposer can tell that swap from any other.
  uint64_t clear_nonce = 0;
  absl::btree_map<std::string, uint64_t> quotas;  // Limits in bytes, by pattern. No two overlap.
  uint64_t quotas_changed_in = 0;                 // A version.
  // The same for each pattern, and for those whose quotas were removed last.
  absl::btree_map<std::string, uint64_t> quota_changed_in;
  uint64_t quota_removals_listed_from = 0;  // See RemovalsListedFrom, in give_back.h.
  MaxAges max_ages;                         // A change of these counts in `quotas_changed_in` too.
  StoredCalendar calendar;
  std::vector<ClockRecovery> clock_recoveries;  // In order.
  Eras eras;
  // For each restore of etcd that has had its hold, the base of the first era that surely followed it.
  absl::btree_set<uint64_t> known_restores;
  // The base of an era that began after all of those, or zero. While `holding`, objects from before it miss
  // (witnesses.h).
  uint64_t held_before = 0;
  bool holding = false;
  // The servers that were listed when that hold began, and may still be answering from the lost history.
  // Until none is left, no Remove or Clear is confirmed. A release does not change that.
  absl::btree_set<Incarnation> unfenced;
  // Every shard has been rebuilt, in this epoch or later, and no server has since checked half of the nodes'
  // notebooks. Meanwhile objects from before it miss (witnesses.h). Otherwise zero.
  Epoch unwitnessed_before{};
  // etcd's slack (etcd.h) was at least this before the version `slack_noted_in`. See HasSlackBound.
  int64_t least_slack = 0;
  uint64_t slack_noted_in = 0;
  uint64_t written_back_in = 0;   // The last version in which a server had put lost writes back.
  uint64_t newest_lost = 0;       // The greatest version that etcd is known to have lost.
  uint64_t facts_changed_in = 0;  // A version: see FactsOf.
  uint64_t mark = 0;              // Drawn for each swap that marks writes to the archive (recent_writes.h).
  // Digests of the record as it was proposed, in `version` and in `facts_changed_in`. Zero if unknown.
  uint64_t stamp = 0;
  uint64_t facts_stamp = 0;
  // Fields of stored::Pool that a later release wrote and this one does not know, still encoded. They are
  // written back with every swap, or a server that is yet to be upgraded would erase them.
  std::string unknown_fields;

  // Null for one that is gone.
  const ServerRecord* Server(Incarnation server) const;
  ServerRecord* Server(Incarnation server);
  // Whether this record is that version, or follows from it.
  bool Contains(uint64_t other_version) const;
  // The same, but false if its era has been forgotten.
  bool SurelyContains(uint64_t other) const { return Contains(other) && !eras.IsForgotten(other); }
  // A swap that was planned before a restore of etcd may land after it, and take the number of the first lost
  // version. Its era ends there. So a version with another stamp counts as the next, which this history
  // lacks.
  uint64_t Distinct(uint64_t other_version, uint64_t other_stamp) const;
  // The generation by which Clears judge an object.
  Generation GenerationForClears(Generation generation, Epoch epoch) const;
  // Names the hold that is in force. Zero if there is none.
  uint64_t hold() const { return holding ? held_before : 0; }
  // A bound from before the latest hold may be that of the etcd which the hold is for.
  bool HasSlackBound() const { return slack_noted_in > held_before; }
  bool IsHeld(Epoch epoch) const { return holding && eras.Before(Raw(epoch), held_before); }
  // A leader of an earlier epoch must take a new one. Its objects would be held, or nodes would not obey it.
  Epoch least_epoch() const { return Epoch{std::max(held_before, newest_lost)}; }

  // These two edit a record that is about to be proposed. The first comes before any other edit, if at all,
  // and takes the version beyond `past`. The second comes last, and adds one to the version.
  void BeginEra(uint64_t random, uint64_t past = 0) { version = eras.Begin(version, stamp, past, random); }
  void Succeed(const PoolRecord& previous);

  bool operator==(const PoolRecord&) const = default;
};

std::string Serialize(const PoolRecord& record);
// No bytes make the record of a pool that does not exist yet.
std::optional<PoolRecord> ParseRecord(const std::string& bytes);
// For bytes that it refuses.
absl::Status WhyNotARecord(const std::string& bytes);

// What the nodes keep in their notebooks: the record as of `facts_changed_in`, without servers or epochs.
PoolRecord FactsOf(PoolRecord record);
// Those facts, with the notebook's version. Nothing if they cannot be read.
std::optional<PoolRecord> RecordIn(const wire::Notebook& notebook);

wire::ShardMap MapOf(const PoolRecord& record);

}  // namespace kvtarn::meta
