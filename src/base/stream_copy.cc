#include "base/stream_copy.h"

#include <algorithm>
#include <cstdint>
#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace kvtarn {

#if defined(__x86_64__)

namespace {

constexpr size_t kLineBytes = 64;

[[gnu::target("avx512f")]] void CopyLinesWide(const std::byte* from, std::byte* to, size_t bytes) {
  for (size_t at = 0; at < bytes; at += sizeof(__m512i)) {
    _mm512_stream_si512(reinterpret_cast<__m512i*>(to + at), _mm512_loadu_si512(from + at));
  }
}

void CopyLines(const std::byte* from, std::byte* to, size_t bytes) {
  for (size_t at = 0; at < bytes; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
  }
}

}  // namespace

void StreamCopy(std::span<const std::byte> from, std::byte* to) {
  const size_t head = std::min(from.size(), -reinterpret_cast<uintptr_t>(to) % kLineBytes);
  const size_t lines = (from.size() - head) / kLineBytes * kLineBytes;
  std::memcpy(to, from.data(), head);
  (__builtin_cpu_supports("avx512f") ? CopyLinesWide : CopyLines)(from.data() + head, to + head, lines);
  std::memcpy(to + head + lines, from.data() + head + lines, from.size() - head - lines);
  _mm_sfence();
}

#else

void StreamCopy(std::span<const std::byte> from, std::byte* to) { std::memcpy(to, from.data(), from.size()); }

#endif

}  // namespace kvtarn
