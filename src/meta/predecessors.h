// Keeps a metadata server from taking the place of one that is still running.
//
// Enrolling drops the server that has the newcomer's address, which fences its shards (R10), and retires one
// that has its name. But settings get copied, and a server that is cut off from etcd cannot object there. So
// they are dialled first.
#pragma once

#include <absl/status/statusor.h>

#include "meta/control/record.h"
#include "net/identity.h"

namespace kvtarn::meta {

// Fails if such a server answers. If one of another name has this one's address, it also fails unless that
// address leads here. So `self` must be answering requests for its status. `record` is as etcd holds it.
// Returns those servers' addresses that lead here, as one does after only `--advertise` has changed.
absl::StatusOr<std::vector<Address>> CheckPredecessorsHaveStopped(const std::string& record,
                                                                  const ServerRecord& self,
                                                                  const net::Identity& identity);

}  // namespace kvtarn::meta
