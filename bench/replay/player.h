// One client process of a replay.
//
// The loop is open: a request's clock starts at its scheduled arrival, whatever is still in flight, and stops
// in the store's callback. Bytes are checked after that, on a thread of their own.
#pragma once

#include <atomic>
#include <cstdint>

#include "bench/replay/plan.h"
#include "bench/stores/store.h"

namespace kvtarn::bench {

// What all the players share: what they have done so far, for the progress line, and when to stop.
struct Tally {
  std::atomic<uint64_t> offered_bytes = 0;
  std::atomic<uint64_t> restored_bytes = 0;
  std::atomic<uint64_t> errors = 0;
  std::atomic<Instant> end = kNever;  // Requests that arrive after this are left out.
};

struct Stage {
  Store& store;
  const Tape& tape;
  std::span<std::byte> buffers;  // Enough for the longest prompt.
  Tally& tally;
  Instant start;
  Instant warmed_up;
  Duration timeout;
  Duration wait = {};  // For chunks that are being written.
};

// Returns the script's samples filled in, and the CPU spent since the warm-up as "client" and "harness".
Record Play(Script script, const Stage& stage);

// Times one-chunk restores of these sizes, one at a time. The ids are made from `run`. Returns the record's
// `idle_` fields.
Record TimeLoneRestores(std::span<const uint32_t> sizes, uint64_t run, const Stage& stage);

}  // namespace kvtarn::bench
