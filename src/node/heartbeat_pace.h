// When a node sends its heartbeats: at a steady pace, and at once if it has news.
#pragma once

#include "base/timing.h"
#include "wire/node.pb.h"

namespace kvtarn::node {

class HeartbeatPace {
 public:
  explicit HeartbeatPace(const Timing& timing) : period_(timing.node_heartbeat) {}

  Instant due() const { return due_; }
  bool hurried() const { return due_ == Instant{}; }
  void Hurry() { due_ = {}; }
  // Hurries if the link's crowding differs markedly from what was last sent.
  void NoteLink(const wire::LinkReport& link);
  void Sent(Instant now, const wire::LinkReport& link);

 private:
  Duration period_;
  Instant due_{};
  wire::LinkReport announced_;
};

}  // namespace kvtarn::node
