// What the other metadata servers have said that they hold under each quota (wire::QuotaReport).
//
// A tenant must never be evicted for space that it does not take. So whenever there is doubt a server's
// figures count as nothing, which can only let a tenant exceed its limit meanwhile. There is doubt when:
//   - One of the shards that they cover is not that server's, by this server's record. Its heir may be
//     counting the same objects.
//   - A report has been missed, since most carry only what has changed.
//   - The server has been silent for several of its complete reports.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "meta/control/record.h"

namespace kvtarn::meta {

inline constexpr Duration kCompleteQuotaReportEvery = 1s;

class PeerUsage {
 public:
  struct Usage {
    uint64_t kept_bytes = 0;
    uint64_t passing_bytes = 0;
    uint64_t wished_bytes = 0;
    bool claims_wait = false;
    Instant coldest = kNever;  // The first time in their eviction orders, on this server's clock.
  };

  // Returns whether the record gives any shard to another leader than before.
  bool Follow(const PoolRecord& record);
  void Hear(Instant now, const wire::QuotaReport& report);
  void Expire(Instant now);

  // Over all the other servers.
  Usage Of(uint64_t quota) const;

 private:
  struct Peer {
    uint64_t sequence = 0;
    Instant heard_at{};
    std::vector<uint32_t> shards;
    bool leads_them = false;
    bool missed_one = false;
    absl::flat_hash_map<uint64_t, Usage> usage;
  };

  bool Leads(Incarnation server, const std::vector<uint32_t>& shards) const;

  std::vector<Incarnation> leaders_;  // By shard.
  absl::btree_map<Incarnation, Peer> peers_;
};

}  // namespace kvtarn::meta
