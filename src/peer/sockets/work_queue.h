// The parts of work (peer/mover.h) that wait for a thread. It may be called from any.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "net/brief_mutex.h"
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
  // Of the work that is due first, if there is any. Returns whether there was.
  bool RunOnePart();
  // It takes no lock, so the two numbers may be of different moments.
  Waiting waiting() const { return {waiting_parts_, waiting_bytes_}; }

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
  void EndIfOver(Entries::iterator entry, std::unique_lock<BriefMutex>& lock);

  BriefMutex mutex_;
  Entries entries_;
  std::map<std::pair<Instant, WorkId>, Entries::iterator> line_;  // Those with parts that are yet to begin.
  std::atomic<uint64_t> waiting_parts_ = 0;
  std::atomic<uint64_t> waiting_bytes_ = 0;
  size_t running_ = 0;                    // Parts, of all works.
  std::vector<Entries::node_type> over_;  // Yet to be told so.
  uint64_t unreported_bytes_ = 0;         // Of the parts that have run since the first of those ended.
  uint64_t last_id_ = 0;
};

}  // namespace kvtarn
