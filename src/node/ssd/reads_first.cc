#include "node/ssd/reads_first.h"

#include <condition_variable>
#include <deque>
#include <mutex>

#include "node/ssd/trial.h"

namespace kvtarn::node {
namespace {

class ReadsFirst final : public IoQueue {
 public:
  explicit ReadsFirst(std::unique_ptr<IoQueue> queue) : queue_(std::move(queue)) {}

  ~ReadsFirst() override {
    std::unique_lock lock(mutex_);
    none_held_.wait(lock, [this] { return held_.empty(); });
  }

  void Submit(IoRequest request) override {
    std::lock_guard lock(mutex_);
    request.io_class == IoClass::kBackground ? held_.push_back(std::move(request)) : PassOn(std::move(request));
    Release();
  }

 private:
  void Release() {
    while (!held_.empty() && (urgent_bytes_ == 0 || background_bytes_ < urgent_bytes_ / 4)) {
      PassOn(std::move(held_.front()));
      held_.pop_front();
    }
    if (held_.empty()) none_held_.notify_one();
  }

  void PassOn(IoRequest request) {
    uint64_t& at_disk = request.io_class == IoClass::kBackground ? background_bytes_ : urgent_bytes_;
    at_disk += request.bytes.size();
    request.done = [this, &at_disk, bytes = request.bytes.size(), done = std::move(request.done)](int error) {
      done(error);
      std::lock_guard lock(mutex_);
      at_disk -= bytes;
      Release();
    };
    queue_->Submit(std::move(request));
  }

  std::mutex mutex_;
  std::condition_variable none_held_;
  std::deque<IoRequest> held_;
  uint64_t urgent_bytes_ = 0;
  uint64_t background_bytes_ = 0;
  std::unique_ptr<IoQueue> queue_;  // Last, since its destructor still finishes requests.
};

}  // namespace

std::unique_ptr<IoQueue> PutReadsFirst(std::unique_ptr<IoQueue> queue) {
  if (Trial("first", 1) == 0) return queue;
  return std::make_unique<ReadsFirst>(std::move(queue));
}

}  // namespace kvtarn::node
