// A seeded source of randomness. Logic is handed one, so that the simulator can replay it.
#pragma once

#include <cstdint>
#include <random>

#include "base/time.h"

namespace kvtarn {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t Next() { return engine_(); }
  // In [0, bound), or zero if that is empty.
  uint64_t Below(uint64_t bound) { return static_cast<uint64_t>((__uint128_t{Next()} * bound) >> 64); }
  // In [0, 1).
  double Fraction() { return static_cast<double>(Next() >> 11) * 0x1.0p-53; }
  bool Chance(double probability) { return Fraction() < probability; }
  // Between half and the whole of `duration`, to keep a crowd from acting in step.
  Duration Jitter(Duration duration) { return duration - Duration(Below(duration.count() / 2)); }

  template <typename Id>
  Id NewId() {
    return Id{Next() | 1};
  }

 private:
  std::mt19937_64 engine_;
};

// A seed from the operating system. For shells only.
inline uint64_t FreshSeed() {
  std::random_device device;
  return (uint64_t{device()} << 32) | device();
}

}  // namespace kvtarn
