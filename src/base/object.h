// All that the pool knows of one Put's bytes. It never changes once published, and every replica carries it,
// so an index can be rebuilt from the nodes. This is wire::Object in a third of the memory.
#pragma once

#include "base/key.h"
#include "kvtarn/limits.h"

namespace kvtarn {

// What a server accepts. The client itself asks for kMaxReplicas at most.
inline constexpr uint32_t kMaxWantedReplicas = 16;

constexpr bool IsObjectSize(uint64_t size_bytes) { return size_bytes >= 1 && size_bytes <= kMaxObjectBytes; }

// A moment in one shard's life. It tells exactly which of two objects of a key was claimed first.
struct Birth {
  Epoch epoch{};
  ObjectId id{};

  auto operator<=>(const Birth&) const = default;
};

struct Object {
  Key key;
  Generation generation{};
  Epoch epoch{};  // Of the leader that issued the id.
  ObjectId id{};
  uint32_t size_bytes = 0;
  uint32_t wanted_replicas = 0;
  Checksum checksum;  // Zero in a ticket.

  bool operator==(const Object&) const = default;
  Birth birth() const { return {epoch, id}; }
  bool IsValid() const {
    return IsObjectSize(size_bytes) && wanted_replicas >= 1 && wanted_replicas <= kMaxWantedReplicas;
  }
};

}  // namespace kvtarn
