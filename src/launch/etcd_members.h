// Starting a local pool's etcd members without trusting their disks (R12).
//
// Raft counts on a member to remember what it has acknowledged. One that comes back with an old or empty disk
// has forgotten, and can elect a member that never had a write over the one that still has it. So a member
// that has run before votes only in an election that the newest log of all is sure to win.
#pragma once

#include <string>
#include <vector>

#include "launch/launcher.h"

namespace kvtarn::launch {

// The path of the etcd program.
absl::StatusOr<std::string> FindEtcd();

std::vector<std::string> EtcdUrls(const PoolFile& pool);

// Makes the member a new one: stop, remove, wipe, add as a learner, promote. Fails, having changed nothing,
// unless the others are a quorum.
absl::Status RejoinEtcd(Launcher& launcher, Process& member);

// Leaves every member running. If those that run now are no quorum, it stops the metadata servers, starts
// etcd from its newest disk, and raises every epoch.
absl::Status BringUpEtcd(Launcher& launcher);

}  // namespace kvtarn::launch
