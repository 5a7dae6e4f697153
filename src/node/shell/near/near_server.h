// Keeps near copies for the clients on this node's server, on a thread of its own (docs/near-copies.md).
#pragma once

#include <memory>

#include "node/shell/shared_node.h"

namespace kvtarn::node {

// It listens once the node has joined its pool. Destroying it hangs up on the clients, and frees the copies.
class NearServer {
 public:
  NearServer(SharedNode& node, net::Identity identity, std::string name, uint64_t memory_bytes);
  ~NearServer();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn::node
