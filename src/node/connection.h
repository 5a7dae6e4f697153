// One connection to a node's data server: requests in, answers out, in order (wire/payload.proto).
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <string>

#include "net/identity.h"
#include "net/signal.h"
#include "net/stream.h"
#include "node/link_meter.h"
#include "node/right_of_way.h"
#include "node/shared_node.h"
#include "peer/payload.h"
#include "wire/rights.h"

namespace kvtarn::node {

// The node's use of the network, each way: the operator's cap on it, and its measure.
struct Link {
  explicit Link(uint64_t bytes_per_s) : inbound(bytes_per_s), outbound(bytes_per_s) {}

  Throttle inbound;
  Throttle outbound;
  RightOfWay way;
  LinkMeter receiving;
  LinkMeter sending;
};

class Connection {
 public:
  Connection(SharedNode& node, Link& link, const net::Identity& identity, std::shared_ptr<net::Stream> stream,
             Rights rights)
      : node_(node),
        link_(link),
        identity_(identity),
        stream_(std::move(stream)),
        rights_(std::move(rights)) {}

  // Until the peer hangs up, breaks the protocol or is cut off.
  net::Task<void> Serve();

  // These may be called from any thread.
  bool idle() const { return idle_; }
  // Whether the peer has kept a request waiting for too long.
  bool Stalled(Instant now) const;
  bool RevokedBy(const std::vector<std::string>& tokens) const { return rights_.RevokedBy(tokens); }
  void Abort() { stream_->Abort(); }

 private:
  // Answers that will leave in one system call, and the pins on their bytes.
  struct Batch {
    std::deque<std::string> frames;
    ConstPieces pieces;
    uint64_t payload_bytes = 0;
    Pace pace;
    std::vector<std::unique_ptr<Reading>> readings;
    std::vector<Instant> reads_began;  // Of clients' reads that end in this batch.
  };

  // Readings whose bytes the kernel may still be sending from where they lie.
  struct Loans {
    ~Loans() {
      for (const auto& reading : readings) reading->Expose();
    }
    std::vector<std::unique_ptr<Reading>> readings;
  };

  // Where a write's bytes go. There are none if it is refused.
  struct Room {
    SharedNode::Held<Reservation> reservation;
    Pieces bytes;
  };

  // Each returns whether the connection can go on.
  net::Task<bool> ServeRequest(const wire::NodeMessage& request);
  net::Task<bool> ServeRead(const wire::Read& request);
  net::Task<bool> Lend(SharedNode::Held<Reading> reading, Reading::Slice slice, Pace pace, Instant began);
  net::Task<bool> ServeWrite(const wire::Write& request);
  net::Task<bool> Reserve(const wire::Write& request, Room& room);
  net::Task<bool> Receive(Pieces space, PayloadSummer& summer, Progress progress,
                          std::optional<RightOfWay::Put>& put);
  net::Task<bool> RefuseWrite(const wire::Write& request);
  net::Task<bool> Flush();

  net::Task<void> GiveWay(RightOfWay::Put& put);
  bool MayLend(uint64_t bytes) const;
  void Queue(const wire::NodeMessage& answer);

  SharedNode& node_;
  Link& link_;
  const net::Identity& identity_;
  std::shared_ptr<net::Stream> stream_;
  LinkMeter::Gauge receiving_{link_.receiving, [this] { return net::TrafficIn(stream_->socket()); }};
  LinkMeter::Gauge sending_{link_.sending, [this] { return net::TrafficOut(stream_->socket()); }};
  const Rights rights_;
  net::Signal signal_;
  std::atomic<bool> idle_ = false;
  SharedNode::Held<Batch> batch_;                   // Null while empty: idle connections are many.
  SharedNode::Held<Loans> loans_;                   // Likewise.
  std::unique_ptr<RightOfWay::Restore> restoring_;  // Until the batch has left and the loans have ended.
  uint64_t turn_bytes_ = 0;
};

}  // namespace kvtarn::node
