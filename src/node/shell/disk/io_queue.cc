#include "node/shell/disk/io_queue.h"

#include <liburing.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "net/socket.h"

namespace kvtarn::node {
namespace {

// Applies the result of one attempt: a count of bytes, or minus an errno. Returns whether it is over.
bool Advance(IoRequest& request, int64_t result) {
  if (result == -EINTR || result == -EAGAIN) return false;
  if (result <= 0) {
    request.done(result == 0 ? EIO : static_cast<int>(-result));
    return true;
  }
  request.offset += static_cast<uint64_t>(result);
  request.bytes = request.bytes.subspan(static_cast<size_t>(result));
  if (!request.bytes.empty()) return false;
  request.done(0);
  return true;
}

// One thread owns the ring, because submitting can block too. Others reach it through a doorbell.
class RingQueue final : public IoQueue {
 public:
  explicit RingQueue(AfterBurst after_burst) : after_burst_(std::move(after_burst)) {}
  ~RingQueue() override {
    if (thread_.joinable()) {
      std::unique_lock lock(mutex_);
      stopping_ = true;
      lock.unlock();
      eventfd_write(doorbell_.get(), 1);
      thread_.join();
    }
    if (has_ring_) io_uring_queue_exit(&ring_);
  }

  bool Start() {
    has_ring_ = doorbell_.get() >= 0 && io_uring_queue_init(2 * kDepth, &ring_, 0) == 0;
    // This feature came with Linux 5.7, by when the plain read and write operations had too.
    if (!has_ring_ || (ring_.features & IORING_FEAT_FAST_POLL) == 0) return false;
    thread_ = std::thread([this] { Run(); });
    return true;
  }

  void Submit(IoRequest request) override {
    std::unique_lock lock(mutex_);
    waiting_.push_back(std::move(request));
    const bool asleep = std::exchange(asleep_, false);
    lock.unlock();
    if (asleep) eventfd_write(doorbell_.get(), 1);
  }

 private:
  static constexpr unsigned kDepth = 64;

  void Run() {
    ListenForDoorbell();
    while (PrepareWaiting()) {
      // With a deep queue the drive has work enough, so one wake-up can serve several requests.
      io_uring_submit_and_wait(&ring_, std::max(1U, in_flight_ / 4));
      {
        const std::lock_guard lock(mutex_);
        asleep_ = false;
      }
      for (io_uring_cqe* event; io_uring_peek_cqe(&ring_, &event) == 0;) {
        std::unique_ptr<IoRequest> request(static_cast<IoRequest*>(io_uring_cqe_get_data(event)));
        const int result = event->res;
        io_uring_cqe_seen(&ring_, event);
        if (!request) {
          ListenForDoorbell();
          continue;
        }
        --in_flight_;
        if (!Advance(*request, result)) Prepare(std::move(request));
      }
      after_burst_();
    }
  }

  void ListenForDoorbell() {
    eventfd_t rings;
    eventfd_read(doorbell_.get(), &rings);
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_poll_add(entry, doorbell_.get(), POLLIN);
    io_uring_sqe_set_data(entry, nullptr);
  }

  // Returns whether to go on.
  bool PrepareWaiting() {
    std::lock_guard lock(mutex_);
    for (; !waiting_.empty() && in_flight_ < kDepth; waiting_.pop_front()) {
      Prepare(std::make_unique<IoRequest>(std::move(waiting_.front())));
    }
    asleep_ = true;
    return !stopping_ || in_flight_ > 0;
  }

  void Prepare(std::unique_ptr<IoRequest> request) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_rw(request->direction == IoDirection::kRead ? IORING_OP_READ : IORING_OP_WRITE, entry,
                     request->fd, request->bytes.data(), static_cast<unsigned>(request->bytes.size()),
                     request->offset);
    io_uring_sqe_set_data(entry, request.release());
    ++in_flight_;
  }

  const AfterBurst after_burst_;
  net::Fd doorbell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  io_uring ring_{};
  bool has_ring_ = false;
  unsigned in_flight_ = 0;
  std::mutex mutex_;  // Guards the next three.
  std::deque<IoRequest> waiting_;
  bool asleep_ = false;  // The thread will not look at `waiting_` again unless it is woken.
  bool stopping_ = false;
  std::thread thread_;
};

class ThreadQueue final : public IoQueue {
 public:
  explicit ThreadQueue(AfterBurst after_burst) : after_burst_(std::move(after_burst)) {
    for (int i = 0; i < kThreads; ++i) threads_.emplace_back([this](std::stop_token stop) { Run(stop); });
  }

  void Submit(IoRequest request) override {
    std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(request));
    submitted_.notify_one();
  }

 private:
  static constexpr int kThreads = 8;

  void Run(const std::stop_token& stop) {
    while (true) {
      std::unique_lock lock(mutex_);
      if (!submitted_.wait(lock, stop, [this] { return !waiting_.empty(); })) return;
      IoRequest request = std::move(waiting_.front());
      waiting_.pop_front();
      lock.unlock();
      Perform(std::exchange(request, {}));
      after_burst_();
    }
  }

  const AfterBurst after_burst_;
  std::mutex mutex_;
  std::condition_variable_any submitted_;
  std::deque<IoRequest> waiting_;
  std::vector<std::jthread> threads_;
};

}  // namespace

void Perform(IoRequest request) {
  for (bool over = false; !over;) {
    const auto offset = static_cast<off_t>(request.offset);
    const ssize_t count = request.direction == IoDirection::kRead
                              ? pread(request.fd, request.bytes.data(), request.bytes.size(), offset)
                              : pwrite(request.fd, request.bytes.data(), request.bytes.size(), offset);
    over = Advance(request, count < 0 ? -errno : count);
  }
}

std::unique_ptr<IoQueue> MakeRingQueue(AfterBurst after_burst) {
  auto queue = std::make_unique<RingQueue>(std::move(after_burst));
  if (!queue->Start()) return nullptr;
  return queue;
}

std::unique_ptr<IoQueue> MakeThreadQueue(AfterBurst after_burst) {
  return std::make_unique<ThreadQueue>(std::move(after_burst));
}

}  // namespace kvtarn::node
