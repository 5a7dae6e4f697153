#include "base/standard_error.h"

#include <poll.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <mutex>
#include <string>
#include <utility>

#include "base/openssl_use.h"
#include "base/per_process.h"
#include "base/signals_blocked.h"
#include "base/time.h"

namespace kvtarn {
namespace {

constexpr size_t kMaxQueuedBytes = 1 << 20;
constexpr Duration kLongestFlush = 1s;

bool CanWrite(int timeout_ms) {
  pollfd error{.fd = STDERR_FILENO, .events = POLLOUT};
  return poll(&error, 1, timeout_ms) == 1;
}

// One line to a write, so that the lines of processes that share a pipe do not mix. Returns what is left.
std::string_view WriteFirstLine(std::string_view lines) {
  const size_t length = std::min(lines.find('\n'), lines.size() - 1) + 1;
  const ssize_t written = write(STDERR_FILENO, lines.data(), length);
  if (written > 0) return lines.substr(written);
  const bool try_again = written < 0 && (errno == EINTR || (errno == EAGAIN && CanWrite(-1)));
  return try_again ? lines : lines.substr(length);
}

// The writer's thread lives only while there are lines, so a closed client leaves no thread behind.
class Queue {
 public:
  bool Add(std::string_view lines) {
    std::unique_lock lock(mutex_);
    const bool fits = queued_.size() < kMaxQueuedBytes;
    if (fits) queued_.append(lines);
    if (std::exchange(has_writer_, true)) return fits;
    lock.unlock();
    if (StartWriter()) return fits;

    // The lack of threads may be the very thing that the line reports.
    lock.lock();
    has_writer_ = false;
    std::string_view left = queued_;
    while (!left.empty() && CanWrite(0)) left = WriteFirstLine(left);
    queued_.erase(0, queued_.size() - left.size());
    idle_.notify_all();
    return fits;
  }

  void Flush() {
    std::unique_lock lock(mutex_);
    idle_.wait_for(lock, kLongestFlush, [this] { return !has_writer_; });
  }

 private:
  bool StartWriter() {
    if (OpenSslHasEnded()) return false;
    const OpenSslUse no_fork;  // As in net::StartDetached.
    const SignalsBlocked blocked;
    const auto run = [](void* queue) -> void* {
      static_cast<Queue*>(queue)->Drain();
      return nullptr;
    };
    pthread_t writer{};
    if (pthread_create(&writer, nullptr, run, this) != 0) return false;
    pthread_detach(writer);
    return true;
  }

  // Allocates nothing, so it works in a process that is out of memory.
  void Drain() {
    std::unique_lock lock(mutex_);
    while (!queued_.empty()) {
      writing_.swap(queued_);
      queued_.clear();
      lock.unlock();
      for (std::string_view left = writing_; !left.empty();) left = WriteFirstLine(left);
      lock.lock();
    }
    has_writer_ = false;
    idle_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable idle_;
  std::string queued_;
  bool has_writer_ = false;
  std::string writing_;  // The writer's alone.
};

}  // namespace

bool WriteToStandardError(std::string_view lines) { return PerProcess<Queue>::Get().Add(lines); }

bool RecordOnStandardError(std::string_view lines) {
  struct stat file {};
  if (fstat(STDERR_FILENO, &file) != 0 || !S_ISREG(file.st_mode)) return WriteToStandardError(lines);
  while (!lines.empty()) lines = WriteFirstLine(lines);
  return true;
}

[[gnu::destructor]] void FlushStandardError() {
  if (Queue* queue = PerProcess<Queue>::IfMade()) queue->Flush();
}

}  // namespace kvtarn
