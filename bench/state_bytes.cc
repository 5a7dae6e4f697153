#include "bench/state_bytes.h"

#include <boost/math/special_functions/erf.hpp>

#include <bit>
#include <cmath>
#include <numbers>
#include <vector>

#include "bench/tape.h"

namespace kvtarn::bench {
namespace {

// The standard deviations of the scales, in powers of two.
constexpr float kPlaneSpread = 0.8;
constexpr float kChannelSpread = 0.95;
constexpr float kTokenSpread = 0.45;

// By 16 random bits.
std::vector<float> Normals() {
  std::vector<float> normals(1 << 16);
  for (size_t i = 0; i < normals.size(); ++i) {
    const double share = (static_cast<double>(i) + 0.5) / static_cast<double>(normals.size());
    normals[i] = static_cast<float>(std::numbers::sqrt2 * boost::math::erf_inv(2 * share - 1));
  }
  return normals;
}

}  // namespace

void FillWithState(std::span<uint16_t> values) {
  const std::vector<float> normals = Normals();
  const auto scale = [&](float spread, uint64_t of) {
    return std::exp2(spread * normals[Mix(~of) & 0xffff]);
  };
  std::vector<float> channels(kStatePlanes * kStateRow);
  for (size_t i = 0; i < channels.size(); ++i)
    channels[i] = scale(kPlaneSpread, channels.size() + i / kStateRow) * scale(kChannelSpread, i);

  float token = 0;
  uint64_t bits = 0;
  for (size_t i = 0; i < values.size(); ++i, bits >>= 16) {
    if (i % kStateRow == 0) token = scale(kTokenSpread, 2 * channels.size() + i);
    if (i % 4 == 0) bits = Mix(i);
    const size_t plane = i / (kStateBlockTokens * kStateRow) % kStatePlanes;
    const float value = normals[bits & 0xffff] * token * channels[plane * kStateRow + i % kStateRow];
    values[i] = static_cast<uint16_t>(std::bit_cast<uint32_t>(value) >> 16);
  }
}

}  // namespace kvtarn::bench
