// Keeps asking the leaders about replicas whose fate is open: those with no verdict (R2), and damaged ones.
#pragma once

#include <deque>
#include <vector>

#include "base/timing.h"
#include "node/sessions/sessions.h"

namespace kvtarn::node {

class VerdictPoller {
 public:
  VerdictPoller(ReplicaTable& table, Sessions& sessions, const Timing& timing)
      : table_(table),
        sessions_(sessions),
        wait_(std::min(timing.verdict_wait, timing.claim_term / 2)),
        heartbeat_(timing.node_heartbeat) {}

  // Asks after each Timing::verdict_wait, until the replica is gone or is listed and sound. It asks sooner if
  // that is what it takes to free a dead ticket's space for the next writer, who waits for only a claim term.
  void Add(Instant now, ReplicaId id) { first_.emplace_back(now, id); }
  // A leader says "published" unasked, so an answer nearly always serves only to free space. While `patient`,
  // that is in no demand, and every question waits four times as long and goes with a heartbeat.
  void Tick(Instant now, bool patient) {
    patient_ = patient && now >= hurried_until_;
    if (!patient_) Ask(now, first_, now);
  }
  // A question may have been lost with its leader, and a dead writer's space is promised back in time.
  void NoteNewLeader(Instant now) {
    if (!repeats_.empty()) hurried_until_ = now + kPatience * wait_;
  }
  // A repeat goes with the nearest heartbeat. On slow links, frames of their own were a quarter of all
  // packets at the metadata servers.
  void ShareHeartbeat(Instant now) {
    const Instant due_by = now + std::min(heartbeat_, wait_) / 2;
    Ask(now, repeats_, due_by);
    if (patient_) Ask(now, first_, due_by);
  }
  // Every replica whose fate is open, and some whose fate has been settled lately.
  std::vector<ReplicaId> Recent() const;

 private:
  using Line = std::deque<std::pair<Instant, ReplicaId>>;  // By when each was added, or last asked about.

  static constexpr int kPatience = 4;

  void Ask(Instant now, Line& line, Instant due_by);

  ReplicaTable& table_;
  Sessions& sessions_;
  Duration wait_;
  Duration heartbeat_;
  bool patient_ = false;
  Instant hurried_until_ = Instant::min();
  Line first_;
  Line repeats_;
};

}  // namespace kvtarn::node
