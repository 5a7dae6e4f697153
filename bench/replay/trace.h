// Traffic to replay: which prompts arrive when. docs/benchmarks.md gives the file format.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <iosfwd>
#include <optional>
#include <vector>

#include "base/time.h"

namespace kvtarn::bench {

struct Request {
  Duration arrival{};
  std::vector<uint64_t> ids;  // Each names a chunk together with its whole prefix.
  uint32_t chunk_bytes = 0;
  std::optional<uint32_t> client;

  uint64_t size_bytes() const { return uint64_t{chunk_bytes} * ids.size(); }
};

// In order of arrival.
using Trace = std::vector<Request>;

// The first request arrives at zero. An error names the line and says what is wrong with it.
absl::StatusOr<Trace> ReadTrace(std::istream& lines, uint32_t default_chunk_bytes);
absl::StatusOr<Trace> LoadTrace(const std::string& path, uint32_t default_chunk_bytes);
void WriteTrace(const Trace& trace, std::ostream& lines);

// What the trace offers: each chunk of each prompt is either restored or published.
uint64_t OfferedBytes(const Trace& trace);

// Stretches or squeezes time, so that the trace offers this load on average.
void Pace(Trace& trace, double gbit_per_s);

// Multiplies the size of every chunk.
void Scale(Trace& trace, double factor);

// Gives each request that names no client one of `clients`, of which client c is on server c % `servers`. As
// behind a router that keeps sessions, a conversation begins anywhere, and that share of its turns go where
// the last one went. A request's server does not depend on `clients`.
inline constexpr double kUsualStickiness = 0.9;
void Route(Trace& trace, uint32_t servers, uint32_t clients, double stickiness = kUsualStickiness);

// A surge lasts for this part of a run.
inline constexpr double kSurgeFrom = 0.4;
inline constexpr double kSurgeUntil = 0.6;

// Squeezes the middle of the trace, so that the load there is `factor` times what it is before and after.
void Surge(Trace& trace, double factor);
// How many times longer the trace was before that.
inline double SurgeStretch(double factor) { return 1 + (factor - 1) * (kSurgeUntil - kSurgeFrom); }

// Drops the requests after the one that reaches either limit.
void Shorten(Trace& trace, double most_bytes, Duration longest);

}  // namespace kvtarn::bench
