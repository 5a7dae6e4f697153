// The last work of a server that has found etcd behind its own memory (R12). It holds the objects from before
// the restore and gives back its record's facts, in one swap. Then it writes back its Removes, and swaps
// again. Any leader that has already read the archive then reads it anew. Nothing shows that all is back.
#pragma once

#include "base/random.h"
#include "meta/control/etcd.h"
#include "meta/control/recent_writes.h"

namespace kvtarn::meta {

class Restitution {
 public:
  // Nothing else may call `etcd` from now on.
  Restitution(Instant now, Incarnation self, const PoolRecord& remembered, Etcd& etcd, RecentWrites& writes,
              Random& random);

  // Call it in every turn. Returns when to call again.
  Instant Poll(Instant now);
  // It has succeeded, or etcd holds no record of this pool, or has long taken nothing.
  bool over() const { return step_ == Step::kOver; }

 private:
  enum class Step { kGiveBack, kWriteBack, kAnnounce, kOver };

  void Call();
  void Learn(const std::string& bytes);
  void BeginWriteBack(const PoolRecord& restored);
  bool IsChallenged() const;

  const Incarnation self_;
  const PoolRecord& remembered_;
  Etcd& etcd_;
  RecentWrites& writes_;
  Random& random_;
  std::string restored_bytes_;
  std::optional<PoolRecord> restored_;
  std::string proposed_bytes_;
  bool calling_ = false;
  Step step_ = Step::kGiveBack;
  uint64_t unwritten_ = 0;
  // As of the start of the write-back. If etcd is restored again, it starts over.
  uint64_t began_in_ = 0;
  uint64_t restarts_ = 0;
  Instant next_call_{};
  Instant give_up_at_;
};

}  // namespace kvtarn::meta
