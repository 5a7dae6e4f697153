// Plain TCP streams between a fleet's servers: the most that its links, cores and memory carry.
//
// They go from cold memory to cold memory, with no request and no pause. Senders lend their pages, and
// receivers sum the bytes on their way, which is the least that a store that verifies its reads must do.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "bench/crew.h"
#include "bench/rate/delay_line.h"
#include "bench/usage.h"

namespace kvtarn::bench {

// They flow until this is destroyed.
class Streams {
 public:
  // One for each of `ways`. Each end is a process, since threads would contend for their pages.
  static absl::StatusOr<std::unique_ptr<Streams>> Start(const Fleet& fleet, const std::vector<Way>& ways);

  uint64_t received_bytes() const { return *received_bytes_; }
  double cpu_seconds() const;

 private:
  Streams() = default;

  Shared<std::atomic<uint64_t>> received_bytes_;
  std::unique_ptr<Crew> crew_;
};

}  // namespace kvtarn::bench
