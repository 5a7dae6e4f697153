// Takes the connections that come to a listening socket, and lets through those that pass the handshake.
//
// Until then the peer is a stranger, and may be hostile. So all that it can make a server do, TLS included,
// happens on this class's own two threads, and never holds up a connection that has been admitted. The
// connections from one IP address take turns on one thread at a time, which leaves the other for the rest of
// the world: one machine's flood does not keep others from connecting either.
#pragma once

#include <functional>
#include <memory>

#include "net/handshake.h"

namespace kvtarn::net {

class Buffered;

struct Caller {
  std::shared_ptr<Stream> stream;
  wire::Hello hello;
  Rights rights;
  std::shared_ptr<Buffered> buffered;  // Its token's account (seats.h), if that is narrow.
};

class Admission {
 public:
  // Runs on the destination's loop, to which the stream then belongs.
  using Admitted = std::function<void(Caller caller)>;

  // `destination` must outlive this object.
  Admission(Fd listener, Identity identity, asio::io_context& destination, Admitted admitted);
  ~Admission();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// For a caller on a local socket, whose descriptor counts with those of the process's other callers. As
// Seats::Take, and even the pool's token gives way.
std::shared_ptr<void> SeatLocalCaller(const std::string& token, std::function<void()> hang_up);
// How many of those may be proving their tokens at once, with two descriptors each.
size_t MostLocalStrangers();

}  // namespace kvtarn::net
