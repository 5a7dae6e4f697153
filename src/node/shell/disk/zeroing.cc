#include "node/shell/disk/zeroing.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "node/shell/disk/io_queue.h"

namespace kvtarn::node {
namespace {

// ext4 and XFS only note that the range is unwritten. btrfs would take new space for it, and keep the old.
bool MarkUnwritten(int fd, off_t begin, off_t end) {
  struct statfs system = {};
  return fstatfs(fd, &system) == 0 && system.f_type != BTRFS_SUPER_MAGIC &&
         fallocate(fd, FALLOC_FL_ZERO_RANGE, begin, end - begin) == 0;
}

bool IsZero(std::span<const std::byte> bytes) {
  return bytes.front() == std::byte{} && std::memcmp(bytes.data(), &bytes[1], bytes.size() - 1) == 0;
}

// Only where there is something, or every start would wear all the free space.
int Overwrite(int fd, uint64_t begin, uint64_t end, std::span<std::byte> buffer) {
  int error = 0;
  const auto note = [&error](int result) { error = result; };
  for (uint64_t at = begin; at < end && error == 0; at += buffer.size()) {
    const std::span<std::byte> bytes = buffer.first(std::min<uint64_t>(buffer.size(), end - at));
    Perform({IoDirection::kRead, fd, at, bytes, note});
    if (error == 0 && IsZero(bytes)) continue;
    std::memset(bytes.data(), 0, bytes.size());
    Perform({IoDirection::kWrite, fd, at, bytes, note});
  }
  return error;
}

}  // namespace

int ZeroRange(int fd, Extent range, std::span<std::byte> buffer) {
  const auto last = static_cast<off_t>(range.offset + range.length);
  for (auto end = static_cast<off_t>(range.offset); end < last;) {
    const off_t begin = lseek(fd, end, SEEK_DATA);
    if (begin < 0) return errno == ENXIO ? 0 : errno;
    if (begin >= last) break;
    end = std::min(lseek(fd, begin, SEEK_HOLE), last);
    if (end < 0) return errno;
    if (MarkUnwritten(fd, begin, end)) continue;
    if (const int error = Overwrite(fd, begin, end, buffer)) return error;
  }
  return 0;
}

}  // namespace kvtarn::node
