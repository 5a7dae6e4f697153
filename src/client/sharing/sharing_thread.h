// The shell of the shared buffers: a thread that carries notes between a client's Rank and the keeper. It
// runs the Keeper too, if this process was the first to take the group's socket.
#pragma once

#include "kvtarn/client.h"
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

  // Ends the thread. Its memory and connections stay, since the client's calls and fetches may be using them.
  void Stop();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn::client::sharing
