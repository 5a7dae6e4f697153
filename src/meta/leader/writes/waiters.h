// The writers that wait behind live claims.
//
// Each waits for one of its keys, and not for a claim. So when a claim passes to an heir, the others stay
// where they are, and its end costs no more for their number (R17).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "meta/leader/leadership.h"
#include "meta/leader/shares.h"

namespace kvtarn::meta {

// One attempt at a Put, as its latest Claim describes it.
struct Writer {
  Caller caller;
  uint64_t attempt;
  Object wanted;          // Only its keys, size and wait.
  uint32_t replicas;      // Whole copies, or zero for pieces.
  uint32_t parities = 0;  // Of those. Zero for the pool's default.
  GroupId group;
  std::optional<NodeId> own_node;
  std::vector<NodeId> avoid_nodes;
  std::vector<NodeId> unreachable_nodes;
  std::optional<Object> in_doubt;
  Instant heard_at;
  uint64_t token;  // Zero for the pool's own.
};

using Attempt = std::pair<Key, uint64_t>;

class Waiters {
 public:
  // A writer for which there is no room learns the outcome when it asks again.
  void Add(const Key& awaited, Writer writer);
  // Nothing if it is no waiter.
  std::optional<Writer> Take(const Attempt& attempt);
  // The one that was heard last, and so is the likeliest to be alive.
  std::optional<Writer> TakeLatest(const Key& awaited);
  bool Await(const Key& key) const { return !lines_.empty() && lines_.contains(key); }

 private:
  using Place = std::pair<Duration, Attempt>;  // The time is negated, so that the latest comes first.

  absl::flat_hash_map<Key, absl::btree_map<Place, Writer>> lines_;  // None is empty.
  absl::flat_hash_map<Attempt, std::pair<Key, Place>> places_;
  Shares tokens_shares_{32'768, 1'024};  // Of keys.
};

}  // namespace kvtarn::meta
