#include "peer/sockets/work_queue.h"

namespace kvtarn {
namespace {

// For each thread that is at work, so that reports come no more often with many threads than with one.
constexpr uint64_t kMostUnreportedBytes = 1 << 20;

}  // namespace

WorkId WorkQueue::Add(Work work, Ended ended) {
  KVTARN_CHECK(work.parts > 0);
  const std::lock_guard lock(mutex_);
  const WorkId id{++last_id_};
  waiting_parts_ += work.parts;
  waiting_bytes_ += work.bytes / work.parts * work.parts;
  const Instant due = work.due;
  line_.emplace(std::pair(due, id), entries_.emplace(id, Entry{std::move(work), std::move(ended)}).first);
  return id;
}

void WorkQueue::Cancel(WorkId work) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(work);
  if (entry == entries_.end() || entry->second.begun == entry->second.work.parts) return;
  entry->second.cancelled = true;
  StopWaiting(entry, entry->second.work.parts - entry->second.begun);
  EndIfOver(entry, lock);
}

bool WorkQueue::RunOnePart() {
  std::unique_lock lock(mutex_);
  if (line_.empty()) return false;
  const Entries::iterator entry = line_.begin()->second;
  const size_t part = entry->second.begun;
  StopWaiting(entry, 1);
  ++entry->second.running;
  ++running_;
  lock.unlock();
  entry->second.work.run(part);
  lock.lock();
  --entry->second.running;
  --running_;
  EndIfOver(entry, lock);
  return true;
}

void WorkQueue::StopWaiting(Entries::iterator entry, size_t parts) {
  const Work& work = entry->second.work;
  waiting_parts_ -= parts;
  waiting_bytes_ -= work.bytes / work.parts * parts;
  entry->second.begun += parts;
  if (entry->second.begun == work.parts) line_.erase({work.due, entry->first});
}

void WorkQueue::EndIfOver(Entries::iterator entry, std::unique_lock<BriefMutex>& lock) {
  const Entry& each = entry->second;
  const bool cancelled = each.cancelled;
  const uint64_t part_bytes = each.work.bytes / each.work.parts;
  if (each.running == 0 && each.begun == each.work.parts) over_.push_back(entries_.extract(entry));
  if (over_.empty()) return;
  unreported_bytes_ += part_bytes;
  if (!cancelled && !line_.empty() && unreported_bytes_ < kMostUnreportedBytes * (running_ + 1)) return;
  const std::vector<Entries::node_type> over = std::exchange(over_, {});
  unreported_bytes_ = 0;
  lock.unlock();
  for (const Entries::node_type& node : over) node.mapped().ended(!node.mapped().cancelled);
}

}  // namespace kvtarn
