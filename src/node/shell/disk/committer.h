// Group commit: one thread makes payloads and catalogue changes durable, and all that arrives while it waits
// for the disk shares the next flush.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "node/shell/disk/catalogue.h"
#include "node/shell/disk/segments.h"

namespace kvtarn::node {

// Thread-safe. Its queue is as bounded as the node's replicas are. The destructor finishes what is queued.
class Committer {
 public:
  // Called on the committer's thread.
  using Done = std::function<void(const absl::Status& status)>;

  Committer(Segments& segments, Catalogue catalogue);

  uint64_t failed_flushes() const { return failed_flushes_; }
  // The entry's payload has been written, beginning when so many flushes had failed. It is flushed before the
  // entry is. With no entry, it is only flushed.
  void Add(std::optional<CatalogueEntry> entry, uint64_t failed_flushes, Done done);
  void Erase(ReplicaId replica, Done done);
  // As Catalogue::deleted was at the last commit.
  bool deleted() const { return deleted_; }

 private:
  struct Addition {
    std::optional<CatalogueEntry> entry;
    uint64_t failed_flushes;
    Done done;
  };
  struct Group {
    std::vector<Addition> additions;
    std::vector<ReplicaId> erased;
    std::vector<Done> erasers;
  };

  void Run(const std::stop_token& stop);
  void Flush(const Group& group);
  void Commit(Group group);

  Segments& segments_;
  Catalogue catalogue_;
  std::atomic<bool> deleted_ = false;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Group next_;
  std::atomic<uint64_t> failed_flushes_ = 0;
  absl::Status flush_error_;  // The latest.
  bool broken_ = false;
  std::jthread thread_;
};

}  // namespace kvtarn::node
