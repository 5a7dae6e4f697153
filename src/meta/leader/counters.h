// What this server's leaders have done since it started.
#pragma once

#include <cstdint>

#include "wire/admin.pb.h"
#include "wire/histogram.h"

namespace kvtarn::meta {

// Each is reported under its own name.
#define KVTARN_LEADER_COUNTERS(X)                                                                 \
  X(lookup_hits)                                                                                  \
  X(lookup_hits_on_ssd)       /* Those of them whose best replica is there. */                    \
  X(lookup_misses_unknown)    /* No such key. */                                                  \
  X(lookup_misses_writing)    /* Claimed, but not yet published. */                               \
  X(lookup_misses_absent)     /* Every replica is on an absent node. */                           \
  X(lookup_misses_rebuilding) /* Not yet adopted. */                                              \
  X(lookup_misses_held)       /* Until `kvtarn release`. */                                       \
  X(hints_probe)              /* Keys. */                                                         \
  X(hints_prefetch)           /* Objects that were on SSD. */                                     \
  X(hints_read_ahead)         /* Likewise. */                                                     \
  X(hints_keep)               /* Objects that were not kept before. */                            \
  X(hints_keep_declined)                                                                          \
  X(hints_keep_overridden) /* Kept objects that were evicted for a writer. */                     \
  X(claims_granted)                                                                               \
  X(claims_exists)                                                                                \
  X(claims_waited)                                                                                \
  X(claims_waited_for_quota)                                                                      \
  X(claims_lapsed)                                                                                \
  X(claims_inherited)                                                                             \
  X(claims_refused_rebuilding)                                                                    \
  X(claims_refused_placement)                                                                     \
  X(claims_refused_in_doubt)                                                                      \
  X(claims_refused_namespaces)                                                                    \
  X(claims_refused_quota)                                                                         \
  X(claims_refused_invalid)                                                                       \
  X(publishes)                                                                                    \
  X(publishes_rejected)                                                                           \
  X(publishes_unconfirmed)                                                                        \
  X(removes_refused) /* For lack of room for their bars. */                                       \
  X(evictions)       /* Objects. */                                                               \
  X(evictions_declined_leased)                                                                    \
  X(evictions_declined_used)                                                                      \
  X(evictions_declined_kept)                                                                      \
  X(evictions_declined_busy)                                                                      \
  X(replicas_evicted)                                                                             \
  X(replicas_over_quota)                                                                          \
  X(replicas_removed)                                                                             \
  X(replicas_cleared)                                                                             \
  X(replicas_expired)                                                                             \
  X(replicas_lost)                                                                                \
  X(replicas_damaged)                                                                             \
  X(replicas_drained)                                                                             \
  X(replicas_replaced)                                                                            \
  X(replicas_adopted)                                                                             \
  X(replicas_not_adopted)                                                                         \
  X(complaints)                                                                                   \
  X(complaints_under_lease) /* A guard fired (R4): the reader's replica was listed and leased. */ \
  X(slow_transfers)                                                                               \
  X(repairs)                                                                                      \
  X(tier_changes)                                                                                 \
  X(fan_out_copies)                                                                               \
  X(fan_out_reads) /* Readers sent to a fan-out copy. */                                          \
  X(copies_failed)                                                                                \
  X(sessions_opened)                                                                              \
  X(sessions_dropped)                                                                             \
  X(requests_shed)                                                                                \
  X(requests_misdirected)                                                                         \
  X(received_frames) /* From clients and nodes. The rest count the items in them. */              \
  X(received_heartbeats)                                                                          \
  X(received_lookups)                                                                             \
  X(received_claims)                                                                              \
  X(received_publishes)                                                                           \
  X(received_reports)                                                                             \
  X(received_evictions)                                                                           \
  X(received_copy_items)

struct Counters {
#define KVTARN_DECLARE(name) uint64_t name = 0;
  KVTARN_LEADER_COUNTERS(KVTARN_DECLARE)
#undef KVTARN_DECLARE
  wire::Histogram lookup_latency;
  wire::Histogram eviction_age;

  // Adds them to those that the status has.
  void Report(wire::MetaStatus& status) const {
#define KVTARN_REPORT(name) (*status.mutable_counters())[#name] += (name);
    KVTARN_LEADER_COUNTERS(KVTARN_REPORT)
#undef KVTARN_REPORT
    AddTo(*status.mutable_lookup_latency(), lookup_latency);
    AddTo(*status.mutable_eviction_age(), eviction_age);
  }
};

}  // namespace kvtarn::meta
