// A call in flight, and the two ways to learn that it has ended: waiting for it, or polling a descriptor.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "arguments.h"
#include "kvtarn/client.h"

namespace kvtarn::python {

// The tags of calls that have ended, with a descriptor that is readable while there are any. Thread-safe.
// A forked child shares that descriptor, and could take its parent's wake-up, so there every use throws.
class Inbox {
 public:
  Inbox();
  ~Inbox();
  Inbox(const Inbox&) = delete;
  Inbox& operator=(const Inbox&) = delete;

  void ThrowIfInherited() const;
  int descriptor() const;
  // Takes over the entry, so it needs no memory.
  void Post(std::list<uint64_t>& tag);
  // Two steps, so that the descriptor stays readable if Python is interrupted before it has acted on them.
  std::vector<uint64_t> Peek();
  void DropFirst(size_t count);

 private:
  const int descriptor_;
  const pid_t owner_;
  std::mutex mutex_;
  std::list<uint64_t> tags_;
};

// What the client's thread leaves for Python. That thread writes it, and Python reads it after `ended`.
struct Outcome {
  void End();
  void SetReady(size_t count);

  // A restore's leading buffers that are verified. Unlike the rest, Python reads this at any time.
  std::mutex ready_mutex;
  std::condition_variable ready_changed;  // Also told of the end.
  std::atomic<size_t> ready = 0;

  ReadResult read;
  std::vector<PutResult> puts;
  std::unique_ptr<std::byte[]> object;
  size_t object_bytes = 0;
  bool confirmed = false;

  // Not absl::Notification: Debian's is built without ThreadSanitizer, which then cannot see the handover.
  std::promise<void> end;
  const std::shared_future<void> ended = end.get_future();
  std::shared_ptr<Inbox> inbox;  // May be null.
  std::list<uint64_t> tag;       // One entry, for that.
};

// Python's handle on one call. It holds the call's buffers until the client has let go of them, however
// Python drops the handle. Guarded by the GIL.
class Call {
 public:
  Call(std::shared_ptr<Inbox> inbox, uint64_t tag);
  ~Call();
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  Borrowed& memory() { return memory_; }
  const std::shared_ptr<Outcome>& outcome() const { return outcome_; }
  void Started(const std::shared_ptr<Client>& client, CallId id);

  // Whether the call has ended. If so, its buffers are the caller's again.
  bool ReleaseIfDone();

  // Returns once the call has ended. If a signal handler raises, cancels the call and passes that on.
  // Throws Rejected if the pool turned the client away.
  const Outcome& Wait();

  // Returns how many leading buffers of a restore are verified: once there are `count`, the call has ended,
  // or `longest` has passed. It is short enough for the caller to look for signals between waits.
  size_t WaitReady(size_t count, std::chrono::nanoseconds longest);

  // Ends the call now. On return its buffers are the caller's again.
  void Cancel();

 private:
  bool done() const { return outcome_->ended.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }
  bool inherited() const;

  Borrowed memory_;
  const std::shared_ptr<Outcome> outcome_;
  const pid_t owner_;
  std::weak_ptr<Client> client_;
  std::optional<CallId> id_;
};

}  // namespace kvtarn::python
