// The archive, with a memory of what this server has lately put there, in case etcd loses it.
//
// A write to the archive leaves the pool's record as it is, so no notebook would show its loss. Each is
// therefore followed soon by a swap of the record, its *mark*. An etcd that has the mark has the write.
#pragma once

#include <deque>

#include "meta/control/archive.h"
#include "meta/control/record.h"

namespace kvtarn::meta {

class RecentWrites : public Archive {
 public:
  explicit RecentWrites(Archive& archive) : archive_(archive) {}

  void Write(Edit edit, Written done) override;
  void List(std::string prefix, Listed done) override { archive_.List(std::move(prefix), std::move(done)); }

  // For what can be written again from the record, and so needs no mark.
  Archive& unremembered() { return archive_; }

  // How many puts etcd has confirmed.
  uint64_t count() const { return forgotten_ + puts_.size(); }
  // How many of them a mark may stand for.
  uint64_t markable() const { return unwritten() > 0 ? write_back_next_ : count(); }
  // The swap that made this version began after the first `count` of them.
  void NoteMark(uint64_t count, uint64_t version, uint64_t stamp);

  // Begins to put again whatever has no mark in that record. Erasures are not repeated. A mark whose
  // era it has forgotten counts only if it lists `shared`, a version that this server has seen.
  void WriteBack(const PoolRecord& record, uint64_t shared);
  // How many puts that has left.
  uint64_t unwritten() const { return write_back_end_ - write_back_next_; }
  // Call it in every turn.
  void Poll(Instant now);

 private:
  struct Put {
    std::string key;
    std::string value;
    uint64_t marked_in = 0;
    uint64_t stamp = 0;  // Of that version.
  };

  void Remember(Put put);
  void ForgetEarliest();

  Archive& archive_;
  std::deque<Put> puts_;
  size_t bytes_ = 0;
  // These four count puts from the server's start.
  uint64_t forgotten_ = 0;
  uint64_t marked_ = 0;
  uint64_t write_back_next_ = 0;
  uint64_t write_back_end_ = 0;
  size_t in_flight_ = 0;           // Of the batch that is being written back.
  uint64_t batch_good_until_ = 0;  // The rest must be written again.
  Instant next_batch_{};
};

}  // namespace kvtarn::meta
