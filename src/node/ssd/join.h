// The end of an operation that has several parts in flight.
#pragma once

#include <absl/status/status.h>

#include <atomic>
#include <functional>

namespace kvtarn::node {

// Every part holds a reference, and the last to let go reports the first error, on whatever thread that is.
class Join {
 public:
  explicit Join(std::function<void(absl::Status)> done) : done_(std::move(done)) {}
  ~Join() { done_(std::move(status_)); }

  void Note(absl::Status status) {
    if (!status.ok() && !failed_.exchange(true)) status_ = std::move(status);
  }
  bool failed() const { return failed_; }

 private:
  std::function<void(absl::Status)> done_;
  std::atomic<bool> failed_ = false;
  absl::Status status_;
};

}  // namespace kvtarn::node
