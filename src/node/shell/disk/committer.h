// Group commit: one thread makes payloads and catalogue changes durable, and all that arrives while it waits
// for the disk shares the next flush.
#pragma once

#include <condition_variable>
#include <mutex>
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

  // The entry's payload has been written. It is flushed before the entry is.
  void Add(CatalogueEntry entry, Done done);
  void Erase(ReplicaId replica, Done done);

 private:
  void Run(const std::stop_token& stop);

  Segments& segments_;
  Catalogue catalogue_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Catalogue::Changes changes_;
  std::vector<Done> waiters_;
  std::jthread thread_;
};

}  // namespace kvtarn::node
