// Asks the leaders to promote the SSD replicas that are being read again, a window of them at a time.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>

#include "base/timing.h"
#include "node/sessions/sessions.h"

namespace kvtarn::node {

// How much of its memory a node with an SSD keeps free. A demotion takes a disk's time and not a round's, so
// it runs further ahead of the writers than eviction does.
inline uint64_t DemotionHeadroom(uint64_t memory_bytes) {
  return std::min(memory_bytes / 8, uint64_t{2} << 30);
}

// How much of that promotions may take. The other half is kept for the Puts.
inline uint64_t MostBorrowed(uint64_t memory_bytes) { return DemotionHeadroom(memory_bytes) / 2; }

class Promoter {
 public:
  Promoter(ReplicaTable& table, Sessions& sessions, const Timing& timing)
      : table_(table),
        sessions_(sessions),
        patience_(timing.resend),
        longest_loan_(timing.max_lease),
        prefetch_term_(timing.lookup_lease) {}

  // Ignored if too many wait already: its readers will be back.
  void Add(ReplicaId id);
  // The same for a prefetch, which nobody repeats. It lasts for a while after it last made progress.
  void Prefetch(ReplicaId id, Instant now);
  bool prefetching(Instant now) const { return now < std::max(last_hint_, last_progress_) + prefetch_term_; }
  // Asks for promotions only if `may_ask`, and passes over those that would bring the window above
  // `room_bytes`. But while a prefetch lasts, its replicas wait for demotions to make that room.
  void Poll(Instant now, bool may_ask, uint64_t room_bytes);

  // A promotion is a swap: something else is demoted into the space of the spare on SSD. But that is under
  // its reader's lease for a while, and a full SSD would meanwhile evict an object to take the demotion. So
  // until the spare has gone, its promotion borrows from the memory's headroom.
  void Borrow(const Replica& spare, Instant now);
  // That includes the promotions under way.
  uint64_t borrowed_bytes() const { return loan_bytes_ + window_bytes_; }

 private:
  struct Loan {
    ReplicaId spare;
    uint64_t bytes;
    Instant until;
  };

  struct Waiting {
    ReplicaId id;
    std::optional<Instant> prefetched_at = {};
  };

  void EndLoans(Instant now);
  // Forgets the promotions that are over or were never granted. Returns the size of the rest.
  uint64_t Prune(Instant now);

  ReplicaTable& table_;
  Sessions& sessions_;
  Duration patience_;
  Duration longest_loan_;
  Duration prefetch_term_;
  Instant last_hint_ = Instant::min();
  Instant last_progress_ = Instant::min();  // When it last asked for a prefetched replica.
  std::deque<Loan> loans_;
  absl::btree_set<ReplicaId> on_loan_;  // The spares of those.
  uint64_t loan_bytes_ = 0;
  uint64_t window_bytes_ = 0;  // As of the last Poll.
  std::deque<Waiting> waiting_;
  absl::btree_map<ReplicaId, Instant> asked_;
};

}  // namespace kvtarn::node
