// What an endpoint (peer/endpoint.h) asks of whatever carries its frames: sockets, or the simulator's
// network.
//
// A carrier keeps the endpoint behind one lock. Payload is touched outside that lock, through parcels and
// intakes.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <functional>
#include <memory>

#include "base/ids.h"
#include "base/pieces.h"
#include "base/time.h"
#include "wire/outbox.h"

namespace kvtarn {

enum class ConnectionId : uint64_t {};

// Which of some bytes the kernel may go on reading after they have been sent (net/lender.h). A node ends a
// loan by replacing pages, so it lends only whole ones.
enum class Lending : uint8_t { kNone, kWholePages, kAll };

// One frame and its payload, on their way out. One thread at a time may use it, without the lock.
class Parcel {
 public:
  struct Bytes {
    std::span<const std::span<const std::byte>> pieces;
    Lending lending = Lending::kNone;
    bool more = false;  // They are not the parcel's last.
  };
  // Takes some leading bytes without blocking. Returns how many, or minus an error.
  using Sink = absl::FunctionRef<ssize_t(const Bytes&)>;

  virtual ~Parcel() = default;

  virtual uint64_t left() const = 0;
  // Gives the next bytes to `sink` once, and returns its result. Parity and sums are made here, a little at a
  // time. A flow that has been stopped gives zeros, so its memory is free although its frame has yet to end.
  virtual ssize_t SendSome(Sink sink) = 0;
};

// One frame's payload, on its way in. One thread at a time may use it, without the lock.
class Intake {
 public:
  virtual ~Intake() = default;

  virtual uint64_t left() const = 0;
  // Sums the next bytes and copies them to their places. Those of a flow that has been stopped are dropped.
  virtual void Take(std::span<const std::byte> bytes) = 0;
};

// These are called under the lock. None may block, or call the endpoint. All ignore a connection that has
// closed.
class Carrier {
 public:
  virtual ~Carrier() = default;

  // Endpoint::Connected or Endpoint::Closed follows. Nothing is sent before the first.
  virtual void Dial(ConnectionId connection, const Address& node) = 0;
  // Parcels go in order, and each comes back through Endpoint::Sent unless the connection closes first.
  virtual void Send(ConnectionId connection, std::unique_ptr<Parcel> parcel) = 0;
  // Endpoint::Closed follows promptly, whatever the peer does.
  virtual void HangUp(ConnectionId connection) = 0;
  // Of all that Send has been given, the bytes that have yet to leave this machine.
  virtual uint64_t QueuedBytes(ConnectionId connection) = 0;
  // A carrier may let a frame's payload gather before it takes any. Has it take what has come so far.
  virtual void TakeGathered(ConnectionId /*connection*/) {}
  // Runs this later, as an event of the actor that starts transfers.
  virtual void Report(std::function<void(Instant now)> event) = 0;
};

}  // namespace kvtarn
