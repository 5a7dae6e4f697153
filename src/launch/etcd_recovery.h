// Bringing a local pool's etcd back without trusting its disks (R12).
//
// Raft counts on a member to remember what it has acknowledged. One that comes back with an old or empty disk
// has forgotten, and can elect a member that never had a write over the one that still has it. So a member
// that has run before votes only in an election that the newest log of all is sure to win.
#pragma once

#include "launch/launcher.h"

namespace kvtarn::launch::etcd {

// Leaves every member running. If those that run now are no quorum, it stops the metadata servers, starts
// etcd from its newest disk, and raises every epoch.
absl::Status BringUp(Launcher& launcher);

// For when etcd is made anew. What is on the nodes' SSDs then belongs to a pool that no longer exists, and
// they would refuse to start on it. They must be stopped.
void WipeNodes(const PoolFile& pool);

}  // namespace kvtarn::launch::etcd
