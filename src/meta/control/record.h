// All that a pool keeps in etcd. It is one value, so one swap can fail over every shard, and any later
// version proves that an earlier swap has either landed or never will.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "meta/control/node_order.h"
#include "meta/replicated.h"
#include "wire/actor.h"

namespace kvtarn::meta {

inline constexpr uint32_t kMaxShards = 1024;
// The in-sync copies that a shard wants, the leader's included.
inline constexpr size_t kCopies = 3;
// The room for what has been cleared: about 8,000 namespaces. It keeps a swap, which carries the record
// twice, under etcd's limit on the size of a request.
inline constexpr size_t kMaxClearedBytes = 256 << 10;
// The same for quotas: about 4,000 of them.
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

struct ShardRecord {
  Epoch epoch{};
  // With the backups, the in-sync set. None before the first epoch, and after a recovery.
  Incarnation leader{};
  std::vector<Incarnation> backups;
  // The last epoch whose whole set began with empty copies.
  Epoch emptied_in{};

  bool HasBackup(Incarnation id) const { return std::ranges::count(backups, id) > 0; }
  bool Has(Incarnation id) const { return leader == id || HasBackup(id); }
  bool operator==(const ShardRecord&) const = default;
};

struct NamespaceRecord : Generations {
  std::string tenant;  // Whose share of the record it takes, as a pattern that covers the namespace.

  bool operator==(const NamespaceRecord&) const = default;
};

// A swap that took the version from one number to a much greater one (clears.h).
struct Leap {
  uint64_t from = 0;
  uint64_t to = 0;

  bool operator==(const Leap&) const = default;
};

// Where a recovery of etcd left the record (recovery.h).
struct Recovery {
  uint64_t version = 0;
  Epoch epoch{};  // The least of the shards'.

  bool operator==(const Recovery&) const = default;
};

struct PoolRecord {
  PoolId id{};
  uint64_t version = 0;  // Zero until the pool exists; grows with every swap.
  uint32_t default_replicas = 0;
  std::vector<ServerRecord> servers;
  std::vector<ShardRecord> shards;
  NodeOrders orders;
  uint64_t orders_changed_in = 0;  // The version in which an operator last gave or cancelled one.
  absl::btree_map<NamespaceId, NamespaceRecord> namespaces;  // Those that have been cleared.
  ClearedPrefixes prefixes;                                  // Also the patterns whose quotas have been set.
  // Drawn for each swap that begins generations, so that its proposer can tell that swap from any other.
  uint64_t clear_nonce = 0;
  absl::btree_map<std::string, uint64_t> quotas;  // Limits in bytes, by pattern. No two overlap.
  uint64_t quotas_changed_in = 0;                 // A version.
  std::vector<Leap> leaps;                        // The latest few, since the last recovery.
  // Far beyond `version`, if etcd has lost a leap or a recovery. The next recovery passes it.
  uint64_t version_seen_by_nodes = 0;
  std::vector<Recovery> recoveries;  // The latest few, in order.
  // Fields of stored::Pool that a later release wrote and this one does not know, still encoded. They are
  // written back with every swap, or a server that is yet to be upgraded would erase them.
  std::string unknown_fields;
  // The first version since release 0.2.0 last wrote the record. Zero if it wrote this one.
  uint64_t upgraded_in = 0;
  // No server has yet seen an hour pass since then. False if that release has never written the record.
  bool upgraded_lately = false;

  // Null for one that is gone.
  const ServerRecord* Server(Incarnation server) const;
  ServerRecord* Server(Incarnation server);
  // Whether a leap passed over that version. Whoever has seen it has seen a history that etcd has lost.
  bool Skipped(uint64_t other_version) const;
  // The generation by which Clears judge an object. That is its own, unless its epoch shows that it is from
  // before a recovery, and a fast clock had taken its generation beyond that recovery's version. It then
  // counts as of that version, so that every Clear since the recovery takes it, and no earlier one does.
  Generation GenerationForClears(Generation generation, Epoch epoch) const;
  bool operator==(const PoolRecord&) const = default;
};

std::string Serialize(const PoolRecord& record);
// No bytes make the record of a pool that does not exist yet.
std::optional<PoolRecord> ParseRecord(const std::string& bytes);

wire::ShardMap MapOf(const PoolRecord& record);

}  // namespace kvtarn::meta
