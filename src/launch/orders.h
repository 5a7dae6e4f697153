// Giving a pool an operator's order, from outside it.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "net/identity.h"
#include "wire/actor.h"

namespace kvtarn::launch {

// Makes a request that is answered with OrderAnswer, given the version of its receiver's map.
using MakeOrder = absl::FunctionRef<wire::Message(uint64_t as_of)>;

// Asks the map's servers in turn, until etcd has the order or one of them refuses it (InvalidArgument). Then
// waits until each server that answers has learned of it. Blocks.
absl::Status GiveOrder(const wire::ShardMap& map, const net::Identity& identity, MakeOrder make_order);

}  // namespace kvtarn::launch
