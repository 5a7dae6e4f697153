// The eras that the record no longer lists, kept in the archive.
//
// A witness may return from any era. If the pool could not look that era up, it would have to trust a version
// that etcd may have lost, or hold every object for a node that was merely away.
#pragma once

#include <absl/container/btree_set.h>

#include "meta/control/archive.h"
#include "meta/control/record.h"

namespace kvtarn::meta {

class PastEras {
 public:
  explicit PastEras(const PoolRecord& record) : record_(record) {}

  // Whether the archive has shown that the version is of this history, or has had its hold. The first call
  // for a version begins to find out.
  bool Vouches(uint64_t version, uint64_t stamp);
  // Whether some version is still being looked up.
  bool asking() const { return !asked_.empty(); }
  // A version that the archive did not vouch for, or zero.
  uint64_t doubted() const { return doubted_; }
  // A hold now answers for all that was asked.
  void ForgetDoubts();

  // Call it in every turn. It saves each *volume* of eras once that is complete, long before it is forgotten.
  void Poll(Instant now, Archive& archive);

 private:
  using Stamped = std::pair<uint64_t, uint64_t>;  // A version, and its stamp.

  std::string Prefix(uint64_t volume) const;
  void Save(Archive& archive, uint64_t volume);
  void LookUp(Archive& archive, uint64_t volume);

  const PoolRecord& record_;
  absl::btree_set<Stamped> asked_;
  absl::btree_set<Stamped> vouched_;
  uint64_t doubted_ = 0;
  uint64_t next_volume_ = 0;  // To be saved.
  bool calling_ = false;
  Instant next_call_{};
};

}  // namespace kvtarn::meta
