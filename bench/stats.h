// Arithmetic that every benchmark needs.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "base/time.h"

namespace kvtarn::bench {

// The wait of a call that failed.
inline constexpr double kInfinite = std::numeric_limits<double>::infinity();
inline constexpr double kGB = 1e9;

// The smallest value that at least this fraction of the values do not exceed. Zero if there are none.
inline double Percentile(std::vector<double> values, double fraction) {
  if (values.empty()) return 0;
  const auto rank = static_cast<size_t>(std::ceil(fraction * static_cast<double>(values.size()) - 1e-9));
  const auto nth = values.begin() + static_cast<ptrdiff_t>(std::clamp<size_t>(rank, 1, values.size()) - 1);
  std::ranges::nth_element(values, nth);
  return *nth;
}

// Zero if the whole is.
inline double Ratio(double part, double whole) { return whole == 0 ? 0 : part / whole; }

inline double ToMillis(Duration duration) { return ToSeconds(duration) * 1e3; }
inline Duration FromSeconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace kvtarn::bench
