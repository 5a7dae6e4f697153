// What the socket carrier keeps for one connection.
#pragma once

#include <optional>

#include "peer/sockets/frame_reader.h"
#include "peer/sockets/loss_watch.h"
#include "peer/sockets/pacer.h"
#include "peer/sockets/parcel_writer.h"
#include "wire/rights.h"

namespace kvtarn {

struct Channel : std::enable_shared_from_this<Channel> {
  ~Channel() { CloseSocket(); }

  // A forked child may have the socket too, so closing it would not be enough.
  void CloseSocket() {
    const std::lock_guard lock(arming_mutex);
    if (stream) std::exchange(stream, nullptr)->Abort();
  }

  bool narrow() const { return token != 0; }

  // While a visitor leaves many parcels untaken, or is over its budget, none of its requests is read.
  bool pushes_back() const {
    constexpr size_t kMostParcels = 1024;
    return held_back || (rights && writer.parcels() > kMostParcels);
  }

  // These do not change until CloseSocket.
  ConnectionId id{};
  std::shared_ptr<net::Stream> stream;
  std::optional<Rights> rights;  // A visitor's.
  uint64_t token = 0;            // As in Party.
  std::string_view visited;      // The address of the node that it visits.

  // For the thread that has the connection.
  FrameReader reader;
  ParcelWriter writer;
  bool unread = false;  // There may be input.

  // Under the carrier's lock.
  bool open = false;        // The handshake is over.
  bool taken = false;       // A thread has it.
  bool changed = false;     // It is listed for the end of the turn.
  uint32_t armed = 0;       // The epoll events that will bring a loop to it.
  size_t header_bytes = 0;  // As UnfinishedHeaders has counted them.
  wire::TransferStatus why_ended = wire::BROKEN;
  Pacer pacer;
  LossWatch loss_watch;

  // It is closed as soon as no thread has it.
  std::atomic<bool> ended = false;
  std::atomic<bool> held_back = false;  // By RequestBudgets. It changes only under the carrier's lock.

  // Epoll is told outside the carrier's lock, so two threads may race to do it. Each tells it the latest
  // wish, under this mutex. An event too many does no harm.
  std::mutex arming_mutex;
  std::atomic<uint32_t> wished = 0;
};

}  // namespace kvtarn
