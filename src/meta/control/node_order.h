// What an operator wants of a node. The pool's record is its only owner: servers and nodes follow that.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>

#include "base/ids.h"

namespace kvtarn::meta {

struct NodeOrder {
  enum class Kind : uint8_t {
    kDrain,   // It takes no replica, and hands over those that it has.
    kRetire,  // It is dead, so it is neither reported nor waited for.
  };

  Kind kind = Kind::kDrain;
  uint64_t given_in = 0;  // A version of the record.
  // Unless this is zero, a drain ends once the node has started again, and so has another incarnation.
  Incarnation only_for{};

  bool operator==(const NodeOrder&) const = default;
};

using NodeOrders = absl::btree_map<std::string, NodeOrder>;  // By the node's name.

}  // namespace kvtarn::meta
