// The shell of the shared buffers: a thread that runs a client's Rank, and the Keeper too if this process was
// the first to take the group's socket. Its methods may be called from any thread.
#pragma once

#include "client/sharing/pool.h"
#include "net/identity.h"

namespace kvtarn::client {
class ClientThread;
}

namespace kvtarn::client::sharing {

class SharingThread {
 public:
  SharingThread(const ClientOptions& options, const net::Identity& identity, ClientThread& client);
  // Stop it first, and then the client's thread, which may still be handing it an event.
  ~SharingThread();

  // The read's callbacks come on the client's thread. After Stop, a call ends at once.
  CallId Restore(Duration timeout, Read read);
  void Cancel(CallId call);
  // Cancels the calls and fetches in flight, and waits for them.
  void Stop();

  uint64_t copied_bytes() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn::client::sharing
