#include "bench/memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <new>
#include <string>

namespace kvtarn::bench {
namespace {

constexpr size_t kPageBytes = 4096;

size_t WholePages(size_t size_bytes) { return (size_bytes + kPageBytes - 1) / kPageBytes * kPageBytes; }

}  // namespace

Prefaulted::Prefaulted(size_t size_bytes) {
  size_bytes = std::max(size_bytes, kPageBytes);
  void* start = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  madvise(start, size_bytes, MADV_HUGEPAGE);
  bytes_ = {static_cast<std::byte*>(start), size_bytes};
  for (size_t at = 0; at < size_bytes; at += kPageBytes) bytes_[at] = std::byte{1};
}

Prefaulted::~Prefaulted() { munmap(bytes_.data(), bytes_.size()); }

uint64_t Arena::Footprint(size_t count, size_t chunk_bytes) { return count * WholePages(chunk_bytes); }

std::optional<std::vector<std::span<std::byte>>> Arena::Take(size_t count, size_t chunk_bytes) {
  const size_t stride = WholePages(chunk_bytes);
  size_t room = 0;
  for (const auto& [start, size] : free_) room += size / stride;
  if (room < count) return std::nullopt;

  std::vector<std::span<std::byte>> chunks;
  for (auto gap = free_.begin(); chunks.size() < count;) {
    auto [start, size] = std::pair<std::byte*, size_t>(*gap);
    gap = free_.erase(gap);
    for (; size >= stride && chunks.size() < count; start += stride, size -= stride) {
      chunks.emplace_back(start, chunk_bytes);
    }
    if (size > 0) free_.emplace_hint(gap, start, size);
  }
  return chunks;
}

void Arena::Return(std::span<std::byte> chunk) {
  size_t size = WholePages(chunk.size());
  if (auto after = free_.extract(chunk.data() + size)) size += after.mapped();
  const auto next = free_.lower_bound(chunk.data());
  if (next != free_.begin()) {
    auto& [start, size_before] = *std::prev(next);
    if (start + size_before == chunk.data()) {
      size_before += size;
      return;
    }
  }
  free_.emplace_hint(next, chunk.data(), size);
}

uint64_t AvailableMemoryBytes() {
  std::ifstream table("/proc/meminfo");
  uint64_t kib = 0;
  for (std::string word; table >> word;) {
    if (word == "MemAvailable:" && table >> kib) return kib * 1024;
  }
  return static_cast<uint64_t>(sysconf(_SC_AVPHYS_PAGES)) * kPageBytes;
}

}  // namespace kvtarn::bench
