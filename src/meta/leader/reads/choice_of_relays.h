// The two ways to choose who feeds a reader (docs/fan-out.md). Each returns the relay that the reader is to
// use. That is `home`, its own node, unless that is none or is to have no copy.
#pragma once

#include "meta/leader/reads/tree_plan.h"
#include "meta/leader/reads/way.h"

namespace kvtarn::meta {

// The holder or an earlier reader's node feeds it, whichever should be the quickest.
Relay RelayByBacklog(const Way& way, NodeId holder, Relay home);

// For a crowd that comes too fast for that. It also adds copies on nodes that have no reader yet.
Relay RelayInFixedTree(Way& way, const TreePlan& plan, Relay home);
const Roster& RosterOf(Leadership& leadership, const Object& object);

}  // namespace kvtarn::meta
