// One call of the client's API, as a state machine, and what all calls share.
#pragma once

#include "base/probe.h"
#include "client/backlog.h"
#include "client/counters.h"
#include "client/node_health.h"
#include "client/questions.h"
#include "peer/mover.h"

namespace kvtarn::client {

struct Settings {
  std::vector<Address> seeds;
  int replicas = 0;
  std::string local_node;
  size_t streams = 8;  // Transfers that one restore keeps going at once.
  Timing timing;
};

struct Context {
  const Settings settings;
  Random& random;
  Mover& mover;
  Counters& counters;
  Questions questions;
  NodeHealth health;
  Backlog reading;
  Backlog writing;
  Instant publish_queued_at = Instant::min();  // When a publish was last held back by others' bytes alone.
};

// A call's events (answers, finished transfers) only record what happened and Wake it. Advance then decides.
class Call {
 public:
  Call(Context& context, Instant deadline) : context_(context), deadline_(deadline) {}
  virtual ~Call() = default;

  // Returns when it next wants to be polled.
  Instant Poll(Instant now) {
    if (now < wake_at_) return wake_at_;
    if (now >= deadline_ && !std::exchange(expired_, true)) Expire(why_expired_);
    deadline_ = std::max(deadline_, now);
    wake_at_ = std::min(Advance(now), expired_ ? kNever : deadline_);
    return wake_at_;
  }

  void GiveUp(StopReason why) {
    why_expired_ = why;
    if (!KVTARN_MUTANT("cancel_ignored")) deadline_ = Instant::min();
    Wake();
  }

  // It has reported its result, and has no question or transfer left.
  bool ended() const { return ended_; }

 protected:
  // Settles every key that is still open. Transfers may take a moment more to stop.
  virtual void Expire(StopReason why) = 0;
  virtual Instant Advance(Instant now) = 0;

  void Wake() { wake_at_ = Instant::min(); }
  void End() { ended_ = true; }
  // Never in the past, so the time that is left cannot overflow.
  Instant deadline() const { return deadline_; }
  const Timing& timing() const { return context_.settings.timing; }

  Context& context_;

 private:
  Instant deadline_;
  Instant wake_at_ = Instant::min();
  StopReason why_expired_ = StopReason::kTimeout;
  bool expired_ = false;
  bool ended_ = false;
};

}  // namespace kvtarn::client
