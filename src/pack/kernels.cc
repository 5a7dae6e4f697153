// Highway compiles this file once for each instruction set. Only its headers are used: its library spends
// 5 ms on timing a clock in every process that loads it.
//
// A unit's first eleven lines are hosts: each keeps its eleven bits in place, which leaves five bits free.
// The other five lines are guests. Guest g has its low five bits in host 2g, its next five in host 2g + 1,
// and its sign in bit 10 + g of the last host. No bit leaves its lane, so vectors of any width give the same
// words.
#include "pack/kernels.h"

#include <algorithm>
#include <bit>
#include <cstring>

#define HWY_COMPILE_ALL_ATTAINABLE
#define HWY_BROKEN_EMU128 1  // So that the last resort is HWY_SCALAR under every compiler.
#define HWY_DISABLED_TARGETS (HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pack/kernels.cc"
#include <hwy/foreach_target.h>  // It must come before Highway's other headers.
//
#include <hwy/cache_control.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace kvtarn::pack::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint16_t, kLineValues>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;
constexpr size_t kLanes = hn::MaxLanes(kTag);
constexpr size_t kHosts = kKeptWidth;
constexpr size_t kLines = kUnitValues / kLineValues;
constexpr size_t kUnitsAhead = 8;

HWY_INLINE Vector All(uint16_t value) { return hn::Set(kTag, value); }

HWY_INLINE Vector Read(const void* from) {
  Vector vector;
  std::memcpy(&vector.raw, from, kLanes * kValueBytes);
  return vector;
}

// One core has too few misses in flight without this. The address need not be valid.
template <size_t kCount>
HWY_INLINE void PrefetchLines(const std::byte* base, size_t offset) {
#pragma GCC unroll 16
  for (size_t line = 0; line < kCount; ++line) {
    const uintptr_t address = reinterpret_cast<uintptr_t>(base) + offset + line * kLineBytes;
    __builtin_prefetch(std::bit_cast<const void*>(address), 0, 2);
  }
}

HWY_INLINE void Write(Vector vector, void* to) { std::memcpy(to, &vector.raw, kLanes * kValueBytes); }

template <int kGuest>
HWY_INLINE void PackGuest(const uint16_t* values, std::byte* words, Vector& last_host) {
  const Vector guest = Read(values + (kHosts + kGuest) * kLineValues);
  const auto host = [&](size_t line, Vector share) HWY_ATTR {
    const Vector own = hn::And(Read(values + line * kLineValues), All(kKeptBits));
    Write(hn::OrAnd(own, share, All(kPatchedBits)), words + line * kLineBytes);
  };
  host(2 * kGuest, hn::ShiftLeft<10>(guest));
  host(2 * kGuest + 1, hn::ShiftLeft<5>(guest));
  last_host = hn::OrAnd(last_host, hn::ShiftRight<5 - kGuest>(guest), All(1 << (10 + kGuest)));
}

// Takes the bases from one unit, and marks the values that need a patch.
HWY_INLINE void Subtract(const std::byte* raw, const uint16_t* bases, uint16_t* values, uint32_t* marks) {
#pragma GCC unroll 4
  for (size_t line = 0; line < kLines; ++line) {
    uint32_t marked = 0;
    for (size_t lane = 0; lane < kLineValues; lane += kLanes) {
      const size_t at = line * kLineValues + lane;
      const Vector value = hn::Sub(Read(raw + at * kValueBytes), Read(bases + at));
      Write(value, values + at);
      uint64_t bits = 0;
      hn::StoreMaskBits(kTag, hn::Ne(hn::And(value, All(kPatchedBits)), hn::Zero(kTag)),
                        reinterpret_cast<uint8_t*>(&bits));
      marked |= static_cast<uint32_t>(bits) << lane;
    }
    marks[line] = marked;
  }
}

size_t PackUnits(const std::byte* raw, const uint16_t* const* bases, size_t units, std::byte* words,
                 uint16_t* patches, const std::byte* later) {
  HWY_ALIGN uint16_t values[kTileValues];
  uint32_t marks[kTileValues / kLineValues];
  for (size_t unit = 0; unit < units; ++unit) {
    PrefetchLines<kLines>(later, unit * kLines * kLineBytes);
    PrefetchLines<kHosts>(words, (unit + kUnitsAhead) * kHosts * kLineBytes);
    Subtract(raw + unit * kUnitValues * kValueBytes, bases[unit], values + unit * kUnitValues,
             marks + unit * kLines);
    for (size_t lane = 0; lane < kLineValues; lane += kLanes) {
      const uint16_t* from = values + unit * kUnitValues + lane;
      std::byte* to = words + (unit * kUnitWords + lane) * kValueBytes;
      Vector last_host = hn::And(Read(from + (kHosts - 1) * kLineValues), All(kKeptBits));
      PackGuest<0>(from, to, last_host);
      PackGuest<1>(from, to, last_host);
      PackGuest<2>(from, to, last_host);
      PackGuest<3>(from, to, last_host);
      PackGuest<4>(from, to, last_host);
      Write(last_host, to + (kHosts - 1) * kLineBytes);
    }
  }

  // First the places. Writing a few whether or not they are marked saves a branch that cannot be predicted.
  size_t count = 0;
  for (size_t first = 0; first < units * kUnitValues; first += 64) {
    uint64_t marked = 0;
    std::memcpy(&marked, marks + first / kLineValues, sizeof marked);
    uint16_t* place = patches + count;
    count += hwy::PopCount(marked);
    do {
#pragma GCC unroll 4
      for (size_t i = 0; i < kPatchSlack; ++i, marked &= marked - 1)
        *place++ = static_cast<uint16_t>(first + std::countr_zero(marked));
    } while (marked != 0);
  }
#pragma GCC unroll 4
  for (size_t i = 0; i < count; ++i) patches[i] |= (values[patches[i]] & kPatchedBits) << 1;
  return count;
}

HWY_INLINE void Deliver(Vector kept, size_t line, const uint16_t* bases, uint16_t* values) {
  Write(hn::Add(kept, Read(bases + line * kLineValues)), values + line * kLineValues);
}

template <int kGuest>
HWY_INLINE void UnpackGuest(const std::byte* words, Vector last_host, const uint16_t* bases,
                            uint16_t* values) {
  const Vector low = Read(words + 2 * kGuest * kLineBytes);
  const Vector high = Read(words + (2 * kGuest + 1) * kLineBytes);
  Deliver(hn::And(low, All(kKeptBits)), 2 * kGuest, bases, values);
  Deliver(hn::And(high, All(kKeptBits)), 2 * kGuest + 1, bases, values);
  Vector guest = hn::And(hn::ShiftRight<10>(low), All(kPatchedBits >> 10));
  guest = hn::OrAnd(guest, hn::ShiftRight<5>(high), All(kPatchedBits >> 5));
  guest = hn::OrAnd(guest, hn::ShiftLeft<5 - kGuest>(last_host), All(0x8000));
  Deliver(guest, kHosts + kGuest, bases, values);
}

void UnpackUnits(const std::byte* words, const uint16_t* const* all_bases, size_t units,
                 uint16_t* all_values) {
  for (size_t unit = 0; unit < units; ++unit) {
    PrefetchLines<kHosts>(words, (unit + kUnitsAhead) * kHosts * kLineBytes);
    for (size_t lane = 0; lane < kLineValues; lane += kLanes) {
      const std::byte* from = words + (unit * kUnitWords + lane) * kValueBytes;
      const uint16_t* bases = all_bases[unit] + lane;
      uint16_t* values = all_values + unit * kUnitValues + lane;
      const Vector last_host = Read(from + (kHosts - 1) * kLineBytes);
      Deliver(hn::And(last_host, All(kKeptBits)), kHosts - 1, bases, values);
      UnpackGuest<0>(from, last_host, bases, values);
      UnpackGuest<1>(from, last_host, bases, values);
      UnpackGuest<2>(from, last_host, bases, values);
      UnpackGuest<3>(from, last_host, bases, values);
      UnpackGuest<4>(from, last_host, bases, values);
    }
  }
}

HWY_INLINE Vector Exponent(const uint16_t* values) {
  return hn::ShiftRight<kExponentShift + 1>(hn::ShiftLeft<1>(Read(values)));
}

// A base lies a fixed way under the mean exponent. So that zeros and one huge value do not move that far,
// each exponent counts as near the second largest.
void ChooseBases(const uint16_t* lines, size_t count, uint8_t* bases) {
  constexpr uint16_t kMostBelow = 10;
  constexpr uint16_t kMostAbove = 2;
  constexpr size_t kUnderMean = 4;
  const auto under_mean = static_cast<uint16_t>(count * kUnderMean);
  uint16_t sums[kLineValues];
  for (size_t lane = 0; lane < kLineValues; lane += kLanes) {
    Vector largest = hn::Zero(kTag);
    Vector second = largest;
    for (size_t i = 0; i < count; ++i) {
      const Vector exponent = Exponent(lines + i * kLineValues + lane);
      second = hn::Max(second, hn::Min(largest, exponent));
      largest = hn::Max(largest, exponent);
    }
    const Vector least = hn::SaturatedSub(second, All(kMostBelow));
    const Vector most = hn::Add(second, All(kMostAbove));
    Vector sum = hn::Zero(kTag);
    for (size_t i = 0; i < count; ++i)
      sum = hn::Add(sum, hn::Clamp(Exponent(lines + i * kLineValues + lane), least, most));
    Write(hn::SaturatedSub(sum, All(under_mean)), sums + lane);
  }
  const uint64_t inverse = (uint64_t{1} << 32) / count + 1;
  for (size_t lane = 0; lane < kLineValues; ++lane)
    bases[lane] = static_cast<uint8_t>(sums[lane] * inverse >> 32);
}

void FetchBytes(const std::byte* from, size_t bytes, void* to) {
  auto* const into = static_cast<std::byte*>(to);
  const size_t end = bytes - bytes % kLineBytes;
  for (size_t at = 0; at < end; at += kLineBytes) {
    PrefetchLines<1>(from, at + kUnitsAhead * kLines * kLineBytes);
    for (size_t lane = 0; lane < kLineBytes; lane += kLanes * kValueBytes)
      Write(Read(from + at + lane), into + at + lane);
  }
  if (end < bytes) std::memcpy(into + end, from + end, bytes - end);
}

void StreamBytes(const std::byte* from, size_t bytes, std::byte* to) {
  constexpr hn::CappedTag<uint32_t, kLineBytes / sizeof(uint32_t)> kWide;
  const size_t head = std::min(bytes, -reinterpret_cast<uintptr_t>(to) % kLineBytes);
  const size_t end = bytes - (bytes - head) % kLineBytes;
  if (head > 0) std::memcpy(to, from, head);
#pragma GCC unroll 4
  for (size_t at = head; at < end; at += hn::Lanes(kWide) * sizeof(uint32_t)) {
    hn::Vec<decltype(kWide)> vector;
    std::memcpy(&vector.raw, from + at, sizeof vector.raw);
    hn::Stream(vector, kWide, reinterpret_cast<uint32_t*>(to + at));
  }
  if (end < bytes) std::memcpy(to + end, from + end, bytes - end);
}

}  // namespace

Kernels Table() {
  return {hwy::TargetName(HWY_TARGET), PackUnits, UnpackUnits, ChooseBases, FetchBytes, StreamBytes};
}

}  // namespace kvtarn::pack::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kvtarn::pack {

void StreamFence() { hwy::FlushStream(); }

std::span<const Kernels> SupportedKernels() {
  struct List {
    Kernels kernels[4];
    size_t count = 0;
  };
  static const List list = [] {
    List found;
#if HWY_ARCH_X86
    const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
    if (has_avx2 && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
        __builtin_cpu_supports("avx512dq"))
      found.kernels[found.count++] = N_AVX3::Table();
    if (has_avx2) found.kernels[found.count++] = N_AVX2::Table();
    if (__builtin_cpu_supports("ssse3")) found.kernels[found.count++] = N_SSSE3::Table();
#elif HWY_ARCH_ARM_A64
    found.kernels[found.count++] = N_NEON::Table();
#endif
    found.kernels[found.count++] = N_SCALAR::Table();
    return found;
  }();
  return {list.kernels, list.count};
}

}  // namespace kvtarn::pack
#endif
