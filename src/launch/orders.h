// Ordering a node's drain or retirement, from outside the pool.
#pragma once

#include <absl/status/status.h>

#include "base/ids.h"
#include "net/identity.h"
#include "wire/actor.h"

namespace kvtarn::launch {

// Asks the map's servers in turn, until etcd has the order or one of them refuses it (InvalidArgument). Then
// waits until each server that answers has learned of it. Blocks.
absl::Status GiveOrder(const wire::ShardMap& map, const net::Identity& identity, const std::string& node,
                       wire::NodeOrder::Kind kind, Incarnation only_for = {});

}  // namespace kvtarn::launch
