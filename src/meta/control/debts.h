// Whether the metadata servers have given back all that etcd lost in a restore.
//
// Only the server that wrote a Remove remembers it. So each server of the lost history has a *debt*, which it
// pays by a swap once it has written back everything since the backup. Silence pays nothing: without a record
// of every payment, calls count as lost.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <string>

#include "base/ids.h"

namespace kvtarn::meta {

struct Debts {
  struct Debtor {
    std::string name;
    bool paid = false;

    bool operator==(const Debtor&) const = default;
  };

  // As in PoolRecord::known_restores. Zero unless a server began the hold, and this is its only cause.
  uint64_t restore = 0;
  absl::btree_map<Incarnation, Debtor> debtors;
  uint64_t newest_seen = 0;  // The latest version that any of them has shown.

  bool AllPaid() const {
    return !debtors.empty() &&
           std::ranges::all_of(debtors, [](const auto& each) { return each.second.paid; });
  }
  bool operator==(const Debts&) const = default;
};

}  // namespace kvtarn::meta
