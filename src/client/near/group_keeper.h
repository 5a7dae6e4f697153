// The keeper of the ranks that give one `share_with`, where no node keeps near copies for them. It runs on a
// thread of its own, in the first of them to take the group's socket.
#pragma once

#include <memory>
#include <thread>

#include "near/link.h"

namespace kvtarn::client {

class GroupKeeper {
 public:
  // Null if another process has the socket. `secret` is called on the keeper's thread.
  static absl::StatusOr<std::unique_ptr<GroupKeeper>> StartIfFirst(const std::string& socket_name,
                                                                   std::function<std::string()> secret,
                                                                   uint64_t size_bytes, const Timing& timing);
  ~GroupKeeper();

  // Why it has given up its socket. OK while it has not.
  absl::Status status() const;

 private:
  class Impl;
  explicit GroupKeeper(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn::client
