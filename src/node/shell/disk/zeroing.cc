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

// At a time, since the file's reads may have to wait.
constexpr off_t kMostMarked = 256 << 20;
constexpr off_t kMostOverwritten = 64 << 20;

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

ZeroedHead ZeroHead(int fd, Extent range, std::span<std::byte> buffer) {
  const auto first = static_cast<off_t>(range.offset);
  const auto last = static_cast<off_t>(range.offset + range.length);
  const auto up_to = [&](off_t end) { return static_cast<uint64_t>(std::min(end, last) - first); };
  const off_t begin = lseek(fd, first, SEEK_DATA);
  if (begin >= last || (begin < 0 && errno == ENXIO)) return {.bytes = range.length};
  const off_t hole = begin < 0 ? begin : lseek(fd, begin, SEEK_HOLE);
  if (hole < 0) return {.bytes = up_to(first + kMostOverwritten), .error = errno};

  if (const off_t end = std::min({hole, last, begin + kMostMarked}); MarkUnwritten(fd, begin, end))
    return {.bytes = up_to(end), .had_data = true};
  const off_t end = std::min({hole, last, begin + kMostOverwritten});
  return {
      .bytes = up_to(end), .had_data = true, .overwrote = true, .error = Overwrite(fd, begin, end, buffer)};
}

}  // namespace kvtarn::node
