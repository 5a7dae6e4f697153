// How fast one server restores or publishes when it does nothing else, beside plain streams.
//
// The server has no node, so every byte crosses its link. Its client processes work in *rounds*: all begin
// one call together, and the round ends with the last. Between rounds the clock stops, and every byte is
// checked.
#pragma once

#include "bench/fleet.h"
#include "bench/report.h"
#include "bench/stores/store.h"
#include "bench/usage.h"

namespace kvtarn::bench {

// Restores take so many prompts in turn, so that the largest are not in the processor's cache.
inline constexpr uint64_t kRestoredPrompts = 4;

struct RateOptions {
  bool publishes = false;
  bool in_turns = false;  // A prompt is published as an agent's grows, by one to four chunks in each call.
  uint32_t nodes = 8;
  uint32_t clients = 1;
  uint32_t chunks = 64;  // In a round. The clients share them.
  uint64_t chunk_bytes = 16 << 20;
  Duration length = 3s;
  Duration round_trip{};
  uint32_t foreign_streams = 0;
  double flow_gbit_per_s = 0;  // A cap on each connection's payload. Zero is none.
  // A command that stands in for the client process, as caller.py does, and how it reaches the pool.
  std::string caller;
  ClientOptions callers_client;

  // The nodes' servers come first, then the clients', then the two at the other end of the foreign streams.
  int fleet_size() const { return static_cast<int>(nodes) + 3; }
};

absl::StatusOr<Report> MeasureRate(const RateOptions& options, const Fleet& fleet, const StoreOpener& open,
                                   const std::vector<Server>& servers);

}  // namespace kvtarn::bench
