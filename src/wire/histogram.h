// Counting durations into a wire::Histogram. Every histogram has the same buckets, so they can be added up.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "wire/common.pb.h"

namespace kvtarn {

// The longest duration in each bucket. One more bucket takes the rest.
inline constexpr std::array<Duration, 28> kBucketBounds = {
    25us, 50us,   100us, 250us, 500us, 1ms,  2500us, 5ms,  10ms,  25ms,  50ms, 100ms, 250ms, 500ms,
    1s,   2500ms, 5s,    10s,   30s,   1min, 2min,   5min, 10min, 30min, 1h,   3h,    12h,   48h};

inline void Observe(wire::Histogram& histogram, Duration duration) {
  const auto bucket =
      static_cast<int>(std::ranges::lower_bound(kBucketBounds, duration) - kBucketBounds.begin());
  if (histogram.counts_size() <= bucket) histogram.mutable_counts()->Resize(bucket + 1, 0);
  histogram.set_counts(bucket, histogram.counts(bucket) + 1);
  histogram.set_sum_us(histogram.sum_us() + ToMicros(duration));
}

inline void AddTo(wire::Histogram& total, const wire::Histogram& part) {
  total.mutable_counts()->Resize(std::max(total.counts_size(), part.counts_size()), 0);
  for (int i = 0; i < part.counts_size(); ++i) total.set_counts(i, total.counts(i) + part.counts(i));
  total.set_sum_us(total.sum_us() + part.sum_us());
}

}  // namespace kvtarn
