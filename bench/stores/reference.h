// The best that plain sockets do with a replay's bytes: eight blocking streams to each client, a perfect LRU
// that costs nothing, no metadata and no checksum.
//
// The servers store nothing. They serve reads from the tape, and receive writes into memory of a node's size.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <vector>

#include "bench/crew.h"
#include "bench/fleet.h"
#include "bench/stores/store.h"
#include "bench/usage.h"
#include "net/socket.h"

namespace kvtarn::bench {

class Reference {
 public:
  // The servers are a crew, and run until this object is destroyed. With a fleet, one is on each of its
  // servers.
  static absl::StatusOr<Reference> Start(const Tape& tape, int servers, uint64_t memory_bytes,
                                         const Fleet* fleet);
  // For a run in parts: starts only the server at `addresses[here]`, and leaves the rest to the other parts.
  // With a fleet it starts one on each of its servers, and the parts take the addresses in turn.
  static absl::StatusOr<Reference> StartOneOf(const Tape& tape, std::vector<std::string> addresses,
                                              size_t here, uint64_t memory_bytes, const Fleet* fleet);

  // The rate is zero where there are no links.
  StoreOpener Opener(int replicas, double link_gbit_per_s) const;
  std::vector<Server> servers() const;

 private:
  absl::Status Serve(const Tape& tape, const std::vector<net::Fd>& listeners, uint64_t memory_bytes);

  std::vector<std::string> addresses_;
  size_t first_ = 0;  // The first of them that is served here.
  std::unique_ptr<Crew> crew_;
};

}  // namespace kvtarn::bench
