// The asker's side of wire/payload.proto: one transfer, over a connection that it has to itself.
#pragma once

#include <atomic>

#include "peer/link.h"
#include "peer/mover.h"

namespace kvtarn {

// While it runs, a worker owns all but the atomics, the signal and the stream's Abort.
struct Exchange {
  Transfer transfer;
  std::vector<PartResult> results;      // One for each part.
  std::shared_ptr<net::Stream> stream;  // Null while it waits for a connection.
  bool same_host = false;

  net::Signal signal;  // Raise it after aborting the stream.
  std::atomic<uint64_t> moved_bytes = 0;
  std::atomic<bool> awaits_turn = false;
  // These three are its Reminders.
  std::atomic<uint32_t> reminders = 0;
  std::atomic<bool> told_to_wait = false;
  std::atomic<uint64_t> node_bytes_per_s = 0;
};

// Returns whether the connection is fit for another transfer.
net::Task<bool> RunExchange(Exchange& exchange, Link& link);

}  // namespace kvtarn
