// Admits a node's callers, and cuts off those that stall, have lost their rights or are too many.
#pragma once

#include "net/admission.h"
#include "node/shell/shared_node.h"

namespace kvtarn::node {

// Make it before the node's actor runs. Stop that and the carrier before destroying it.
class DataServer {
 public:
  DataServer(SharedNode& node, SocketCarrier& carrier, net::Fd listener);

  // Gives the restores and other requests that are under way `grace` to end, takes no more, and returns once
  // every connection has. The node's actor must keep running meanwhile.
  void Finish(Duration grace);

 private:
  void Admit(net::Caller caller);
  void Watch();
  // These two are called under the lock.
  void HangUpOnRevoked(std::vector<std::string> tokens);
  void HangUpOnSurplus();

  SharedNode& node_;
  SocketCarrier& carrier_;
  std::atomic<bool> finishing_ = false;
  std::atomic<bool> has_newcomers_ = false;  // Whose rights have yet to be checked against `tokens_`.
  std::vector<std::string> tokens_;
  net::Admission admission_;
};

}  // namespace kvtarn::node
