// A node's end of a connection. The visitor may be hostile, so all that it can make the node keep is bounded
// in size and in time.
#pragma once

#include "peer/flows/connection.h"

namespace kvtarn::flows {

class Visit final : public Connection {
 public:
  Visit(Hub& hub, Instant now, Store& store, Visitor visitor)
      : Connection(hub, now), store_(store), visitor_(std::move(visitor)) {}

  Store& store() const { return store_; }
  const Visitor& visitor() const { return visitor_; }
  // A restore's read has been sent its last bytes.
  void NoteRead(Instant now) { read_at_ = now; }
  // As in Endpoint.
  bool ServesRestoreFrom(Instant time, Instant now) const;

  bool same_host() const override { return visitor_.same_host; }
  Duration ReminderAfter(Duration waited) const override {
    return hub().settings.timing.ReminderAfter(waited);
  }

 private:
  struct Mark {
    Instant at;
    uint64_t departed_bytes = 0;
  };

  bool ReceiveFirst(Instant now, const wire::NodeMessage& frame) override;
  bool ReceiveLast(Instant now, const wire::NodeMessage& frame) override;
  bool MayOpen(uint64_t number) const;
  // Returns whether the new flow has been counted against its token.
  bool CountOrRefuse(Counts<uint64_t>& flows_by_token, uint64_t number);
  bool OpenRead(Instant now, const wire::Read& request);
  bool OpenWrite(Instant now, const wire::Write& request);
  void Admit(Instant now, Flow& flow, uint64_t number, LinkSchedule::Demand demand);
  bool Stalled(Instant now) override;

  Store& store_;
  const Visitor visitor_;
  // The earliest restore that has lately asked for bytes.
  uint64_t restore_ = 0;
  Instant restore_began_at_ = kNever;
  Instant restore_asked_at_;
  Instant read_at_;
  Instant reviewed_at_;
  Mark moved_;    // The latest review that found progress, or nothing to send.
  Mark audited_;  // The loans that had left by then must have ended by the next audit.
};

}  // namespace kvtarn::flows
