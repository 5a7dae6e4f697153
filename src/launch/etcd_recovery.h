// Bringing a local pool's etcd back without trusting its disks (R12).
//
// Raft counts on a member to remember what it has acknowledged. One that comes back with an old or empty disk
// has forgotten, and can elect a member that never had a write over the one that still has it. So a member
// that has run before votes only in an election that the newest log of all is sure to win.
#pragma once

#include "launch/launcher.h"

namespace kvtarn::launch::etcd {

// Leaves every member running. If those that run now are no quorum, it starts etcd from its newest disk. If
// no second disk can be used, it also stops the metadata servers and recovers the pool, which holds every
// object. With no disk at all it fails, unless the nodes are empty too.
absl::Status BringUp(Launcher& launcher);

}  // namespace kvtarn::launch::etcd
