// Whose a node's replicas are. A key has only a digest of its namespace, so the node learns the rest from the
// connection of a writer with a narrow token, and keeps it for as long as it has a replica in that namespace.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include "base/ids.h"

namespace kvtarn::node {

class Owners {
 public:
  struct Owner {
    uint64_t tenant = 0;  // Rights::tenant_id. Zero, and the name empty, if it is not known.
    std::string name;     // Of the namespace.
  };

  void AddReplica(NamespaceId id) { ++entries_[id].replicas; }
  void EraseReplica(NamespaceId id) {
    if (--entries_.at(id).replicas == 0) entries_.erase(id);
  }

  // These two are for a namespace that has a replica here.
  void Learn(NamespaceId id, uint64_t tenant, std::string_view name) {
    if (Owner& owner = entries_.at(id).owner; owner.tenant == 0) owner = {tenant, std::string(name)};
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
