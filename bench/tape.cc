#include "bench/tape.h"

#include <algorithm>
#include <cstring>

#include "bench/state_bytes.h"

namespace kvtarn::bench {
namespace {

using Line = uint64_t __attribute__((vector_size(32)));
constexpr size_t kLineWords = sizeof(Line) / sizeof(uint64_t);
constexpr size_t kAlignmentBytes = 64;
constexpr size_t kSpoilEveryBytes = 4096;
constexpr uint64_t kStep = 0x9e3779b97f4a7c15;
constexpr int kFold = 29;

uint64_t Word(uint64_t position) { return position * kStep ^ (position * kStep >> kFold); }

// Whether whole lines equal the tape from word `position` on: Word, four at a time.
[[gnu::always_inline]] inline bool LinesMatchInline(uint64_t position, const std::byte* data, size_t lines) {
  Line product = (Line{0, 1, 2, 3} + position) * kStep;
  Line difference{};
  for (size_t i = 0; i < lines; ++i, product += kLineWords * kStep) {
    Line line;
    std::memcpy(&line, data + i * sizeof(Line), sizeof(Line));
    difference |= line ^ product ^ (product >> kFold);
  }
  return (difference[0] | difference[1] | difference[2] | difference[3]) == 0;
}

#ifdef __x86_64__
[[gnu::target("avx2")]] bool LinesMatchAvx2(uint64_t position, const std::byte* data, size_t lines) {
  return LinesMatchInline(position, data, lines);
}
#endif

bool LinesMatch(uint64_t position, const std::byte* data, size_t lines) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return LinesMatchAvx2(position, data, lines);
#endif
  return LinesMatchInline(position, data, lines);
}

}  // namespace

uint64_t Mix(uint64_t value) {
  for (int round = 0; round < 3; ++round) value = Word(value + 1);
  return value;
}

Tape::Tape(uint64_t spread_bytes, uint64_t largest_chunk_bytes, Kind kind)
    : kind_(kind),
      spread_bytes_(std::max(spread_bytes, alignment_bytes())),
      memory_(spread_bytes_ + largest_chunk_bytes + sizeof(uint64_t)) {
  if (kind_ == Kind::kState) {
    FillWithState({reinterpret_cast<uint16_t*>(memory_.bytes().data()), memory_.bytes().size() / 2});
    return;
  }
  auto* words = reinterpret_cast<uint64_t*>(memory_.bytes().data());
  const size_t count = memory_.bytes().size() / sizeof(uint64_t);
  for (size_t i = 0; i < count; ++i) words[i] = Word(i);
}

uint64_t Tape::alignment_bytes() const { return kind_ == Kind::kState ? kStateBlockBytes : kAlignmentBytes; }

uint64_t Tape::OffsetOf(uint64_t id) const {
  return Mix(id) % (spread_bytes_ / alignment_bytes()) * alignment_bytes();
}

bool Tape::CheckAndSpoil(uint64_t id, std::span<std::byte> buffer) const {
  const size_t lines = kind_ == Kind::kRandom ? buffer.size() / sizeof(Line) : 0;
  const size_t tail = lines * sizeof(Line);
  const bool right =
      LinesMatch(OffsetOf(id) / sizeof(uint64_t), buffer.data(), lines) &&
      std::memcmp(buffer.data() + tail, Chunk(id, buffer.size()).data() + tail, buffer.size() - tail) == 0;
  for (size_t at = 0; right && at < buffer.size(); at += kSpoilEveryBytes) buffer[at] = ~buffer[at];
  return right;
}

}  // namespace kvtarn::bench
