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
#include "bench/stores/store.h"
#include "bench/usage.h"

namespace kvtarn::bench {

class Reference {
 public:
  // The servers are a crew, and run until this object is destroyed.
  static absl::StatusOr<Reference> Start(const Tape& tape, int servers, uint64_t memory_bytes);

  StoreOpener Opener(int replicas) const;
  std::vector<Server> servers() const;

 private:
  std::vector<std::string> addresses_;
  std::unique_ptr<Crew> crew_;
};

}  // namespace kvtarn::bench
