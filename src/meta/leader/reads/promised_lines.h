// For how long each node's link will be sending what readers have been told to fetch from it.
//
// Heartbeats cannot show that. A reader is given sources for its whole prompt at once, and asks them only as
// it goes on.
#pragma once

#include <vector>

#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

class PromisedLines {
 public:
  Duration Of(Instant now, NodeId node) const {
    return Raw(node) < busy_until_.size() ? std::max(busy_until_[Raw(node)], now) - now : 0s;
  }

  // No line gets longer than `most`, since its readers may never come.
  void Add(Instant now, NodeId node, Duration more, Duration most) {
    if (Raw(node) >= busy_until_.size()) busy_until_.resize(Raw(node) + 1);
    busy_until_[Raw(node)] = now + std::min(Of(now, node) + more, most);
  }

 private:
  std::vector<Instant> busy_until_;  // By node.
};

}  // namespace kvtarn::meta
