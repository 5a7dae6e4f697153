// Overloads a metadata server. While this lives, each frame costs the server time, and waits for it in the
// real Inbox, beside a crowd's lookups that come faster than they can be served.
#pragma once

#include "net/inbox.h"
#include "sim/network.h"

namespace kvtarn::sim {

// The server must run throughout. The crowd's frames take its time, and are not answered.
class Strain {
 public:
  // The crowd alone would keep `load` such servers busy.
  Strain(Scheduler& scheduler, Network& network, Process& server, double load);
  ~Strain();
  Strain(const Strain&) = delete;

 private:
  void Add(const Packet& packet);
  void TakeTurn();

  Scheduler& scheduler_;
  Network& network_;
  Process& server_;
  const double load_;
  net::Inbox inbox_{[] {}};
  // Each packet is a line of its own, so none is ever full. They are numbered from one.
  std::deque<Packet> packets_;
  double crowds_frames_due_ = 0;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);
};

}  // namespace kvtarn::sim
