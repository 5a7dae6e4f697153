#include "meta/replication/backup_log.h"

#include "base/probe.h"

namespace kvtarn::meta {

bool BackupLog::Accept(Instant now, const wire::LogBatch& batch, Replicated& index) {
  if (resigned_ && !KVTARN_MUTANT("backup_never_resigns")) return true;
  ack_due_ = true;
  // What was committed is the same on every copy that was in sync.
  if (joined_at_ == 0) matched_ = std::max(matched_, std::min(batch.committed(), tail_.last()));

  if (batch.sequence() > matched_ + (batch.is_probe() ? 0 : 1)) {
    gap_ = true;
    gap_pass_ = std::max(gap_pass_, batch.pass());
  } else if (batch.sequence() == matched_ + 1) {
    // The tail may already hold a batch of this number, from an earlier leader. It goes only if this leader's
    // was made in another epoch. To drop it as soon as the epoch changed would lose it:
    //   1. Leader A has every backup's acknowledgement of batch 7, answers a client, and dies before its next
    //      batch can tell them that 7 is committed.
    //   2. B takes over, and dies before it has sent 7 again.
    //   3. This copy is the next to lead, and is the only one left that has 7.
    // To keep it regardless would be wrong too. If A's 7 reached only this copy, B has made a different 7.
    const Epoch made_in{batch.made_in()};
    if (tail_.last() > matched_ && tail_[matched_ + 1].made_in != made_in &&
        !KVTARN_MUTANT("stale_tail_kept")) {
      KVTARN_REACHED("backup_tail_replaced");
      tail_.TruncateAfter(matched_);
    }
    if (tail_.last() == matched_) {
      tail_.Push(
          {.made_in = made_in, .is_part = batch.is_part(), .entries = batch.entries(), .learned_at = now});
    }
    ++matched_;
  }

  KVTARN_INVARIANT(tail_.base() <= matched_ && matched_ <= tail_.last());
  for (; tail_.base() < std::min(matched_, batch.committed()); tail_.PopFront()) {
    const Batch& next = tail_[tail_.base() + 1];
    if (!next.entries.empty() && !index.Apply(next.learned_at, shard_, next.entries)) return false;
  }
  return true;
}

void BackupLog::Acknowledge(wire::LogAck& ack) {
  ack.set_shard(Raw(shard_));
  ack.set_epoch(Raw(epoch_));
  ack.set_joined_at(joined_at_);
  ack.set_matched(matched_);
  ack.set_gap(gap_);
  ack.set_pass(gap_pass_);
  ack_due_ = gap_ = false;
}

}  // namespace kvtarn::meta
