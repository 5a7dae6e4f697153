// The process's own client, as the keeper's logic uses it.
#pragma once

#include "base/key.h"
#include "kvtarn/client.h"
#include "peer/mover.h"

namespace kvtarn::client::sharing {

// A fetch of these very objects. None waits for another, or fails with it.
struct Read {
  Job job;
  std::vector<HashedKey> keys = {};
  std::vector<Buffer> buffers = {};
  std::vector<ObjectId> objects = {};
  // At most once for each: kNone if it is verified, and kOverloaded only if the pool has declined it. The
  // buffer of one that has failed may be written until `done`.
  std::function<void(size_t index, StopReason outcome)> on_outcome;
  std::function<void()> done;
};

// Callbacks come later, on the logic's thread. Each fetch ends by its job's deadline, or soon after Cancel.
class Pool {
 public:
  virtual ~Pool() = default;

  virtual CallId Fetch(Read read) = 0;
  virtual void Cancel(CallId call) = 0;
};

}  // namespace kvtarn::client::sharing
