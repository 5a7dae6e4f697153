// A caller's ends of flows: one for each part of a transfer.
#pragma once

#include "peer/flows/transfers.h"

namespace kvtarn::flows {

// A flow's place in its transfer, and what reads and writes do alike with that.
class Part {
 public:
  Part(Transfers& transfers, Errand& errand, size_t index)
      : transfers_(transfers), errand_(errand), index_(index) {}

  ReadPart& read() const { return errand_.transfer.reads[index_]; }
  WritePart& write() const { return errand_.transfer.writes[index_]; }
  PartResult& result() const { return errand_.results[index_]; }

  // Adds the flow to its schedule, once. That waits for a connection, which tells whether it crosses the
  // link.
  void Schedule(Instant now, Flow& flow, Dialled& connection);
  Dialled* Choose(Instant now, const Flow& flow) const {
    return transfers_.peers().Choose(now, *errand_.peer, flow);
  }
  // Until the next Schedule, it `awaits_room`.
  void Await(Call& call);
  bool awaits_room() const { return awaits_room_; }
  void TurnAway(Instant now, Flow& flow) const;
  void Heard(Instant now, const wire::Reminder* reminder, const Hub& hub);
  // Keeps the transfer's `awaited_since` unbroken from one flow to the next.
  void NoteAwaited(Instant since) const;
  // The same from one connection to the next, until the node is heard.
  void KeepAwaited(Instant since);
  bool is_repair() const { return errand_.transfer.job.kind == wire::Job::REPAIR; }
  // As for Call::RetryIfUnseen.
  bool MayBeUnseen(ConnectionId closed) const { return !heard_ && Raw(closed) < Raw(errand_.id); }
  // Nothing may be asked of it afterwards.
  void Finish();

 private:
  void StopKeepingAwaited();

  Transfers& transfers_;
  Errand& errand_;
  size_t index_;
  bool scheduled_ = false;
  bool awaits_room_ = false;
  bool heard_ = false;
  bool keeps_awaited_ = false;
};

class ReadCall final : public Inflow, public Call {
 public:
  ReadCall(Hub& hub, const Part& part) : Inflow(hub, part.read().request.length()), part_(part) {}

  Flow& flow() override { return *this; }
  void OnRoom(Instant now, Dialled& connection) override;
  void RetryIfUnseen(Instant now, ConnectionId closed) override;
  bool persists() const override;
  void Persist(Instant now, Instant since) override;

  void Resume(Instant /*now*/) override { Ready(size()); }
  void OnGrant(Instant now, uint64_t until) override;
  void OnTurnedAway(Instant now) override { part_.TurnAway(now, *this); }
  void Stop(Instant now, wire::TransferStatus status) override;
  std::shared_ptr<Landing> OnData(Instant now, const wire::Data& data) override;
  void OnLanded(Instant now, uint64_t bytes, Owed receipt) override;
  bool OnEnd(Instant now, const wire::End& end) override;
  void Heard(Instant now, const wire::Reminder* reminder) override { part_.Heard(now, reminder, hub()); }
  void OnAwaitsSource() override;

 private:
  void OnAwaited(Instant since) override { part_.NoteAwaited(since); }
  void Ask(Instant now, Dialled& connection);
  void AwaitRoom();
  void Reopen(Instant now);
  void Finish(Instant now, wire::TransferStatus status);

  Part part_;
  std::optional<wire::TransferStatus> ending_;  // Takes effect once its frame's payload has landed.
};

class WriteCall final : public Outflow, public Call {
 public:
  WriteCall(Hub& hub, const Part& part);

  Flow& flow() override { return *this; }
  void OnRoom(Instant now, Dialled& connection) override;
  void RetryIfUnseen(Instant now, ConnectionId closed) override;

  void Resume(Instant now) override;
  void OnGrant(Instant now, uint64_t until) override;
  void OnTurnedAway(Instant now) override { part_.TurnAway(now, *this); }
  void Stop(Instant now, wire::TransferStatus status) override;
  bool OnEnd(Instant now, const wire::End& end) override;
  void Heard(Instant now, const wire::Reminder* reminder) override { part_.Heard(now, reminder, hub()); }
  uint64_t moved_bytes() const override { return supply_->given_bytes.load(); }

 private:
  bool awaits_peer() const override { return framed() < size() ? Outflow::awaits_peer() : !awaits_stripe(); }
  void OnAwaited(Instant since) override { part_.NoteAwaited(since); }
  void Release() override;
  bool makes_sum() const { return supply_->summer || supply_->parity; }
  bool awaits_stripe() const { return !sum_sent_ && !makes_sum(); }
  void PrepareSums();
  void SendSumIfKnown(Instant now);
  void WakeStripe();
  void Finish(Instant now, wire::TransferStatus status);

  Part part_;
  const bool is_parity_;
  const std::shared_ptr<StripeSums> stripe_;  // May be null.
  const std::shared_ptr<Supply> supply_ = std::make_shared<Supply>();
  bool sum_sent_ = false;
};

}  // namespace kvtarn::flows
