// Runs a storage node on real sockets, threads and memory.
#pragma once

#include <absl/status/status.h>

#include <functional>
#include <string>
#include <vector>

#include "net/identity.h"
#include "net/socket.h"

namespace kvtarn::node {

struct NodeOptions {
  std::string name;
  std::string address;  // Where clients reach it.
  std::string rack;
  std::vector<std::string> meta_servers;
  net::Identity identity;
  uint64_t memory_bytes = uint64_t{1} << 30;
  uint64_t max_bytes_per_s = 0;  // Each way. Zero means no cap.
  int threads = 0;               // That move bytes. Zero picks by the number of cores.
};

// Serves until `wait_for_stop` returns, and then lets the transfers in progress finish.
absl::Status RunNode(const NodeOptions& options, net::Fd listener,
                     const std::function<void()>& wait_for_stop);

}  // namespace kvtarn::node
