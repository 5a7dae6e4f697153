// The process's own client, as the keeper's and the rank's logic use it.
#pragma once

#include "base/key.h"
#include "base/time.h"
#include "kvtarn/client.h"

namespace kvtarn::client::sharing {

// A restore of a prefix.
struct Read {
  std::vector<HashedKey> keys;
  std::vector<Buffer> buffers;
  std::vector<ObjectId> objects;  // If given, no other object of each key is read.
  Duration wait = {};
  std::function<void(size_t count)> on_ready;
  std::function<void(ReadResult)> done;
};

// What a lookup has found.
struct Prefix {
  std::vector<ObjectId> objects;  // Of the leading keys that are cached.
  StopReason stopped_by = StopReason::kNone;
  bool next_is_being_written = false;
};

// Callbacks come later, on the logic's thread. Each call ends by its deadline, or soon after Cancel.
class Pool {
 public:
  virtual ~Pool() = default;

  virtual CallId Lookup(Instant deadline, std::vector<HashedKey> keys, std::function<void(Prefix)> done) = 0;
  virtual CallId Restore(Instant deadline, Read read) = 0;
  virtual void Cancel(CallId call) = 0;
};

}  // namespace kvtarn::client::sharing
