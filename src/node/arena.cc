#include "node/arena.h"

#include <absl/strings/str_cat.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "net/lender.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kHugePageBytes = 2 << 20;
constexpr uint64_t kLeastBytesPerThread = 128 << 20;

void Touch(std::span<std::byte> bytes) {
  const uint64_t threads = std::clamp<uint64_t>(bytes.size() / kLeastBytesPerThread, 1,
                                                std::max(1u, std::thread::hardware_concurrency()));
  const uint64_t share = (bytes.size() / threads / kHugePageBytes + 1) * kHugePageBytes;
  std::vector<std::jthread> touchers;
  for (uint64_t begin = 0; begin < bytes.size(); begin += share) {
    touchers.emplace_back([part = bytes.subspan(begin, std::min(share, bytes.size() - begin))] {
      for (uint64_t at = 0; at < part.size(); at += kPageBytes) part[at] = std::byte{1};
    });
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<Arena>> Arena::Map(uint64_t size_bytes) {
  const uint64_t installed = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  if (size_bytes >= installed) {
    return absl::InvalidArgumentError(absl::StrCat("--memory asks for ", FormatSize(size_bytes),
                                                   ", but this machine has only ", FormatSize(installed)));
  }
  const uint64_t mapped_bytes = size_bytes + kHugePageBytes;
  void* address = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return absl::ResourceExhaustedError(absl::StrCat("cannot get ", FormatSize(size_bytes), " of memory (",
                                                     std::strerror(errno), "); lower --memory"));
  }
  // Both are only wishes. The second also keeps users' data out of core dumps.
  madvise(address, mapped_bytes, MADV_HUGEPAGE);
  madvise(address, mapped_bytes, MADV_DONTDUMP);

  const std::span mapping(static_cast<std::byte*>(address), mapped_bytes);
  const auto bytes = mapping.subspan(-reinterpret_cast<uintptr_t>(address) % kHugePageBytes, size_bytes);
  Touch(bytes);
  return std::unique_ptr<Arena>(new Arena(mapping, bytes));
}

void Arena::ReplacePages(std::span<std::byte> bytes) {
  const auto pages = net::WholePages(bytes);
  KVTARN_CHECK(madvise(pages.data(), pages.size(), MADV_DONTNEED) == 0 || pages.empty());
}

Arena::~Arena() { munmap(mapping_.data(), mapping_.size()); }

}  // namespace kvtarn::node
