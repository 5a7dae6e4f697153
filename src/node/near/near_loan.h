// The memory that a node's replicas give up to its near copies, in whole pages (docs/near-copies.md).
//
// Near copies may borrow any memory that is free. That still counts as free, and is recalled before a writer
// needs it. Only what they have *earned* (shares.h) is taken from the capacity, and no faster
// than eviction_rule.h allows.
#pragma once

#include "node/eviction/eviction_rule.h"
#include "node/eviction/headroom.h"
#include "node/near/ghosts.h"

namespace kvtarn::node {

class NearLoan {
 public:
  // In pages of kLoanBytes.
  struct Pages {
    uint64_t all = 0;
    uint64_t earned = 0;

    bool operator==(const Pages&) const = default;
  };
  // What the pool has done at this node.
  struct Evidence {
    uint64_t arrived_bytes = 0;
    uint64_t returned_bytes = 0;  // The part of those that had lately left.
    uint64_t ssd_read_bytes = 0;
  };

  NearLoan(ReplicaTable& table, const ReservationQueue& writers, const Headroom& headroom, const SsdTier& ssd,
           EvictionRule& rule, uint64_t secret)
      : table_(table),
        writers_(writers),
        headroom_(headroom),
        ssd_(ssd),
        rule_(rule),
        left_(table.memory().whole_bytes(), secret) {}

  // ---- For the regions' host ----

  // `changed` is told, once, when Ask would give another answer. It must not call back.
  void OnChange(std::function<void()> changed) { changed_ = std::move(changed); }
  // Returns how many pages the regions should have. Of the earned ones, some may have yet to be made free.
  Pages Ask(Pages wanted);
  // One more page, if the regions are to have it. It is no longer resident when this returns.
  bool Borrow();
  // Once the regions have freed as many.
  void Return(uint64_t pages);
  // The most pages that they could earn just now, with those that they have.
  uint64_t MostEarned() const;
  bool writers_wait() const { return writers_.waiting_bytes() > 0; }
  // How many times its memory the node can hold, with its drives.
  uint64_t Depth() const;
  Evidence TakeEvidence() { return std::exchange(evidence_, {}); }

  // ---- For the node ----

  void Arrived(const Object& object);
  void Left(const Object& object);
  void ReadFromSsd(uint64_t bytes) { evidence_.ssd_read_bytes += in_use_ ? bytes : 0; }
  void Poll();
  bool needs_poll() const { return needs_poll_; }
  uint64_t earned_bytes() const { return std::min(table_.near_pages(), told_.earned) * kLoanBytes; }

 private:
  Pages Allowed() const;
  // The pages that can be ceded with nothing evicted, or have been already.
  uint64_t Harmless() const;
  void Cede();

  ReplicaTable& table_;
  const ReservationQueue& writers_;
  const Headroom& headroom_;
  const SsdTier& ssd_;
  EvictionRule& rule_;
  std::function<void()> changed_;
  Pages wanted_;
  Pages told_;
  Ghosts left_;
  Evidence evidence_;
  bool in_use_ = false;  // Until a client has come, no evidence is kept.
  bool needs_poll_ = false;
};

}  // namespace kvtarn::node
