// The bounds on what a client may ask of a pool. kvtarn/client.h includes this.
#pragma once

#include <cstddef>

namespace kvtarn {

inline constexpr size_t kMaxKeyBytes = 512;
inline constexpr size_t kMaxObjectBytes = size_t{256} << 20;
inline constexpr size_t kMaxKeysPerCall = 16384;
inline constexpr int kMaxReplicas = 3;
inline constexpr int kMaxParities = 2;

}  // namespace kvtarn
