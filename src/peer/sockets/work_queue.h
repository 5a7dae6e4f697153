// The parts of work (peer/mover.h) that wait for a thread. It may be called from any.
#pragma once

#include <map>
#include <mutex>

#include "peer/mover.h"

namespace kvtarn {

class WorkQueue {
 public:
  // Called once, outside the lock, by a thread that has ended some part or has cancelled some work. While
  // parts wait, small works end together, since each report may wake the actor.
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
  std::vector<Entries::node_type> over_;  // Yet to be told so.
  uint64_t unreported_bytes_ = 0;         // Of the parts that have run since the first of those ended.
  uint64_t last_id_ = 0;
};

}  // namespace kvtarn
