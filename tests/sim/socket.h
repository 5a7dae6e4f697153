// One end of a connection for payload. Its endpoint's parcels cross as a stream of real bytes, cut anywhere,
// and anything may happen between two segments. Memory that is lent is read only when the far process takes
// it, which is as late as the kernel may. So space that is reused too early gives wrong bytes here too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "peer/carrier.h"
#include "sim/stage.h"

namespace kvtarn::sim {

class NodeHost;
class SimMover;

class Socket : public std::enable_shared_from_this<Socket> {
 public:
  // `node` is the one that is dialled, whichever end this is.
  Socket(Stage& stage, SimMover& mover, ConnectionId id, NodeHost& node);

  void Dial();
  void Queue(std::unique_ptr<Parcel> parcel) { parcels_.push_back(std::move(parcel)); }
  // Sends the next segment, unless one is on its way.
  void Pump(Instant now);
  uint64_t queued_bytes() const;
  // Its process will soon find it broken.
  void Break();
  // Lets go of all that is its endpoint's, and tells the far end if its machine still has power.
  void Close();
  // This memory is about to be unmapped. The kernel keeps those of its pages that it has been lent.
  void KeepLentPages(std::span<const std::byte> memory);

  const NodeHost& node() const { return node_; }

 private:
  struct Segment {
    std::string bytes;                                                 // As they were when they were sent.
    std::vector<std::pair<size_t, std::span<const std::byte>>> loans;  // By where in those they begin.
    std::vector<std::vector<std::byte>> kept_pages;
    bool has_payload = false;
  };

  // A read that has been asked for on this connection, and how many of its bytes have arrived.
  struct Reading {
    wire::Read request;
    uint64_t arrived_bytes = 0;
  };
  using Readings = absl::flat_hash_map<uint64_t, Reading>;

  bool open() const { return mover_ != nullptr; }
  void Knock();
  void Accept(Instant now);
  void Closed(Instant now);
  void Transmit(const std::shared_ptr<Socket>& far, int losses = 0);
  void Retransmit(const std::shared_ptr<Socket>& far, int losses);
  void Arrive(Instant now, Socket& far);

  // At the far end. `sent` is what the bytes were when they were sent.
  void Take(Instant now, std::string_view bytes, std::string_view sent);
  size_t TakeHeader(Instant now, std::string_view bytes);
  size_t TakePayload(Instant now, std::string_view bytes, std::string_view sent);

  Stage& stage_;
  SimMover* mover_;  // Null once it has closed.
  Process& owner_;
  const Process::Life life_;
  const ConnectionId id_;
  NodeHost& node_;
  std::shared_ptr<Socket> far_;                                        // Until this end has closed.
  std::shared_ptr<Readings> readings_ = std::make_shared<Readings>();  // By flow. Both ends have the same.

  bool may_lend_ = true;
  bool timed_out_ = false;  // Then the far end is not told.
  std::deque<std::unique_ptr<Parcel>> parcels_;
  uint64_t header_left_ =
      0;  // Of the first of those, and likewise its payload. Both are zero before it is begun.
  uint64_t payload_left_ = 0;
  std::optional<Segment> segment_;

  std::string header_;
  std::unique_ptr<Intake> intake_;
  std::deque<std::pair<uint64_t, uint64_t>> arriving_;  // Its flows, and the bytes that are left of each.
  bool deaf_ = false;                                   // Its endpoint has hung up.
};

}  // namespace kvtarn::sim
