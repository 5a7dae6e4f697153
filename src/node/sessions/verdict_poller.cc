#include "node/sessions/verdict_poller.h"

#include "base/probe.h"

namespace kvtarn::node {

void VerdictPoller::Ask(Instant now, Line& line, Instant due_by) {
  const Duration wait = patient_ ? kPatience * wait_ : wait_;
  while (!line.empty() && line.front().first + wait <= due_by) {
    const Replica* replica = table_.Find(line.front().second);
    line.pop_front();
    if (replica == nullptr) continue;
    const bool listed = replica->state == ReplicaState::kPublished;
    if (listed && !replica->damaged) continue;
    repeats_.emplace_back(now, replica->id);

    const Key& key = replica->object.key;
    if (!sessions_.IsOpen(key)) continue;
    if (listed) {
      sessions_.Report(key, replica->id, wire::ReplicaReport::DAMAGED);
    } else {
      KVTARN_REACHED("verdict_requested");
      sessions_.Tell(key, &wire::Message::add_verdict_requests).set_replica(Raw(replica->id));
    }
  }
}

std::vector<ReplicaId> VerdictPoller::Recent() const {
  std::vector<ReplicaId> ids;
  for (const Line* line : {&first_, &repeats_}) {
    for (const auto& [since, id] : *line) ids.push_back(id);
  }
  return ids;
}

}  // namespace kvtarn::node
