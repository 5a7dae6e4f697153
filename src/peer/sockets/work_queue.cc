#include "peer/sockets/work_queue.h"

namespace kvtarn {
namespace {

// For each thread that is at work, so that reports come no more often with many threads than with one.
constexpr uint64_t kMostUnreportedBytes = 1 << 20;

}  // namespace

WorkId WorkQueue::Add(Work work, Mover::WorkDone done) {
  KVTARN_CHECK(work.parts > 0);
  const WorkId id{++last_id_};
  Entry& entry = entries_.emplace(id, Entry{id, std::move(work), std::move(done)}).first->second;
  const std::lock_guard lock(mutex_);
  entry.place = line_.emplace(std::pair(entry.work.due, id), &entry).first;
  waiting_parts_ += entry.work.parts;
  waiting_bytes_ += entry.work.bytes / entry.work.parts * entry.work.parts;
  return id;
}

void WorkQueue::Cancel(WorkId work) {
  const auto found = entries_.find(work);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  std::unique_lock lock(mutex_);
  if (entry.begun == entry.work.parts) return;
  entry.cancelled = true;
  StopWaiting(entry, entry.work.parts - entry.begun);
  EndIfOver(entry, lock);
}

void WorkQueue::Report(Instant now) {
  std::unique_lock lock(mutex_);
  const std::vector<WorkId> over = std::exchange(over_, {});
  unreported_bytes_ = 0;
  asked_for_report_ = false;
  lock.unlock();
  for (const WorkId id : over) {
    const auto node = entries_.extract(id);
    node.mapped().done(now, !node.mapped().cancelled);
  }
}

bool WorkQueue::RunOnePart() {
  std::unique_lock lock(mutex_);
  if (line_.empty()) return false;
  Entry& entry = *line_.begin()->second;
  const size_t part = entry.begun;
  StopWaiting(entry, 1);
  ++entry.running;
  ++running_;
  lock.unlock();
  entry.work.run(part);
  lock.lock();
  --entry.running;
  --running_;
  EndIfOver(entry, lock);
  return true;
}

void WorkQueue::StopWaiting(Entry& entry, size_t parts) {
  waiting_parts_ -= parts;
  waiting_bytes_ -= entry.work.bytes / entry.work.parts * parts;
  entry.begun += parts;
  if (entry.begun == entry.work.parts) entry.former_place = line_.extract(entry.place);
}

void WorkQueue::EndIfOver(const Entry& entry, std::unique_lock<BriefMutex>& lock) {
  if (entry.running == 0 && entry.begun == entry.work.parts) over_.push_back(entry.id);
  if (over_.empty() || asked_for_report_) return;
  unreported_bytes_ += entry.work.bytes / entry.work.parts;
  if (!entry.cancelled && !line_.empty() && unreported_bytes_ < kMostUnreportedBytes * (running_ + 1)) return;
  asked_for_report_ = true;
  lock.unlock();
  ask_for_report_();
}

}  // namespace kvtarn
