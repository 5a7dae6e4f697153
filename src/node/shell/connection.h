// One connection to a node's data server: requests in, answers out, in order (wire/payload.proto).
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <string>

#include "net/identity.h"
#include "net/signal.h"
#include "net/stream.h"
#include "node/shell/shared_node.h"
#include "peer/payload.h"
#include "wire/rights.h"

namespace kvtarn::node {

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
  // Whether a restore that began before `time` is being served, or may be about to ask for more.
  bool ServesRestoreFrom(Instant time, Instant now) const;
  bool RevokedBy(const std::vector<std::string>& tokens) const { return rights_.RevokedBy(tokens); }
  void Abort() {
    stream_->Abort();
    signal_.Raise();
  }

 private:
  // Answers that will leave in one system call, and the pins on their bytes.
  struct Batch {
    std::deque<std::string> frames;
    ConstPieces pieces;
    uint64_t payload_bytes = 0;  // A trial's sample does not count.
    std::vector<std::unique_ptr<Store::Hold>> readings;
    std::vector<Instant> reads_began;  // Of clients' reads that end in this batch.
  };

  // Readings whose bytes the kernel may still be sending from where they lie.
  struct Loans {
    ~Loans() {
      for (const auto& reading : readings) reading->Expose();
    }
    std::vector<std::unique_ptr<Store::Hold>> readings;
  };

  // Where a write's bytes go. There are none if it is refused.
  struct Room {
    SharedNode::Held<Store::Space> reservation;
    Pieces bytes;
  };

  // Each returns whether the connection can go on.
  net::Task<bool> ServeRequest(const wire::NodeMessage& request);
  net::Task<bool> ServeRead(wire::Read request);
  net::Task<bool> ServeReads(wire::Read first);
  net::Task<bool> Lend(SharedNode::Held<Store::Hold> reading, Source::Slice slice, wire::NodeMessage answer,
                       const wire::Read& request, Instant began);
  net::Task<wire::TransferStatus> AwaitTurn(const wire::Read& request, Instant began);
  net::Task<bool> AwaitTurn(Pace& pace, Instant until, uint64_t bytes, Progress progress);
  net::Task<bool> ServeWrite(const wire::Write& request);
  net::Task<bool> TakeSampleBack(const wire::Write& request);
  net::Task<bool> Reserve(const wire::Write& request, Room& room);
  net::Task<bool> ReceiveInSteps(Pieces space, PayloadSummer& summer, Progress progress, Pace& pace);
  net::Task<bool> RefuseWrite(const wire::Write& request);
  net::Task<bool> Flush();

  net::Task<bool> Answer(wire::TransferStatus status, uint64_t step_bytes = 0);
  bool Allows(const wire::NodeMessage& request) const;
  bool HoldsPayload() const { return batch_ && batch_->payload_bytes > 0; }
  bool MayLend(const wire::Read& request) const;
  void Queue(const wire::NodeMessage& answer);

  SharedNode& node_;
  Link& link_;
  const net::Identity& identity_;
  std::shared_ptr<net::Stream> stream_;
  const Rights rights_;
  const LinkQueue::Party party_{.tenant = rights_.tenant_id(), .token = rights_.token_id()};
  const Visitor visitor_{{party_.tenant, party_.token}, std::string(rights_.name())};
  net::Signal signal_;
  std::atomic<bool> idle_ = false;
  SharedNode::Held<Batch> batch_;  // Null while empty: idle connections are many.
  SharedNode::Held<Loans> loans_;  // Likewise.
  std::unique_ptr<Pace> sending_;  // Until the batch has left and any receipt has come.
  // Of its latest read for a client: when that restore began, and when the read was last at work.
  std::atomic<Instant> restore_began_ = kNever;
  std::atomic<Instant> read_at_ = kNever;
  bool same_host_ = false;
  uint64_t turn_bytes_ = 0;
};

}  // namespace kvtarn::node
