#include "meta/control/recent_writes.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr uint64_t kPutsPerBatch = 512;
constexpr Duration kBatchInterval = 20ms;

}  // namespace

void RecentWrites::Write(Edit edit, Written done) {
  // All that is left waits for its mark. An empty edit makes the refusal an event of a later turn.
  if (bytes_ > Remembered().written_bytes)
    return archive_.Write({}, [done = std::move(done)](bool) { done(false); });
  Put put{edit.key, edit.value};
  archive_.Write(std::move(edit), [this, put = std::move(put), done = std::move(done)](bool written) {
    if (written && !put.key.empty()) Remember(put);
    done(written);
  });
}

void RecentWrites::Remember(Put put) {
  bytes_ += put.key.size() + put.value.size();
  puts_.push_back(std::move(put));
  ForgetEarliest();
}

// Nothing else could show that a put without a mark was lost, so none is forgotten.
void RecentWrites::ForgetEarliest() {
  const uint64_t end = std::min(marked_, markable());
  for (; bytes_ > Remembered().written_bytes && forgotten_ < end; puts_.pop_front(), ++forgotten_)
    bytes_ -= puts_.front().key.size() + puts_.front().value.size();
}

void RecentWrites::NoteMark(uint64_t count, uint64_t version, uint64_t stamp) {
  for (; marked_ < count; ++marked_) {
    puts_[marked_ - forgotten_].marked_in = version;
    puts_[marked_ - forgotten_].stamp = stamp;
  }
  ForgetEarliest();
}

void RecentWrites::WriteBack(const PoolRecord& record, uint64_t shared) {
  const auto has = [&](uint64_t mark, uint64_t stamp) {
    return record.Contains(record.Distinct(mark, stamp)) &&
           (record.SurelyContains(mark) || record.SurelyContains(shared));
  };
  const auto first = std::ranges::find_if_not(
      puts_, [&](const Put& put) { return put.marked_in != 0 && has(put.marked_in, put.stamp); });
  if (first == puts_.end() || KVTARN_MUTANT("removes_not_written_back")) return;
  const uint64_t from = forgotten_ + (first - puts_.begin());
  write_back_next_ = unwritten() > 0 ? std::min(write_back_next_, from) : from;
  write_back_end_ = count();
  batch_good_until_ = write_back_next_;
}

void RecentWrites::Poll(Instant now) {
  if (unwritten() == 0 || in_flight_ > 0 || now < next_batch_) return;
  next_batch_ = now + kBatchInterval;
  in_flight_ = std::min(unwritten(), kPutsPerBatch);
  const uint64_t end = write_back_next_ + in_flight_;
  batch_good_until_ = end;
  for (uint64_t i = write_back_next_; i < end; ++i) {
    const Put& put = puts_[i - forgotten_];
    archive_.Write({.key = put.key, .value = put.value, .unpaced = true}, [this, i](bool written) {
      if (!written) batch_good_until_ = std::min(batch_good_until_, i);
      if (--in_flight_ == 0) write_back_next_ = batch_good_until_;
    });
  }
}

}  // namespace kvtarn::meta
