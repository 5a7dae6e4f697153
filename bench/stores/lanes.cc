#include "bench/stores/lanes.h"

namespace kvtarn::bench {

Lanes::Lanes(int count) {
  for (int lane = 0; lane < count; ++lane) {
    threads_.emplace_back([this, lane](const std::stop_token& stop) { Work(stop, lane); });
  }
}

void Lanes::Run(Priority priority, std::vector<Job> jobs, std::function<void(bool)> done) {
  if (jobs.empty()) return done(true);
  const size_t wanted = std::min(jobs.size(), threads_.size());
  {
    const std::lock_guard lock(mutex_);
    queues_[priority].push_back(std::make_shared<Batch>(Batch{std::move(jobs), std::move(done)}));
  }
  for (size_t i = 0; i < wanted; ++i) changed_.notify_one();
}

void Lanes::Work(const std::stop_token& stop, int lane) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !queues_[kUrgent].empty() || !queues_[kPatient].empty(); })) {
    auto& queue = queues_[queues_[kUrgent].empty() ? kPatient : kUrgent];
    const std::shared_ptr<Batch> batch = queue.front();
    const Job& job = batch->jobs[batch->begun++];
    if (batch->begun == batch->jobs.size()) queue.pop_front();
    lock.unlock();
    const bool worked = job(lane);
    lock.lock();
    batch->worked &= worked;
    if (++batch->ended < batch->jobs.size()) continue;
    lock.unlock();
    batch->done(batch->worked);
    lock.lock();
  }
}

}  // namespace kvtarn::bench
