// Threads for a store whose calls block.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace kvtarn::bench {

class Lanes {
 public:
  enum Priority { kUrgent, kPatient };
  // Is told which lane runs it, and returns whether it worked.
  using Job = std::function<bool(int lane)>;

  explicit Lanes(int count);

  // Runs the jobs side by side, after those of their priority that came before. Then `done` hears whether all
  // of them worked.
  void Run(Priority priority, std::vector<Job> jobs, std::function<void(bool)> done);

 private:
  struct Batch {
    std::vector<Job> jobs;
    std::function<void(bool)> done;
    size_t begun = 0;
    size_t ended = 0;
    bool worked = true;
  };

  void Work(const std::stop_token& stop, int lane);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::shared_ptr<Batch>> queues_[2];  // By priority.
  std::vector<std::jthread> threads_;
};

}  // namespace kvtarn::bench
