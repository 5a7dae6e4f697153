// Whose a node's replicas are. A key has only a digest of its namespace, so the node learns the rest from the
// writer's connection, and keeps it for as long as it has a replica in that namespace. Only a narrow token
// gives a tenant.
//
// The name is for a leader that rebuilds its index, and must know which Clears, greatest ages and quotas
// cover each object. So it also comes with a repair, and is kept in the SSD's catalogue and the memory image.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include "base/key.h"

namespace kvtarn::node {

class Owners {
 public:
  struct Owner {
    uint64_t tenant = 0;  // Rights::tenant_id. Zero if it is not known.
    std::string name;     // Of the namespace. Empty likewise.
  };

  void AddReplica(NamespaceId id) { ++entries_[id].replicas; }
  void EraseReplica(NamespaceId id) {
    if (--entries_.at(id).replicas == 0) entries_.erase(id);
  }

  // These two are for a namespace that has a replica here.
  void Learn(NamespaceId id, std::string_view name, uint64_t tenant = 0) {
    Owner& owner = entries_.at(id).owner;
    if (owner.name.empty() && !name.empty() && HashNamespace(name) == id) owner.name = name;
    if (owner.tenant == 0) owner.tenant = tenant;
  }
  const Owner& Of(NamespaceId id) const { return entries_.at(id).owner; }

 private:
  struct Entry {
    uint64_t replicas = 0;
    Owner owner;
  };

  absl::flat_hash_map<NamespaceId, Entry> entries_;
};

}  // namespace kvtarn::node
