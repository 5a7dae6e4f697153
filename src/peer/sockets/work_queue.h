// The parts of work (peer/mover.h) that wait for a thread. It may be called from any.
#pragma once

#include <map>
#include <mutex>

#include "peer/mover.h"

namespace kvtarn {

class WorkQueue {
 public:
  // Called once, outside the lock, by the thread that ends the work's last part or cancels it.
  using Ended = std::function<void(bool whole)>;

  struct Waiting {
    uint64_t parts = 0;
    uint64_t bytes = 0;
  };

  WorkId Add(Work work, Ended ended);
  void Cancel(WorkId work);
  // Of the work that is due first, if there is any.
  void RunOnePart();
  Waiting waiting() const;

 private:
  struct Entry {
    Work work;
    Ended ended;
    size_t begun = 0;
    size_t running = 0;
    bool cancelled = false;
  };
  using Entries = std::map<WorkId, Entry>;

  void StopWaiting(Entries::iterator entry, size_t parts);
  void EndIfOver(Entries::iterator entry, std::unique_lock<std::mutex>& lock);

  mutable std::mutex mutex_;
  Entries entries_;
  std::map<std::pair<Instant, WorkId>, Entries::iterator> line_;  // Those with parts that are yet to begin.
  Waiting waiting_;
  uint64_t last_id_ = 0;
};

}  // namespace kvtarn
