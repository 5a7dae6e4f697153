#pragma once

#include <sys/types.h>

#include <memory>

#include "kvtarn/client.h"

namespace kvtarn::python {

// Owns a C++ client on behalf of Python, through fork and interpreter exit. Guarded by the GIL.
//
// A forked child has none of the client's threads, and its sockets are the parent's. So the child never
// uses or destroys the client that it inherits, and makes its own on first use.
class Connection {
 public:
  explicit Connection(ClientOptions options);
  ~Connection();
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // Throws std::invalid_argument once closed. Let go of it before the GIL, or Close could not stop it.
  std::shared_ptr<Client> client();

  // Cancels the calls in flight and waits for them.
  void Close();

  // Stops every client's threads, before the static objects that they use are destroyed.
  static void CloseAll();

 private:
  void AbandonIfInherited();

  const ClientOptions options_;
  std::shared_ptr<Client> client_;
  const Client* inherited_ = nullptr;
  pid_t owner_;
  bool closed_ = false;
};

}  // namespace kvtarn::python
