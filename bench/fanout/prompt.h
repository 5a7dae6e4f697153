// A prompt whose bytes lie on the tape: publishing it, and asking the pool where it is.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <string>
#include <vector>

#include "bench/pool.h"
#include "bench/tape.h"

namespace kvtarn::bench {

struct Prompt {
  // Prompts of one run that differ in `name` have no chunk in common.
  Prompt(uint64_t run, uint64_t name, uint32_t chunks, uint64_t bytes_each);
  uint64_t bytes() const { return ids.size() * chunk_bytes; }

  std::vector<uint64_t> ids;
  std::vector<std::string> keys;
  uint64_t chunk_bytes;
};

// Offers again what is refused, for as long as the pool takes something each time.
absl::Status Publish(Client& client, const Tape& tape, const Prompt& prompt,
                     std::span<const std::string> prefix = {});

struct Whereabouts {
  std::map<std::string, uint32_t> holders;  // How many replicas each node has, by its name.
  double on_ssd_share = 0;
  std::string leader;  // The address of the server that leads the first chunk's shard.
};

// This does not count as a use of the prompt. It fails if a chunk is not cached.
absl::StatusOr<Whereabouts> Locate(const Pool& pool, const Prompt& prompt);

}  // namespace kvtarn::bench
