// A shard's log on a server that follows it, for one epoch: a backup, or a learner that will become one.
#pragma once

#include "meta/replicated.h"
#include "meta/replication/log_tail.h"
#include "wire/replication.pb.h"

namespace kvtarn::meta {

// Only committed batches reach the index. The rest wait in the tail, where a new leader can replace them.
class BackupLog {
 public:
  // `joined_at` is zero for a copy that was in sync when the epoch began.
  BackupLog(ShardId shard, Epoch epoch, uint64_t joined_at, LogTail tail)
      : shard_(shard), epoch_(epoch), joined_at_(joined_at), tail_(std::move(tail)), matched_(tail_.base()) {}

  uint64_t joined_at() const { return joined_at_; }

  // Returns false if the copy is spoiled.
  [[nodiscard]] bool Accept(Instant now, const wire::LogBatch& batch, Replicated& index);

  bool ack_due() const { return ack_due_; }
  void Acknowledge(wire::LogAck& ack);

  // From before this server proposes to replace the leader until that swap is decided, it takes no batch.
  // That is what fences the leader (R9). To stop only on hearing that the swap had succeeded would be too
  // late:
  //   1. This server sends the swap, and etcd applies it. etcd's answer is delayed.
  //   2. The old leader, which was only slow, sends a batch, and this server acknowledges it.
  //   3. The old leader finishes that round and answers clients, in an epoch that etcd has ended.
  // A round needs every backup, so one that has resigned is enough to stop them all.
  void set_resigned(bool resigned) { resigned_ = resigned; }

  // For the next epoch.
  LogTail TakeTail() && { return std::move(tail_); }

 private:
  ShardId shard_;
  Epoch epoch_;
  uint64_t joined_at_;
  LogTail tail_;
  uint64_t matched_;  // Beyond this, the tail holds what earlier leaders sent and this one has not confirmed.
  bool ack_due_ = false;
  bool gap_ = false;
  uint64_t gap_pass_ = 0;
  bool resigned_ = false;
};

}  // namespace kvtarn::meta
