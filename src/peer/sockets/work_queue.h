// The parts of work (peer/mover.h) that wait for a thread.
//
// Any thread may call RunOnePart and waiting. The rest is for the actor's, which alone makes and frees
// entries: memory that one thread allocates and another frees is slow for both (journal/near-hits.md).
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "net/brief_mutex.h"
#include "peer/mover.h"

namespace kvtarn {

class WorkQueue {
 public:
  struct Waiting {
    uint64_t parts = 0;
    uint64_t bytes = 0;
  };

  // Before any Add. `ask` is to bring about a Report. It is called outside the lock, by a thread that has
  // ended some part or has cancelled some work. While parts wait, small works end together, since each report
  // may wake the actor.
  void AskForReportsBy(std::function<void()> ask) { ask_for_report_ = std::move(ask); }

  WorkId Add(Work work, Mover::WorkDone done);
  void Cancel(WorkId work);
  // Calls `done` for the works that are over.
  void Report(Instant now);

  // Of the work that is due first, if there is any. Returns whether there was.
  bool RunOnePart();
  // It takes no lock, so the two numbers may be of different moments.
  Waiting waiting() const { return {waiting_parts_, waiting_bytes_}; }

 private:
  struct Entry;
  using Line = std::map<std::pair<Instant, WorkId>, Entry*>;
  struct Entry {
    WorkId id;
    Work work;
    Mover::WorkDone done;
    size_t begun = 0;
    size_t running = 0;
    bool cancelled = false;
    Line::iterator place = {};
    Line::node_type former_place = {};
  };

  void StopWaiting(Entry& entry, size_t parts);
  void EndIfOver(const Entry& entry, std::unique_lock<BriefMutex>& lock);

  std::function<void()> ask_for_report_;
  std::map<WorkId, Entry> entries_;
  uint64_t last_id_ = 0;

  BriefMutex mutex_;  // For what follows, and for whatever changes in an entry.
  Line line_;         // Those with parts that are yet to begin.
  std::atomic<uint64_t> waiting_parts_ = 0;
  std::atomic<uint64_t> waiting_bytes_ = 0;
  size_t running_ = 0;             // Parts, of all works.
  std::vector<WorkId> over_;       // Yet to be told so.
  uint64_t unreported_bytes_ = 0;  // Of the parts that have run since the first of those ended.
  bool asked_for_report_ = false;
};

}  // namespace kvtarn
