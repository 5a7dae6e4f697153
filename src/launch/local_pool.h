// A whole pool on this machine: three etcd members, metadata servers and storage nodes, each a process of its
// own on a loopback port, with a folder for its disk and its log.
//
// The folder is the pool's only state, so any process may call these. They take turns under a lock on it.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>

#include "launch/pool_file.h"
#include "meta/control/record.h"

namespace kvtarn::launch {

struct LaunchOptions {
  // The kernel kills what is started when the calling thread ends, however it ends.
  bool bound = false;
  // Asked during every wait. Once it says yes, the call undoes what it started and fails.
  std::function<bool()> interrupted;
  // Hears of steps that take a while, or that the operator should know about.
  std::function<void(const std::string&)> say;
  // From a node's drive. The pool is recovered from it if every etcd disk is empty.
  std::optional<meta::PoolRecord> notebook;
};

// Starts a new pool, or whatever is not running of the one that the folder already holds, and returns once it
// is ready. If that fails, what it started is stopped. The servers run this very program.
//
// If only one of etcd's disks is left, this is the explicit recovery of R12 (etcd_recovery.h).
absl::StatusOr<PoolFile> Up(const std::string& dir, const PoolSpec& spec, const LaunchOptions& options = {});

// Stops the process if it is running, starts it, and returns once it listens.
absl::StatusOr<PoolFile> Restart(const std::string& dir, const std::string& name,
                                 const LaunchOptions& options = {});

// Starts one more metadata server or node, the last in the pool that is returned.
absl::StatusOr<PoolFile> AddServer(const std::string& dir, Role role, const LaunchOptions& options = {});

// Stops a server that has been retired or drained, and takes it out of pool.json. Its folder stays.
absl::Status RemoveServer(const std::string& dir, const std::string& name);

// Leaves nothing running, and every disk as it is. It erases the nodes' kept memory, unless that may be a
// copy's. `writer_of` gives the TicksAtBirth of the node that left its memory in a folder, or zero.
// A caller whose folder nobody can have copied may leave it out.
absl::Status Down(const std::string& dir,
                  const std::function<uint64_t(const std::string& folder)>& writer_of = nullptr);

}  // namespace kvtarn::launch
