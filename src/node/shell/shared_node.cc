#include "node/shell/shared_node.h"

namespace kvtarn::node {

// Every entry reads the clock anew, under the lock, so that the logic never sees time run backwards.

void SharedNode::Receive(Instant, const Address& from, const wire::Message& message) {
  const std::lock_guard lock(carrier_.mutex());
  node_.Receive(Now(), from, message);
}

void SharedNode::Dialled(Instant, const Address& peer, const std::vector<Address>& pinned) {
  const std::lock_guard lock(carrier_.mutex());
  node_.Dialled(Now(), peer, pinned);
}

void SharedNode::Resolved(Instant, const Aliases& aliases) {
  const std::lock_guard lock(carrier_.mutex());
  node_.Resolved(Now(), aliases);
}

void SharedNode::Disconnected(Instant, const Address& peer) {
  const std::lock_guard lock(carrier_.mutex());
  node_.Disconnected(Now(), peer);
}

Instant SharedNode::Poll(Instant now) {
  const Duration period = Timing().node_heartbeat;
  if (now >= chore_done_at_ + period * 3 / 4) {
    chore_done_at_ = now;
    chore_();
  }
  const SocketCarrier::Turn turn(carrier_);
  for (const SocketCarrier::Event& report : carrier_.TakeReports()) report(Now());
  const Instant next = node_.Poll(Now());
  std::swap(outbox(), node_.outbox());
  to_resolve_ = node_.TakeToResolve();
  const Instant wipe_at = node_.PoolOnceReady() == PoolId{} ? kNever : wiper_.Poll(Now());
  return std::min({next, wipe_at, chore_done_at_ + period * 5 / 4});
}

}  // namespace kvtarn::node
