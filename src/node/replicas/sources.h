// The sources (peer/store.h) that never wait: a refusal, and a range of memory.
#pragma once

#include <memory>

#include "node/replicas/replica_table.h"
#include "peer/store.h"

namespace kvtarn::node {

using Source = Store::Source;

std::unique_ptr<Source> RefuseRead(wire::TransferStatus status, bool unreadable = false);

// Whether a narrow token may have that range of the object (R14). The passes' proofs have been checked.
bool HasPasses(const wire::Read& request, const Object& object);

// For both of these, the range must lie within the readable bytes of a replica in memory.
std::unique_ptr<Source> ReadMemory(ReplicaTable& table, Replica& replica, uint64_t offset, uint64_t length);
Source::Slice SliceOfMemory(ReplicaTable& table, Replica& replica, uint64_t offset, uint64_t length);
// Gives zeros in the place of the replica's erased members. `source` begins at `offset`.
std::unique_ptr<Source> WithoutErased(std::unique_ptr<Source> source, const Replica& replica,
                                      uint64_t offset);

}  // namespace kvtarn::node
