// Runs a storage node on real sockets, threads and memory.
#pragma once

#include <absl/status/status.h>

#include <functional>
#include <string>
#include <vector>

#include "net/identity.h"
#include "net/socket.h"
#include "net/window.h"
#include "node/ssd/write_budget.h"

namespace kvtarn::node {

struct NodeOptions {
  std::string name;
  std::string address;  // Where clients reach it.
  std::string rack;
  std::vector<std::string> meta_servers;
  net::Identity identity;
  uint64_t born = 0;  // As in ImageOwner.
  uint64_t memory_bytes = uint64_t{1} << 30;
  // Where its memory waits for the next start, and for how long. Zero keeps none.
  std::string memory_folder;
  Duration keep_memory = 1h;             // Enough to stop a whole fleet, and start it again.
  std::string memory_folder_prefix;      // If set, what that folder begins with at any other address.
  Duration back_within = 2min;           // How long it asks repair to wait for that start.
  uint64_t max_bytes_per_s = 0;          // Each way. Zero means no cap.
  uint64_t ssd_bytes = 0;                // In all. It is split evenly between the folders.
  std::vector<std::string> ssd_folders;  // One on each drive.
  SsdPolicy ssd_policy;
  bool near_copies = true;
  int threads = 0;  // The most that move bytes. Zero means one for each core, and 16 at most.
};

enum class Stop { kForGood, kToRestart };

struct NodeHooks {
  std::function<Stop()> wait_for_stop;
  std::function<void()> stop;  // Has that return kToRestart.
  // The node is about to leave its memory in the folder. Somebody must release it if no other node comes.
  std::function<void()> on_keeping_memory;
};

// Serves until `wait_for_stop` returns, and then lets the transfers in progress finish. If an SSD hangs, it
// ends the process in place of returning.
absl::Status RunNode(const NodeOptions& options, net::Fd listener, net::Window<wire::NodeStatus>& window,
                     const NodeHooks& hooks);

}  // namespace kvtarn::node
