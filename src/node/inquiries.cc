#include "node/inquiries.h"

#include "base/probe.h"

namespace kvtarn::node {

void Inquiries::Tick(Instant now) {
  while (!due_.empty() && due_.front().first <= now) {
    const Replica* replica = table_.Find(due_.front().second);
    due_.pop_front();
    if (replica == nullptr) continue;
    const bool listed = replica->state == ReplicaState::kPublished && !replica->withdrawn;
    if (listed && !replica->damaged) continue;
    Add(now, replica->id);

    const Key& key = replica->object.key;
    if (!attachments_.IsOpen(key)) continue;
    if (listed) {
      attachments_.Report(key, replica->id, wire::ReplicaReport::DAMAGED);
    } else {
      KVTARN_REACHED("verdict_requested");
      attachments_.Tell(key, &wire::Message::add_verdict_requests).set_replica(Raw(replica->id));
    }
  }
}

std::vector<ReplicaId> Inquiries::Recent() const {
  std::vector<ReplicaId> ids;
  for (const auto& [due, id] : due_) ids.push_back(id);
  return ids;
}

}  // namespace kvtarn::node
