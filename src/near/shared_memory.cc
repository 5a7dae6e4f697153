#include "near/shared_memory.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/memory_limits.h"
#include "base/probe.h"
#include "base/units.h"
#include "near/no_fork.h"

namespace kvtarn::near {
namespace {

constexpr uint64_t kBoardBytes = 1 << 20;
// While they are being unmapped, no other thread can map or unmap anything.
constexpr uint64_t kUnmappedAtOnce = 16 << 20;
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

net::Fd NewFile() {
  const NoFork no_fork;
  return no_fork.Withhold(memfd_create("kvtarn-shared-buffers", MFD_CLOEXEC | MFD_ALLOW_SEALING));
}

// Over what is there. It keeps users' data out of core dumps and child processes.
bool MapAt(std::span<std::byte> bytes, const net::Fd& file) {
  const NoFork no_fork;
  if (mmap(bytes.data(), bytes.size(), PROT_NONE, MAP_SHARED | MAP_FIXED, file.get(), 0) == MAP_FAILED)
    return false;
  madvise(bytes.data(), bytes.size(), MADV_DONTDUMP);
  madvise(bytes.data(), bytes.size(), MADV_DONTFORK);
  return true;
}

bool Allocate(const net::Fd& file, uint64_t offset, uint64_t bytes) {
  return TEMP_FAILURE_RETRY(fallocate(file.get(), 0, offset, bytes)) == 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<SharedMemory>> SharedMemory::Create(uint64_t slot_bytes) {
  net::Fd file = NewFile();
  const uint64_t size_bytes = slot_bytes - slot_bytes % sizeof(uint32_t) + kBoardBytes;
  if (file.get() < 0 || ftruncate(file.get(), size_bytes) != 0 || fcntl(file.get(), F_ADD_SEALS, kSeals) != 0)
    return absl::ErrnoToStatus(errno, "memfd");
  auto memory = Open(file);
  if (memory.ok()) (*memory)->file_ = std::move(file);
  return memory;
}

absl::StatusOr<std::unique_ptr<SharedMemory>> SharedMemory::Open(const net::Fd& file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return absl::ErrnoToStatus(errno, "fstat");
  const uint64_t size_bytes = status.st_size;
  const int seals = fcntl(file.get(), F_GET_SEALS);
  if (seals < 0 || (seals & kSeals) != kSeals || size_bytes < kBoardBytes ||
      size_bytes % sizeof(uint32_t) != 0)
    return absl::InvalidArgumentError("the file is no region");

  const uint64_t mapped_bytes = size_bytes + kHugePageBytes;
  void* address = mmap(nullptr, mapped_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "mmap");
  const std::span mapping(static_cast<std::byte*>(address), mapped_bytes);
  std::unique_ptr<SharedMemory> memory(new SharedMemory(mapping));

  const auto bytes = mapping.subspan(-reinterpret_cast<uintptr_t>(address) % kHugePageBytes, size_bytes);
  if (!MapAt(bytes, file)) return absl::ErrnoToStatus(errno, "mmap");
  munlock(address, mapped_bytes);  // Or a process that has called mlockall would now take every page.
  if (mprotect(bytes.data(), size_bytes, PROT_READ | PROT_WRITE) != 0)
    return absl::ErrnoToStatus(errno, "mprotect");
  auto* words = reinterpret_cast<uint32_t*>(bytes.last(kBoardBytes).data());
  memory->region_ = {bytes.first(size_bytes - kBoardBytes), Board({words, kBoardBytes / sizeof(uint32_t)})};
  return memory;
}

SharedMemory::~SharedMemory() {
  const std::span<std::byte> slots = region_.slots;
  for (uint64_t offset = 0; offset < slots.size(); offset += kUnmappedAtOnce)
    madvise(&slots[offset], std::min(kUnmappedAtOnce, slots.size() - offset), MADV_DONTNEED);
  munmap(mapping_.data(), mapping_.size());
}

uint64_t SharedMemory::taken_bytes() const {
  struct stat status {};
  return fstat(file_.get(), &status) == 0 ? status.st_blocks * S_BLKSIZE : 0;
}

absl::Status SharedMemory::CheckRoom(uint64_t size_bytes, uint64_t taken_bytes) {
  if (taken_bytes >= size_bytes) return absl::OkStatus();
  for (const MemoryLimit& limit : MemoryLimits()) {
    const uint64_t available_bytes = limit.available_bytes + taken_bytes;
    if (size_bytes <= available_bytes / 2) continue;
    return absl::ResourceExhaustedError(
        absl::StrCat("buffers of ", FormatSize(size_bytes), " would take over half of the ",
                     FormatSize(available_bytes), " that ", limit.owner, " has available"));
  }
  return absl::OkStatus();
}

// Most hosts give shared memory no huge pages by themselves. A collapse does, if the range has a page. It
// needs Linux 6.1, and a huge page that is free.
bool SharedMemory::MakePage(uint64_t offset) {
  const std::span<std::byte> rest = region_.slots.subspan(offset);
  const uint64_t bytes = std::min(kHugePageBytes, rest.size());
  madvise(rest.data(), 1, MADV_POPULATE_WRITE);
  if (bytes == kHugePageBytes && madvise(rest.data(), bytes, MADV_COLLAPSE) == 0) return true;
  return KVTARN_MUTANT("ranks_make_small_pages") || Allocate(file_, offset, bytes);
}

bool SharedMemory::MakeBoard() { return Allocate(file_, region_.slots.size(), kBoardBytes); }

void SharedMemory::GiveBack(uint64_t offset, uint64_t bytes) {
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes);
}

}  // namespace kvtarn::near
