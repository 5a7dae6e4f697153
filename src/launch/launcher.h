// What every change to a local pool needs: its folder held, its processes started and watched, and a way
// back.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "launch/local_pool.h"
#include "net/socket.h"

namespace kvtarn::launch {

// For a node to finish its transfers and save its memory.
inline constexpr Duration kRestartPatience = 2min;

// Holds the folder against other changes, until the descriptor is closed.
absl::StatusOr<net::Fd> LockFolder(const std::string& dir, const LaunchOptions& options);

class Launcher {
 public:
  Launcher(net::Fd lock, PoolFile pool, LaunchOptions options)
      : lock_(std::move(lock)), pool_(std::move(pool)), options_(std::move(options)) {}
  // Of a pool that exists.
  static absl::StatusOr<Launcher> Open(const std::string& dir, const LaunchOptions& options);

  PoolFile& pool() { return pool_; }
  const LaunchOptions& options() const { return options_; }
  std::vector<Process*> All(Role role);
  void Say(const std::string& news) const;

  // Records the new pid in pool.json. Fails if one of the process's ports is taken.
  absl::Status Start(Process& process, const std::vector<std::string>& argv);
  // No patience means SIGKILL.
  absl::Status Stop(const std::vector<Process*>& processes, Duration patience, int signal = SIGTERM);
  // Stops whatever this launcher started. Nodes keep their memory.
  void Undo();

  // Polls `done`. Fails with Aborted, quoting its log, as soon as a process that this launcher started exits
  // by itself; with DeadlineExceeded; or with Cancelled.
  absl::Status Await(const std::string& what, Duration patience, const std::function<bool()>& done);

 private:
  net::Fd lock_;
  PoolFile pool_;
  LaunchOptions options_;
  std::set<std::string> started_;
};

}  // namespace kvtarn::launch
