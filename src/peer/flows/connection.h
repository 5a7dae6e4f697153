// One connection as either end sees it: its open flows, the frame that is being put together, and the parcels
// that are on their way.
#pragma once

#include <absl/container/btree_map.h>

#include "peer/flows/hub.h"
#include "peer/flows/intake.h"
#include "peer/flows/outbound.h"

namespace kvtarn::flows {

class Connection {
 public:
  Connection(Hub& hub, Instant now) : hub_(hub), heard_at_(now) {}
  Connection(const Connection&) = delete;
  virtual ~Connection() = default;

  ConnectionId id() const { return id_; }
  bool idle() const { return flows_.empty() && !receiving_ && outbound_.idle(); }
  bool hung_up() const { return hung_up_; }
  size_t flow_count() const { return flows_.size(); }
  Instant heard_at() const { return heard_at_; }
  // When payload last came that was pulled no later than `time`, if the latest was.
  Instant HeardAheadOf(Instant time) const {
    return payload_awaited_since_ <= time ? payload_at_ : Instant::min();
  }

  // For whoever adds to the next frame, which this Poll sends.
  Outbound& Out();
  void Attach(uint64_t number, Flow& flow);
  virtual void Detach(Flow& flow);
  // Measures the round trip, if the fetcher wants that.
  void OfferPing(Instant now);
  // The sender is told of the next pong.
  void PingFor(Instant now, FlowId flow);
  void HangUp();
  void ReviewBy(Instant time);

  // These are as in Endpoint.
  std::unique_ptr<Intake> Receive(Instant now, const wire::NodeMessage& frame);
  void Landed(Instant now, const FrameIntake& intake);
  virtual void Closed(Instant now, wire::TransferStatus why);

  // Sends the reminders that are due, and gives up on what has stalled.
  void Review(Instant now);
  // The last step of a Poll in which it was touched.
  virtual void Flush(Instant now);
  // As in Outbound. Returns whether it stays in Hub::departing, which it leaves after `patience` without
  // progress.
  bool NoteDepartures(Instant now, Duration patience);

  virtual bool same_host() const = 0;
  // How long the peer is left without word of a flow that has been kept waiting for so long.
  virtual Duration ReminderAfter(Duration waited) const = 0;

 protected:
  // These take the entries that only one end may send: those that take effect before the pulls, and after the
  // data. They return whether the frame is sound.
  virtual bool ReceiveFirst(Instant now, const wire::NodeMessage& frame) = 0;
  virtual bool ReceiveLast(Instant now, const wire::NodeMessage& frame) = 0;
  // Whether to hang up. It is asked at each review.
  virtual bool Stalled(Instant now) = 0;
  virtual bool needs_review() const { return !idle() || outbound_.departing(); }

  Hub& hub() const { return hub_; }
  const Outbound& outbound() const { return outbound_; }
  bool receiving() const { return receiving_; }
  Flow* Find(uint64_t number) const;
  // A copy, so they may be ended one by one.
  std::vector<Flow*> Flows() const;
  void Touch();

 private:
  bool ReceivePulls(Instant now, const wire::NodeMessage& frame);
  bool ReceiveData(Instant now, const wire::NodeMessage& frame, FrameIntake& intake);
  void ReceiveSignsOfLife(Instant now, const wire::NodeMessage& frame);
  void Ping(Instant now);
  void CancelReview();

  Hub& hub_;
  const ConnectionId id_{++hub_.last_id};
  absl::btree_map<uint64_t, Flow*> flows_;
  Outbound outbound_{hub_, id_};
  bool touched_ = false;
  bool departing_ = false;
  bool hung_up_ = false;
  bool receiving_ = false;       // An intake is out.
  uint64_t forsaken_bytes_ = 0;  // Pulled for flows that have ended, and yet to be announced.
  Instant review_at_ = kNever;
  Instant departed_at_;
  Instant heard_at_;
  Instant payload_at_ = Instant::min();
  Instant payload_awaited_since_ = kNever;
  Instant pinged_at_ = kNever;  // Until the pong comes.
  bool fetcher_pinged_ = false;
  std::vector<FlowId> pinged_for_;
  uint64_t pings_ = 0;
};

}  // namespace kvtarn::flows
