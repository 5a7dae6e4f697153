// The end of a shard's log: the only part that is kept, because the rest has been applied to every copy.
#pragma once

#include <deque>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace kvtarn::meta {

// The entries of one round. Two batches with one sequence number and one `made_in` are the same batch.
struct Batch {
  Epoch made_in{};
  bool is_part = false;  // Of a snapshot, and so meant for one learner alone.
  std::string entries;
  Instant learned_at{};  // On a backup.
  Duration sealed_at{};  // On a leader, by Peers::awake.
  uint64_t end_offset = 0;
};

// Holds the batches numbered base() + 1 to last().
class LogTail {
 public:
  explicit LogTail(uint64_t base = 0) : base_(base) {}

  uint64_t base() const { return base_; }
  uint64_t last() const { return base_ + batches_.size(); }
  Batch& operator[](uint64_t sequence) { return batches_[sequence - base_ - 1]; }
  const Batch& operator[](uint64_t sequence) const { return batches_[sequence - base_ - 1]; }

  // About how much memory the batches after `from`, up to and including `to`, take.
  uint64_t Bytes(uint64_t from, uint64_t to) const { return OffsetAfter(to) - OffsetAfter(from); }

  void Push(Batch batch) {
    batch.end_offset = OffsetAfter(last()) + sizeof(Batch) + batch.entries.size();
    batches_.push_back(std::move(batch));
  }
  void PopFront() {
    base_offset_ = batches_.front().end_offset;
    batches_.pop_front();
    ++base_;
  }
  void TruncateAfter(uint64_t sequence) { batches_.resize(sequence - base_); }

 private:
  uint64_t OffsetAfter(uint64_t sequence) const {
    return sequence == base_ ? base_offset_ : (*this)[sequence].end_offset;
  }

  uint64_t base_;
  uint64_t base_offset_ = 0;
  std::deque<Batch> batches_;
};

}  // namespace kvtarn::meta
