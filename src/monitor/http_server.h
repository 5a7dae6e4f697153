// A read-only HTTP server that its callers cannot tie up.
//
// One thread serves every connection and never blocks, so a slow caller costs a little memory for a few
// seconds. When there are too many, the oldest is dropped for the newest. Callers of one path share its
// replies, so no number of them adds to the work, and a slow path holds up no other.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "monitor/http_text.h"
#include "net/identity.h"
#include "net/socket.h"

namespace kvtarn::monitor {

struct Route {
  std::string path;
  // Runs on a thread of its own, one call at a time, and may block for a bounded time. Whoever gets the reply
  // asked before the call began.
  std::function<Reply()> make_reply;
  Duration rest = 20ms;  // Between calls.
  bool open = false;     // Takes no token.
  Reply refusal = {401, "This takes 'Authorization: Bearer', with a monitoring token or the pool's.\n"};
};

class HttpServer {
 public:
  // Serves until it is destroyed. Unless `identity` has no token, a route that is not open demands one.
  HttpServer(net::Fd listener, net::Identity identity, std::vector<Route> routes);
  ~HttpServer();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn::monitor
