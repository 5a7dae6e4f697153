// Keeps the regions and sockets of near copies from forked children. A child that had them would keep a dead
// node's pages, a dead rank's slots or a dead keeper's place, for as long as it lived.
#pragma once

#include <mutex>

#include "net/socket.h"

namespace kvtarn::near {

// fork() waits while one exists. Hold it from before a descriptor is made until it has been withheld, and
// around nothing that waits. They do not nest.
class NoFork {
 public:
  NoFork();

  // A forked child closes this descriptor, if it is still of the same file by then. It may be invalid.
  net::Fd Withhold(int descriptor) const;

 private:
  const std::lock_guard<std::mutex> lock_;
};

}  // namespace kvtarn::near
