// The node's logic behind one mutex, so that the actor's thread and the threads that move bytes can share it.
// The mutex is held for table work, and never while payload is sent or received.
#pragma once

#include <memory>
#include <mutex>

#include "net/actor_loop.h"
#include "net/clock.h"
#include "node/storage_node.h"

namespace kvtarn::node {

class SharedNode final : public Actor, private Mover {
 public:
  // Destroys one of the logic's handles, under the mutex.
  struct Release {
    template <typename Handle>
    void operator()(Handle* handle) const {
      node->With([&](StorageNode&, Instant) { delete handle; });
    }
    SharedNode* node = nullptr;
  };
  template <typename Handle>
  using Held = std::unique_ptr<Handle, Release>;

  SharedNode(NodeConfig config, std::span<std::byte> memory, net::ActorLoop& loop, Mover& mover,
             const std::vector<Disk*>& disks)
      : address_(config.address),
        loop_(loop),
        mover_(mover),
        node_(std::move(config), memory, *this, disks) {}

  const Address& address() const { return address_; }

  // From any thread: calls `action(node, now)` under the mutex, and then has the node polled if need be.
  template <typename Action>
  auto With(Action action) {
    const Turn turn(*this);
    return action(node_, Now());
  }

  template <typename Handle>
  Held<Handle> Hold(std::unique_ptr<Handle> handle) {
    return Held<Handle>(handle.release(), Release{this});
  }

  void Receive(Instant now, const Address& from, const wire::Message& message) override;
  void Disconnected(Instant now, const Address& peer) override;
  Instant Poll(Instant now) override;

 private:
  class Turn {
   public:
    explicit Turn(SharedNode& shared) : shared_(shared) { shared_.mutex_.lock(); }
    ~Turn();

   private:
    SharedNode& shared_;
  };

  // The logic's mover: the real one, with the mutex taken around each of its reports.
  TransferId Start(Transfer transfer, Done done) override;
  void Cancel(TransferId transfer) override { mover_.Cancel(transfer); }
  uint64_t BytesMoved(TransferId transfer) const override { return mover_.BytesMoved(transfer); }
  Reminders RemindersOf(TransferId transfer) const override { return mover_.RemindersOf(transfer); }
  bool Queued(TransferId transfer) override { return mover_.Queued(transfer); }

  const Address address_;
  net::ActorLoop& loop_;
  Mover& mover_;
  std::mutex mutex_;
  bool poll_posted_ = false;
  StorageNode node_;
};

}  // namespace kvtarn::node
