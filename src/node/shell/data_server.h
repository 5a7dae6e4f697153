// Takes a node's connections, runs each as a coroutine on the workers, and cuts off those that stall.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "net/admission.h"
#include "net/workers.h"
#include "node/shell/connection.h"

namespace kvtarn::node {

// Call Finish, and stop the workers, before destroying it.
class DataServer {
 public:
  DataServer(SharedNode& node, Link& link, net::Workers& workers, net::Identity identity, net::Fd listener);

  // Gives the restores and other requests that are under way `grace` to end, takes no more, and returns once
  // every connection has. The node's actor must keep running meanwhile.
  void Finish(Duration grace);

 private:
  net::Task<void> Serve(std::shared_ptr<net::Stream> stream, Rights rights);
  net::Task<void> Watch();
  // Returns how many connections it spared.
  size_t AbortIf(const std::function<bool(const Connection&)>& condition);

  SharedNode& node_;
  Link& link_;
  net::Identity identity_;
  std::mutex mutex_;
  bool finishing_ = false;
  absl::flat_hash_set<Connection*> connections_;
  net::Admission admission_;
};

}  // namespace kvtarn::node
