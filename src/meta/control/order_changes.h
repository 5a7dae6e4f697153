// Draining and retiring nodes at an operator's request, by changing the pool's record.
#pragma once

#include <vector>

#include "meta/control/change_queue.h"

namespace kvtarn::meta {

// A node has one order at most, and the latest wins. A request names the version of the record that its
// sender last saw, and acts only if no order has been given or cancelled since. So one that is repeated, or
// was held up in a paused server, cannot undo a later one.
class OrderChanges {
 public:
  OrderChanges(const PoolRecord& record, ChangeQueue& queue, Outbox& outbox)
      : record_(record), queue_(queue), outbox_(outbox) {}

  void Receive(const Address& from, const wire::NodeOrder& request);
  // These have ended without a request (Fleet::lapsed_orders), and are erased if they are still the latest.
  void set_lapsed(const NodeOrders& lapsed) { lapsed_ = lapsed; }
  // These drains, from before there were orders, become the pool's first. A loss of history cancels them too.
  void Inherit(const std::vector<std::string>& drains) {
    inherited_.insert(inherited_.end(), drains.begin(), drains.end());
  }
  // Edits the record that is about to be proposed.
  void Plan(PoolRecord& next);
  void Answer();

 private:
  struct Request {
    Address from;
    wire::NodeOrder order;
  };

  // Returns whether the request is finished with.
  bool Answer(const Request& request);

  const PoolRecord& record_;
  ChangeQueue& queue_;
  Outbox& outbox_;
  NodeOrders lapsed_;
  std::vector<std::string> inherited_;
};

}  // namespace kvtarn::meta
