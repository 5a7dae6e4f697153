#include "meta/control/recent_writes.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// About 100,000 Removes that were made one at a time, and more that came together.
constexpr size_t kMostBytes = 16 << 20;
constexpr uint64_t kPutsPerBatch = 64;
constexpr Duration kPauseAfterBatch = 20ms;

}  // namespace

void RecentWrites::Write(Edit edit, Written done) {
  Put put{edit.key, edit.value};
  archive_.Write(std::move(edit), [this, put = std::move(put), done = std::move(done)](bool written) {
    if (written && !put.key.empty()) Remember(put);
    done(written);
  });
}

void RecentWrites::Remember(Put put) {
  bytes_ += put.key.size() + put.value.size();
  puts_.push_back(std::move(put));
  for (; bytes_ > kMostBytes; puts_.pop_front(), ++forgotten_) {
    bytes_ -= puts_.front().key.size() + puts_.front().value.size();
    forgotten_marked_in_ = std::max(forgotten_marked_in_, puts_.front().marked_in);
  }
}

void RecentWrites::NoteMark(uint64_t count, uint64_t version, uint64_t stamp) {
  for (marked_ = std::max(marked_, forgotten_); marked_ < count; ++marked_) {
    puts_[marked_ - forgotten_].marked_in = version;
    puts_[marked_ - forgotten_].stamp = stamp;
  }
}

void RecentWrites::WriteBack(const PoolRecord& record) {
  if (!record.Contains(forgotten_marked_in_))
    KVTARN_LOG(kError,
               "etcd has lost more Removes than this server remembers; repeat them before any release");
  const auto first = std::ranges::partition_point(puts_, [&](const Put& put) {
    return put.marked_in != 0 && record.Contains(record.Distinct(put.marked_in, put.stamp));
  });
  if (first == puts_.end() || KVTARN_MUTANT("removes_not_written_back")) return;
  const uint64_t from = forgotten_ + (first - puts_.begin());
  write_back_next_ = unwritten() > 0 ? std::min(write_back_next_, from) : from;
  write_back_end_ = count();
  batch_void_ = true;
}

void RecentWrites::Poll(Instant now) {
  write_back_next_ = std::min(std::max(write_back_next_, forgotten_), write_back_end_);
  if (unwritten() == 0 || in_flight_ > 0 || now < next_batch_) return;
  next_batch_ = now + kPauseAfterBatch;
  batch_void_ = false;
  in_flight_ = std::min(unwritten(), kPutsPerBatch);
  const uint64_t end = write_back_next_ + in_flight_;
  for (uint64_t i = write_back_next_; i < end; ++i) {
    const Put& put = puts_[i - forgotten_];
    archive_.Write({.key = put.key, .value = put.value}, [this, end](bool written) {
      batch_void_ |= !written;
      if (--in_flight_ == 0 && !batch_void_) write_back_next_ = end;
    });
  }
}

}  // namespace kvtarn::meta
