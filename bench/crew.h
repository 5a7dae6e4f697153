// Client processes for a benchmark: forked, started at one instant, and each heard from at the end.
#pragma once

#include <absl/status/statusor.h>
#include <sys/mman.h>
#include <sys/types.h>

#include <functional>
#include <new>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/socket.h"

namespace kvtarn::bench {

// A process's view of its crew.
class Member {
 public:
  Member(int index, int channel) : index_(index), channel_(channel) {}

  int index() const { return index_; }
  // Says that this process is ready, and returns the start that the parent then gives, which may lie ahead.
  // Processes on one machine share the monotonic clock. Call it exactly once.
  Instant AwaitStart() const;

 private:
  int index_;
  int channel_;
};

// Make a crew while this process has no other thread, hence no Client. Its processes die with the parent.
class Crew {
 public:
  // Runs in each process, on a copy of the parent's memory. An exception ends the process with its message.
  using Body = std::function<std::string(const Member&)>;

  Crew(int size, const Body& body);
  ~Crew();  // Kills those that are still there.
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;

  // Fails if a process ends first.
  absl::Status AwaitReady(Duration timeout);
  void Start(Instant start);
  // Returns whether all have ended, waiting at most until `deadline`.
  bool AwaitEnd(Instant deadline);

  int size() const { return static_cast<int>(processes_.size()); }
  pid_t pid(int index) const { return processes_[index].pid; }
  // What the body returned; nothing if the process has not ended, or was killed.
  std::optional<std::string> Result(int index) const;

 private:
  struct Process {
    pid_t pid;
    net::Fd channel;
    std::string heard;
    bool ended = false;
  };

  // Takes in what has been sent, waiting for some until `deadline`.
  void Listen(Instant deadline);

  std::vector<Process> processes_;
};

// A value that a parent shares with the crews that it makes later. T holds atomics and no pointers.
template <typename T>
class Shared {
 public:
  Shared() {
    void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    value_ = new (memory) T();
  }
  ~Shared() { munmap(value_, sizeof(T)); }
  Shared(const Shared&) = delete;
  Shared& operator=(const Shared&) = delete;

  T& operator*() const { return *value_; }
  T* operator->() const { return value_; }

 private:
  T* value_;
};

// A start that several machines share, given in seconds since 1970; or, for zero, a moment from now. Fails if
// it has passed. The machines' wall clocks must agree about as well as the start needs to.
absl::StatusOr<Instant> SharedStart(double unix_seconds);

}  // namespace kvtarn::bench
