// The node's logic behind its carrier's lock, so that the actor's thread and the threads that move bytes can
// share it. The lock is held for table work, and never while payload is sent or received.
#pragma once

#include "net/clock.h"
#include "node/replicas/memory_wiper.h"
#include "node/storage_node.h"
#include "peer/sockets/socket_carrier.h"

namespace kvtarn::node {

// Stop the carrier before destroying it.
class SharedNode final : public Actor {
 public:
  SharedNode(NodeConfig config, std::span<std::byte> memory, SocketCarrier& carrier,
             const std::vector<Disk*>& disks)
      : address_(config.address),
        carrier_(carrier),
        node_(std::move(config), memory, carrier.endpoint(), disks),
        wiper_(node_.table(), memory, Timing()) {}

  // From any thread: calls `action(node, now)` under the lock, and then has the node polled if need be.
  template <typename Action>
  auto With(Action action) {
    const SocketCarrier::Turn turn(carrier_);
    return action(node_, Now());
  }
  // Under the lock.
  bool needs_poll() const { return node_.needs_poll(); }

  void Accept(net::Caller caller) { carrier_.Accept(std::move(caller), node_.store(), address_); }
  // Before the actor runs: has it call `chore` about once for each heartbeat, without the lock. It is awake
  // then anyway.
  void WithHeartbeats(std::function<void()> chore) { chore_ = std::move(chore); }

  void Receive(Instant now, const Address& from, const wire::Message& message) override;
  void Dialled(Instant now, const Address& peer, const std::vector<Address>& pinned) override;
  std::set<Address> TakeToResolve() override { return std::exchange(to_resolve_, {}); }
  void Resolved(Instant now, const Aliases& aliases) override;
  void Disconnected(Instant now, const Address& peer) override;
  Instant Poll(Instant now) override;

 private:
  const Address address_;
  SocketCarrier& carrier_;
  std::function<void()> chore_;
  Instant chore_done_at_{};
  std::set<Address> to_resolve_;
  StorageNode node_;
  MemoryWiper wiper_;
};

}  // namespace kvtarn::node
