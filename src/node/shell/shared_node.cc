#include "node/shell/shared_node.h"

namespace kvtarn::node {

// Every entry reads the clock anew, under the mutex, so that the logic never sees time run backwards.

SharedNode::Turn::~Turn() {
  const bool post = shared_.node_.needs_poll() && !std::exchange(shared_.poll_posted_, true);
  shared_.mutex_.unlock();
  if (post) shared_.loop_.Post([](Instant) {});
}

void SharedNode::Receive(Instant, const Address& from, const wire::Message& message) {
  const std::lock_guard lock(mutex_);
  node_.Receive(Now(), from, message);
}

void SharedNode::Disconnected(Instant, const Address& peer) {
  const std::lock_guard lock(mutex_);
  node_.Disconnected(Now(), peer);
}

Instant SharedNode::Poll(Instant) {
  const std::lock_guard lock(mutex_);
  poll_posted_ = false;
  const Instant next = node_.Poll(Now());
  std::swap(outbox(), node_.outbox());
  return next;
}

TransferId SharedNode::Start(Transfer transfer, Done done) {
  for (ReadPart& part : transfer.reads) {
    if (!part.on_bytes) continue;
    part.on_bytes = [this, on_bytes = std::move(part.on_bytes)](uint64_t bytes, const Checksum& stored_sum) {
      const std::lock_guard lock(mutex_);
      on_bytes(bytes, stored_sum);
    };
  }
  return mover_.Start(std::move(transfer),
                      [this, done = std::move(done)](Instant, std::vector<PartResult> results) {
                        const std::lock_guard lock(mutex_);
                        done(Now(), std::move(results));
                      });
}

}  // namespace kvtarn::node
