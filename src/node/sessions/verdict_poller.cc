#include "node/sessions/verdict_poller.h"

#include "base/probe.h"

namespace kvtarn::node {

void VerdictPoller::Tick(Instant now) {
  while (!due_.empty() && due_.front().first <= now) {
    const Replica* replica = table_.Find(due_.front().second);
    due_.pop_front();
    if (replica == nullptr) continue;
    const bool listed = replica->state == ReplicaState::kPublished;
    if (listed && !replica->damaged) continue;
    Add(now, replica->id);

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
  for (const auto& [due, id] : due_) ids.push_back(id);
  return ids;
}

}  // namespace kvtarn::node
