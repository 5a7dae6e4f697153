// The runs that have dropped members, and of which some replica may still have those members' bytes.
//
// None of this is in the log. A new leader finds the runs by a sweep, and asks their nodes again.
#pragma once

#include <absl/container/btree_map.h>

#include "base/object.h"

namespace kvtarn::meta {

struct UnerasedRun {
  absl::btree_map<ReplicaId, MemberSet> erased;  // As far as their nodes have said.
  bool stays_on_ssd = false;                     // A promotion would stand in the way again.
};
using UnerasedRuns = absl::btree_map<Key, UnerasedRun>;

}  // namespace kvtarn::meta
