// All that one connection is sending: the next frame, the parcels with the carrier, the payload that has yet
// to leave this machine, and the loans that await a receipt.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "peer/flows/hub.h"
#include "peer/flows/parcel.h"

namespace kvtarn::flows {

class Outbound {
 public:
  // Bytes of one flow, which end at its byte `until`.
  struct Range {
    FlowId flow;
    uint64_t number = 0;
    uint64_t until = 0;
    uint64_t bytes = 0;
  };

  Outbound(Hub& hub, ConnectionId connection) : hub_(hub), connection_(connection) {}

  // The next frame, with room for one more entry. `bytes` is the size of one that is not just a few numbers.
  wire::NodeMessage& Frame(size_t bytes = 0);
  // `hold` lives until the parcel is back. If the cargo is lent, it also lives until EndLoans.
  wire::Data& AddData(const Range& range, Cargo cargo, std::shared_ptr<Store::Hold> hold);
  // The flow of the latest AddData has ended. It stays in the sender until those bytes have left.
  void RemoveOnDeparture() { departures_.back().last = true; }
  // The flow is woken when the next frame's parcel is back.
  void WakeWhenSent(FlowId flow) { next_.wakes.push_back(flow); }
  // A receipt waits for the next frame, since a frame of its own would cost the node a wake-up.
  void AddReceipt(uint64_t number, uint64_t until);
  void HastenReceipts();
  void AddClose(uint64_t number);
  void EndLoans(uint64_t number, uint64_t until);

  // Gives the frame to the carrier, if there is one.
  void Send();
  // The oldest parcel is back. Returns whether it had payload.
  bool Sent();
  // Tells the sender what has left this machine. That costs system calls. Returns whether more has left since
  // the last call.
  bool NoteDepartures(Instant now);
  void Close(Instant now);

  bool idle() const { return !frame_ && receipts_.empty() && parcels_.empty() && loans_.empty(); }
  // These two are as of the latest NoteDepartures.
  bool departing() const { return !departures_.empty(); }
  uint64_t departed_bytes() const { return departed_bytes_; }
  // Whether a loan lies within so many of the connection's first bytes.
  bool HasLoanWithin(uint64_t bytes) const;
  bool HasRecalledHold(Instant now) const;
  // It keeps far more than it would for any peer that reads what it is sent.
  bool overdrawn() const;

 private:
  struct Shipped {
    size_t header_bytes = 0;
    uint64_t payload_bytes = 0;
    std::vector<std::shared_ptr<Store::Hold>> holds;
    std::vector<FlowId> wakes;
  };
  struct Loan {
    std::shared_ptr<Store::Hold> hold;
    uint64_t ends_at = 0;  // In the connection's stream, but for its frame's header.
  };
  struct Departure {
    Range range;
    uint64_t ends_at = 0;  // In the connection's stream; until its frame is sent, in that frame's payload.
    bool last = false;
  };

  Hub& hub_;
  const ConnectionId connection_;

  std::vector<std::pair<uint64_t, uint64_t>> receipts_;  // Each is a flow's number and `until`.
  std::unique_ptr<wire::NodeMessage> frame_;
  size_t frame_bytes_ = 0;  // No less than its size.
  std::vector<Cargo> cargo_;
  Shipped next_;

  std::list<Shipped> parcels_;
  size_t header_bytes_ = 0;  // Of those.
  uint64_t sent_bytes_ = 0;
  std::vector<Departure> departures_;  // Its last are those of `cargo_`.
  uint64_t departed_bytes_ = 0;
  absl::btree_multimap<std::pair<uint64_t, uint64_t>, Loan> loans_;  // By number and `until`.
};

}  // namespace kvtarn::flows
