#include "node/eviction/drainer.h"

namespace kvtarn::node {
namespace {

constexpr size_t kWindowReplicas = 256;
constexpr uint64_t kWindowBytes = uint64_t{1} << 30;

}  // namespace

void Drainer::SetDraining(bool draining) {
  draining_ = draining;
  if (!draining) window_.clear();
}

void Drainer::Kept(const Replica& replica, const wire::Verdict& verdict, Instant now) {
  if (const auto it = window_.find(replica.id); it != window_.end()) {
    it->second.next_ask =
        now + std::clamp(FromMicros(verdict.retry_after_us()), timing_.resend / 2, timing_.max_lease);
  }
}

void Drainer::Poll(Instant now) {
  if (!draining_ && evacuating_.none()) return;
  uint64_t window_bytes = 0;
  for (auto it = window_.begin(); it != window_.end();) {
    const Replica* replica = table_.Find(it->first);
    // One that is stuck makes way, and has its turn again on the next round.
    if (replica == nullptr || now - it->second.since > timing_.grace) {
      it = window_.erase(it);
    } else {
      window_bytes += replica->object.piece_bytes();
      ++it;
    }
  }
  Refill(now, window_bytes);

  for (auto& [id, leaving] : window_) {
    const Replica& replica = *table_.Find(id);
    if (now < leaving.next_ask || !sessions_.IsOpen(replica.object.key)) continue;
    leaving.next_ask = now + timing_.resend;
    auto& eviction = sessions_.Tell(replica.object.key, &wire::Message::add_evictions);
    eviction.set_replica(Raw(id));
    eviction.set_idle_us(ToMicros(now - replica.last_used));
    eviction.set_leaving(true);
  }
}

void Drainer::Refill(Instant now, uint64_t window_bytes) {
  for (size_t step = 0;
       step < kReplicasPerStep && window_.size() < kWindowReplicas && window_bytes < kWindowBytes; ++step) {
    const Replica* replica = table_.FirstAfter(cursor_);
    cursor_ = replica != nullptr ? replica->id : ReplicaId{};
    if (replica == nullptr) return;
    if (replica->state == ReplicaState::kPublished && MustLeave(*replica) &&
        window_.emplace(replica->id, Leaving{now, now}).second) {
      window_bytes += replica->object.piece_bytes();
    }
  }
}

}  // namespace kvtarn::node
