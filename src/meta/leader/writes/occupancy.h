// What an object that has a key means for a Put of that key (R3). There is one rule: an object that readers
// can get stays, and any other makes way.
//
// The answer at the publish is the one that counts. A claim asks too, but only to spare its writer a useless
// copy. So nothing has to end a claim when its key becomes readable again, be that by a heartbeat, an
// inventory, a repair or a release; and a claim that fails has cost the object nothing.
#pragma once

#include "meta/leader/nodes/sessions.h"

namespace kvtarn::meta {

enum class Occupancy {
  kReadable,    // The writer hears "exists".
  kUnsettled,   // The leader will soon know. The writer waits.
  kUnreadable,  // It is a fragment, or is held, or too many of its holders are away or stuck.
};

// The writer says that those nodes are `out_of_reach`. That counts only against one that has long been stuck.
Occupancy OccupancyOf(const Leadership& leadership, const Sessions& sessions, const Record& record,
                      std::span<const NodeId> out_of_reach);

}  // namespace kvtarn::meta
