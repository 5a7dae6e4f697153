#include "node/shell/memory/arena.h"

#include <absl/strings/str_cat.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/parallel.h"
#include "base/units.h"
#include "net/lender.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kHugePageBytes = 2 << 20;
constexpr uint64_t kBytesPerTouch = 128 << 20;

}  // namespace

absl::StatusOr<std::unique_ptr<Arena>> Arena::Map(uint64_t size_bytes) {
  const uint64_t mapped_bytes = size_bytes + kHugePageBytes;
  void* address = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return absl::ResourceExhaustedError(absl::StrCat("cannot get ", FormatSize(size_bytes), " of memory (",
                                                     std::strerror(errno), "); lower --memory"));
  }
  // All are only wishes. Two keep users' data out of core dumps and child processes.
  madvise(address, mapped_bytes, MADV_NOHUGEPAGE);
  madvise(address, mapped_bytes, MADV_DONTDUMP);
  madvise(address, mapped_bytes, MADV_DONTFORK);

  const std::span mapping(static_cast<std::byte*>(address), mapped_bytes);
  const auto bytes = mapping.subspan(-reinterpret_cast<uintptr_t>(address) % kHugePageBytes, size_bytes);
  // A huge page that reached beyond the bytes would take more memory than was asked for.
  madvise(bytes.data(), bytes.size(), MADV_HUGEPAGE);
  return std::unique_ptr<Arena>(new Arena(mapping, bytes));
}

void Arena::TouchFrom(uint64_t offset) {
  const std::span<std::byte> rest = bytes_.subspan(offset);
  InParallel((rest.size() + kBytesPerTouch - 1) / kBytesPerTouch, std::thread::hardware_concurrency(),
             [&](size_t i) {
               const uint64_t end = std::min(rest.size(), (i + 1) * kBytesPerTouch);
               for (uint64_t at = i * kBytesPerTouch; at < end; at += kPageBytes) rest[at] = std::byte{1};
             });
}

void Arena::KeepHoles(bool keep) {
  madvise(bytes_.data(), bytes_.size(), keep ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
}

void Arena::ReplacePages(std::span<std::byte> bytes) {
  const auto pages = net::WholePages(bytes);
  // This splits a huge page that they are part of. Otherwise all of it stays until the machine is short.
  madvise(pages.data(), pages.size(), MADV_COLD);
  KVTARN_CHECK(madvise(pages.data(), pages.size(), MADV_DONTNEED) == 0 || pages.empty());
}

void Arena::Erase(std::span<std::byte> bytes) {
  const auto pages = net::WholePages(bytes);
  const size_t head_bytes = pages.data() - bytes.data();
  std::ranges::fill(bytes.first(head_bytes), std::byte{});
  std::ranges::fill(bytes.subspan(head_bytes + pages.size()), std::byte{});
  ReplacePages(bytes);
}

Arena::~Arena() { munmap(mapping_.data(), mapping_.size()); }

}  // namespace kvtarn::node
