// Identifiers, as distinct types so that the compiler catches a mix-up. Zero always means "none", except
// for a shard and a generation.
#pragma once

#include <cstdint>
#include <type_traits>

namespace kvtarn {

enum class ShardId : uint32_t {};
// One leader's time in one shard, numbered with the version of the pool's record in which it began. Across a
// restore of etcd, epochs and generations are ordered by meta/control/eras.h.
enum class Epoch : uint64_t {};
// One for each Put attempt. Each leader counts up from a random start, so no rollback can make one repeat.
enum class ObjectId : uint64_t {};
// Random, and drawn for each stored copy or piece.
enum class ReplicaId : uint64_t {};
// Random, and drawn by a process when it starts.
enum class Incarnation : uint64_t {};
// Random, and drawn when a pool is created.
enum class PoolId : uint64_t {};
// Of a node to a shard. Of those that one epoch opens, a later one is greater.
enum class SessionId : uint64_t {};
// A digest of the namespace's name.
enum class NamespaceId : uint64_t {};
// Each Clear begins a new generation of its namespace, numbered with the version of the pool's record in
// which it began. So a later one is greater, and the first is zero.
enum class Generation : uint64_t {};

template <typename Id>
constexpr std::underlying_type_t<Id> Raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

}  // namespace kvtarn
