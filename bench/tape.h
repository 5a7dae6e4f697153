// The bytes that benchmarks store: a function of the chunk's id, so that any reader can check them.
//
// Imagine a tape of 64-bit words, no two alike, each computed from its position. A chunk is the stretch that
// begins where its id points. So a writer publishes straight from the tape, at no cost that could be mistaken
// for the store's, and a reader checks by arithmetic, without reading the tape.
#pragma once

#include <cstdint>
#include <span>

#include "bench/memory.h"

namespace kvtarn::bench {

// Scrambles a number. No two give the same.
uint64_t Mix(uint64_t value);

class Tape {
 public:
  // A tape of state (state_bytes.h) packs as real state does. Its chunks begin with a block, and are checked
  // against the tape itself.
  enum class Kind { kRandom, kState };

  // Chunks begin within the first `spread_bytes`, on which writers and readers must agree. Make that larger
  // than the processor's cache, or writers will find their bytes there. Forked processes share one tape.
  Tape(uint64_t spread_bytes, uint64_t largest_chunk_bytes, Kind kind = Kind::kRandom);

  std::span<const std::byte> Chunk(uint64_t id, size_t size_bytes) const {
    return bytes().subspan(OffsetOf(id), size_bytes);
  }
  uint64_t OffsetOf(uint64_t id) const;
  std::span<const std::byte> bytes() const { return memory_.bytes(); }

  // Whether every byte of `buffer` is the chunk's. If so it spoils each page of the buffer, or a store could
  // pass the next check of that chunk by writing nothing.
  bool CheckAndSpoil(uint64_t id, std::span<std::byte> buffer) const;

 private:
  uint64_t alignment_bytes() const;

  Kind kind_;
  uint64_t spread_bytes_;
  Prefaulted memory_;
};

}  // namespace kvtarn::bench
