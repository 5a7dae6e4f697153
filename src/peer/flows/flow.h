// One end of one flow. An Inflow pulls bytes and an Outflow sends them, whichever end opened the flow: see
// calls.h for the caller's kinds, and served.h for the node's.
#pragma once

#include "peer/flows/connection.h"

namespace kvtarn::flows {

// Of the replica that a write brings.
BlockGrid GridOf(const wire::Write& write);

class Flow {
 public:
  Flow(Hub& hub, LinkSchedule& schedule, uint64_t size) : hub_(hub), schedule_(schedule), size_(size) {}
  Flow(const Flow&) = delete;
  virtual ~Flow() = default;

  FlowId id() const { return id_; }
  uint64_t size() const { return size_; }
  LinkSchedule& schedule() const { return schedule_; }
  bool inbound() const { return &schedule_ == hub_.fetcher.get(); }
  // Null unless it is open.
  Connection* connection() const { return connection_; }
  uint64_t number() const { return number_; }
  // Since when the next move has been the peer's. kNever while it is this end's.
  Instant awaited_since() const { return awaited_since_; }
  // When the peer is next to be told that it is kept waiting.
  Instant remind_at() const;

  void Open(Instant now, Connection& connection, uint64_t number);
  // Leaves its connection without a word.
  void Detach();

  // Tells its schedule how many bytes could move.
  virtual void Resume(Instant now) = 0;
  virtual void OnGrant(Instant now, uint64_t until) = 0;
  virtual void OnTurnedAway(Instant now) { Stop(now, wire::BEHIND); }
  // Ends it, and tells the peer and the owner.
  virtual void Stop(Instant now, wire::TransferStatus status) = 0;
  virtual void Review(Instant now);

  // The peer's entries. False or null means that the peer has broken the protocol.
  virtual bool OnPull(Instant /*now*/, uint64_t /*until*/) { return false; }
  virtual std::shared_ptr<Landing> OnData(Instant /*now*/, const wire::Data& /*data*/) { return nullptr; }
  virtual void OnLanded(Instant /*now*/, uint64_t /*bytes*/, Owed /*receipt*/) {}
  virtual bool OnSum(Instant /*now*/, const Checksum& /*sum*/) { return false; }
  virtual bool OnEnd(Instant /*now*/, const wire::End& /*end*/) { return false; }
  void OnClose(Instant now) { End(now); }
  // The peer has sent something for it: this reminder, if that is not null.
  virtual void Heard(Instant /*now*/, const wire::Reminder* /*reminder*/) {}
  // The peer has yet to get the bytes itself. Only a node that this end has dialled is believed.
  virtual void OnAwaitsSource() {}

  virtual uint64_t moved_bytes() const = 0;
  // Of the bytes that this end has pulled, those that have yet to come, and to be named in a frame.
  virtual uint64_t awaited_bytes() const { return 0; }
  virtual uint64_t unannounced_bytes() const { return 0; }
  // Whether part of a frame's payload has come for it since the last call.
  virtual bool TakeNewsOfBytes() { return false; }

 protected:
  // What the peer is told of a flow that is kept waiting.
  enum class Excuse { kNone, kInLine, kAwaitsSource };

  virtual bool awaits_peer() const = 0;
  virtual Excuse excuse() const { return Excuse::kInLine; }
  // `awaited_since` has changed to or from kNever.
  virtual void OnAwaited(Instant /*since*/) {}
  // Lets go of the flow's memory.
  virtual void Release() = 0;

  Hub& hub() const { return hub_; }
  void Ready(uint64_t until);
  // Call after whatever may change `awaits_peer`.
  void NoteTurn(Instant now);
  // The same, when the peer has just been sent a pull or bytes.
  void NoteOwnMove(Instant now);
  // No event reaches it afterwards. End also takes it from its schedule.
  void Retire();
  void End(Instant now);

 private:
  void SetAwaited(Instant since);

  Hub& hub_;
  LinkSchedule& schedule_;
  const FlowId id_{++hub_.last_id};
  const uint64_t size_;
  Connection* connection_ = nullptr;
  uint64_t number_ = 0;
  // While it is open, exactly one of these two is kNever.
  Instant awaited_since_ = kNever;
  Instant keeping_since_ = kNever;
  Instant reminded_at_;  // Or the end of that reminder's respite.
};

class Inflow : public Flow {
 public:
  Inflow(Hub& hub, uint64_t size) : Flow(hub, *hub.fetcher, size) {}

  std::shared_ptr<Landing> OnData(Instant now, const wire::Data& data) override;
  void OnLanded(Instant now, uint64_t bytes, Owed receipt) override;
  uint64_t moved_bytes() const override { return landing_ ? landing_->taken_bytes() : 0; }
  uint64_t awaited_bytes() const override { return pulled_ - moved_bytes(); }
  uint64_t unannounced_bytes() const override { return pulled_ - announced_; }
  bool TakeNewsOfBytes() override;

 protected:
  bool awaits_peer() const override { return landed_ < pulled_ || landed_ == size(); }
  void Release() override;

  // Call before the first Pull.
  void LandIn(Pieces into, BlockGrid grid, uint64_t offset = 0, std::vector<ConstPieces> xor_with = {},
              const Factors& factors = {});
  void Pull(Instant now, uint64_t until);
  // For a flow whose connection has closed, and which is to be opened again for the bytes that it lacks.
  void Rewind(Instant now);

  const Landing* landing() const { return landing_.get(); }
  // The peer counts the flow's bytes from here.
  uint64_t opened_from() const { return opened_from_; }
  uint64_t announced() const { return announced_; }
  uint64_t landed() const { return landed_; }

 private:
  std::shared_ptr<Landing> landing_;
  uint64_t opened_from_ = 0;
  // opened_from_ <= landed_ <= noticed_ <= announced_ <= pulled_ <= size()
  uint64_t pulled_ = 0;
  uint64_t announced_ = 0;
  uint64_t noticed_ = 0;
  uint64_t landed_ = 0;
};

class Outflow : public Flow {
 public:
  Outflow(Hub& hub, uint64_t size) : Flow(hub, *hub.sender, size) {}

  bool OnPull(Instant now, uint64_t until) override;

 protected:
  bool awaits_peer() const override { return framed_ == pulled_; }

  // Puts its next bytes in the connection's next frame.
  wire::Data& Send(Instant now, Cargo cargo, std::unique_ptr<Store::Hold> hold = nullptr);

  uint64_t pulled() const { return pulled_; }
  uint64_t framed() const { return framed_; }

 private:
  // framed_ <= pulled_ <= size()
  uint64_t pulled_ = 0;
  uint64_t framed_ = 0;
};

}  // namespace kvtarn::flows
