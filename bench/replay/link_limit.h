// The link limit: how long restores would wait if nothing but their own server's link held them up.
//
// Each link carries only its own server's restores, one after another in order of arrival, at TCP's payload
// rate. On N servers, 1/N of the bytes are on the server itself and cost nothing. A request that restores
// nothing does not wait. No store that spreads chunks evenly can do much better, so this is the yardstick.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "bench/replay/samples.h"

namespace kvtarn::bench {

// Payload, in one direction of one link.
double LinkBytesPerS(const Setup& setup);
// The share of a restore's or a Put's bytes that crosses links.
double RemoteShare(const Setup& setup);
// What a request restored; or if it failed, what an ideal LRU would have held.
double WantedBytes(const Sample& sample);

class LinkLimit {
 public:
  // `bytes` says how much each request restores.
  LinkLimit(const Setup& setup, Samples samples, const std::function<double(const Sample&)>& bytes);
  // For the hits that the run had.
  LinkLimit(const Setup& setup, Samples samples);

  // For one of the samples that this was made from.
  double Ms(const Sample& sample) const { return waits_ms_.at(&sample); }
  std::vector<double> EachMs(const Samples& samples) const;
  double P99Ms(const Samples& samples) const { return Percentile(EachMs(samples), 0.99); }

 private:
  absl::flat_hash_map<const Sample*, double> waits_ms_;
};

}  // namespace kvtarn::bench
