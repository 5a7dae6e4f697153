// Makes the sharing logic's calls on the client's thread, and brings their callbacks back to the logic's.
#pragma once

#include "client/sharing/pool.h"

namespace kvtarn::client {
class ClientThread;
}

namespace kvtarn::client::sharing {

class ClientPool final : public Pool {
 public:
  // `post` runs an event on the logic's thread, in order. Any thread may call it.
  ClientPool(ClientThread& client, std::function<void(std::function<void()>)> post)
      : client_(client), post_(std::move(post)) {}

  CallId Lookup(Instant deadline, std::vector<HashedKey> keys, std::function<void(Prefix)> done) override;
  CallId Restore(Instant deadline, Read read) override;
  void Cancel(CallId call) override;

  bool idle() const { return open_calls_ == 0; }

 private:
  std::function<void(ReadResult)> OpenCall(std::function<void(ReadResult)> done);

  ClientThread& client_;
  const std::function<void(std::function<void()>)> post_;
  size_t open_calls_ = 0;
};

}  // namespace kvtarn::client::sharing
