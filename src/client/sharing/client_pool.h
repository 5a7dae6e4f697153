// Makes the keeper's fetches on the client's thread, and brings their callbacks back to the keeper's.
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

  CallId Fetch(Read read) override;
  void Cancel(CallId call) override;

 private:
  ClientThread& client_;
  const std::function<void(std::function<void()>)> post_;
};

}  // namespace kvtarn::client::sharing
