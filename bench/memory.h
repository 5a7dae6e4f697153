// Memory for payload, set up so that no page fault lands inside a measurement.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

namespace kvtarn::bench {

// Private memory on huge pages where the system has them, with every page already touched.
class Prefaulted {
 public:
  explicit Prefaulted(size_t size_bytes);
  ~Prefaulted();
  Prefaulted(const Prefaulted&) = delete;
  Prefaulted& operator=(const Prefaulted&) = delete;

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

// Lends out chunks of a fixed range, lowest address first. Not thread-safe.
class Arena {
 public:
  explicit Arena(std::span<std::byte> range) : free_{{range.data(), range.size()}} {}

  // What `count` chunks take up. An arena of this size can lend them whenever nothing else is out.
  static uint64_t Footprint(size_t count, size_t chunk_bytes);

  // All of them or none.
  std::optional<std::vector<std::span<std::byte>>> Take(size_t count, size_t chunk_bytes);
  void Return(std::span<std::byte> chunk);

 private:
  std::map<std::byte*, size_t> free_;  // No two are adjacent.
};

// What the system could hand out now without swapping.
uint64_t AvailableMemoryBytes();

}  // namespace kvtarn::bench
