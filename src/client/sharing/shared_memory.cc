#include "client/sharing/shared_memory.h"

#include <absl/strings/str_cat.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/memory_limits.h"
#include "base/units.h"

namespace kvtarn::client::sharing {
namespace {

absl::Status RoomFor(uint64_t size_bytes, uint64_t taken_bytes) {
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

}  // namespace

absl::StatusOr<std::unique_ptr<SharedMemory>> SharedMemory::Create(uint64_t size_bytes) {
  if (const absl::Status room = RoomFor(size_bytes, 0); !room.ok()) return room;
  net::Fd file(memfd_create("kvtarn-shared-buffers", MFD_CLOEXEC));
  if (file.get() < 0 || ftruncate(file.get(), size_bytes) != 0) return absl::ErrnoToStatus(errno, "memfd");
  return Map(std::move(file), size_bytes, PROT_READ | PROT_WRITE);
}

absl::StatusOr<std::unique_ptr<SharedMemory>> SharedMemory::Open(net::Fd file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return absl::ErrnoToStatus(errno, "fstat");
  return Map(std::move(file), status.st_size, PROT_READ);
}

absl::StatusOr<std::unique_ptr<SharedMemory>> SharedMemory::Map(net::Fd file, uint64_t size_bytes,
                                                                int protection) {
  const uint64_t mapped_bytes = size_bytes + kHugePageBytes;
  void* address = mmap(nullptr, mapped_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "mmap");
  const std::span mapping(static_cast<std::byte*>(address), mapped_bytes);
  std::unique_ptr<SharedMemory> memory(new SharedMemory(std::move(file), mapping));

  memory->bytes_ = mapping.subspan(-reinterpret_cast<uintptr_t>(address) % kHugePageBytes, size_bytes);
  if (mmap(memory->bytes_.data(), size_bytes, protection, MAP_SHARED | MAP_FIXED, memory->file_.get(), 0) ==
      MAP_FAILED)
    return absl::ErrnoToStatus(errno, "mmap");
  // These keep users' data out of core dumps and child processes.
  madvise(address, mapped_bytes, MADV_DONTDUMP);
  madvise(address, mapped_bytes, MADV_DONTFORK);
  return memory;
}

SharedMemory::~SharedMemory() { munmap(mapping_.data(), mapping_.size()); }

absl::Status SharedMemory::CheckRoom() const {
  struct stat status {};
  if (fstat(file_.get(), &status) != 0) return absl::ErrnoToStatus(errno, "fstat");
  return RoomFor(bytes_.size(), status.st_blocks * S_BLKSIZE);
}

// Most hosts give shared memory no huge pages by themselves. A collapse does, if the range has a page.
void SharedMemory::MakeHuge(uint64_t offset) {
  madvise(&bytes_[offset], 1, MADV_POPULATE_WRITE);
  madvise(&bytes_[offset], std::min(kHugePageBytes, bytes_.size() - offset), MADV_COLLAPSE);
}

}  // namespace kvtarn::client::sharing
