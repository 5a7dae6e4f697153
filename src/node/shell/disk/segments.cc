#include "node/shell/disk/segments.h"

#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/log.h"
#include "net/clock.h"
#include "node/shell/disk/folder.h"
#include "node/shell/disk/zeroing.h"

namespace kvtarn::node {
namespace {

namespace fs = std::filesystem;

fs::path SegmentPath(const fs::path& folder, uint64_t index) {
  return folder / absl::StrFormat("%s%04d", kSegmentPrefix, index);
}

uint64_t AllocatedBytes(const struct stat& file) {
  return std::min(static_cast<uint64_t>(file.st_size), static_cast<uint64_t>(file.st_blocks) * 512);
}

// How long the segments are to be, in all.
//
// They leave room for the catalogue and for the machine's other files. That room is a share of what the
// segments have and could have, so it is the same at every start. A size that does not fit was not chosen
// for this file system, which may be the machine's own, so they then grow no further than leaves a sixth:
// Kubernetes evicts pods when under 15% is free.
//
// Whatever the reason to shrink, they give back what holds nothing, and no more.
uint64_t LengthFor(const fs::path& folder, uint64_t wanted_bytes, uint64_t used_bytes,
                   uint64_t segment_bytes) {
  const uint64_t needed = used_bytes + used_bytes / 128;  // A drive with less to spare would evict.
  uint64_t length = 0, allocated = 0;
  for (uint64_t index = 0; index * segment_bytes < std::max(wanted_bytes, needed); ++index) {
    struct stat file;
    if (stat(SegmentPath(folder, index).c_str(), &file) != 0) continue;
    length = index * segment_bytes + static_cast<uint64_t>(file.st_size);
    allocated += AllocatedBytes(file);
  }
  std::error_code error;
  const uint64_t total = allocated + fs::space(folder, error).available;
  const uint64_t room = total - std::min(total, (uint64_t{16} << 20) + total / 50);
  const uint64_t allowed =
      error || wanted_bytes <= room ? wanted_bytes : std::min(room, std::max(length, total - total / 6));
  return std::max(allowed, std::min(needed, length));
}

// Space that cannot be allocated is no reason to do without the replicas. The file is then sparse, and a full
// disk shows later, as failed writes.
bool Resize(const net::Fd& file, const struct stat& before, off_t length) {
  OverwriteInPlace(file);
  // XFS wants free space for all that it is asked to allocate, even if the file has it already.
  const off_t from = std::cmp_less(AllocatedBytes(before), before.st_size) ? 0 : before.st_size;
  if (from < length && fallocate(file.get(), 0, from, length - from) != 0) {
    if (errno != EOPNOTSUPP && errno != ENOSPC && errno != EDQUOT) return false;
    // What the attempt added to the file may be the last of the catalogue's room.
    if (ftruncate(file.get(), before.st_size) != 0) return false;
  }
  return before.st_size == length || (ftruncate(file.get(), length) == 0 && fsync(file.get()) == 0);
}

}  // namespace

absl::StatusOr<std::unique_ptr<Segments>> Segments::Open(const fs::path& folder, uint64_t wanted_bytes,
                                                         std::unique_ptr<IoQueue> queue,
                                                         uint64_t segment_bytes, uint64_t used_bytes,
                                                         std::atomic<uint64_t>* progress) {
  const uint64_t length = LengthFor(folder, wanted_bytes, used_bytes, segment_bytes);
  const uint64_t capacity = length / kSectorBytes * kSectorBytes;
  if (capacity == 0) return absl::ResourceExhaustedError("the disk is full: no room in " + folder.string());
  if (length < wanted_bytes) {
    KVTARN_LOG(kWarn, "SSD is too full for what the node should donate; using what there is",
               {"folder", folder.string()}, {"wanted_bytes", wanted_bytes}, {"bytes", capacity});
  } else if (length > wanted_bytes) {
    KVTARN_LOG(kWarn,
               "SSD has replicas beyond what the node should donate, and keeps them; to shrink it, drain the "
               "node and restart it",
               {"folder", folder.string()}, {"wanted_bytes", wanted_bytes}, {"bytes", capacity});
  }

  std::unique_ptr<Segments> segments(new Segments(segment_bytes, std::move(queue)));
  uint64_t index = 0;
  for (; segments->capacity_bytes_ < capacity; ++index) {
    const uint64_t bytes = std::min(segment_bytes, capacity - segments->capacity_bytes_);
    if (absl::Status added = segments->AddFile(SegmentPath(folder, index), bytes); !added.ok()) return added;
    if (progress != nullptr) ++*progress;
  }
  segments->unsynced_ = std::make_unique<std::atomic<bool>[]>(index);
  for (std::error_code ignored; fs::remove(SegmentPath(folder, index), ignored); ++index) {
    if (progress != nullptr) ++*progress;
  }
  return segments;
}

Segments::Segments(uint64_t segment_bytes, std::unique_ptr<IoQueue> queue)
    : segment_bytes_(segment_bytes), queue_(std::move(queue)) {}

absl::Status Segments::AddFile(const fs::path& path, uint64_t bytes) {
  net::Fd fd(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  struct stat before;
  if (fd.get() < 0 || fstat(fd.get(), &before) != 0) return FileError("open", path);
  const auto length = static_cast<off_t>(bytes);
  if (!Resize(fd, before, length)) return FileError("allocate", path);

  // Some file systems accept the flag and then refuse the I/O.
  alignas(kSectorBytes) std::byte sector[kSectorBytes];
  if (fcntl(fd.get(), F_SETFL, O_DIRECT) != 0 ||
      (pread(fd.get(), sector, sizeof sector, 0) < 0 && errno == EINVAL)) {
    fcntl(fd.get(), F_SETFL, 0);
    direct_ = false;
  }
  files_.push_back({path, std::move(fd), static_cast<uint64_t>(std::min(before.st_size, length))});
  capacity_bytes_ += bytes;
  return absl::OkStatus();
}

bool Segments::Survived(const Extent& extent) const {
  if (extent.offset > capacity_bytes_ || extent.length > capacity_bytes_ - extent.offset) return false;
  const uint64_t end = extent.offset + extent.length;
  for (uint64_t index = extent.offset / segment_bytes_; index * segment_bytes_ < end; ++index) {
    if (files_[index].surviving_bytes < std::min(segment_bytes_, end - index * segment_bytes_)) return false;
  }
  return true;
}

void Segments::Move(IoDirection direction, const Extents& extents, uint64_t offset,
                    std::span<std::byte> bytes, std::function<void(absl::Status)> done) {
  // Every part holds a reference, and the last to let go reports.
  struct Join {
    std::function<void(absl::Status)> done;
    std::once_flag failed;
    absl::Status status;
    ~Join() { done(std::move(status)); }
  };
  const auto join = std::make_shared<Join>();
  join->done = std::move(done);

  for (const Part& part : PartsOf(extents, offset, bytes.size())) {
    auto finished = [this, join, direction, index = part.file](int error) {
      const bool writes = direction == IoDirection::kWrite;
      if (writes) unsynced_[index] = true;
      if (error == 0) return;
      std::call_once(join->failed,
                     [&] { join->status = FileError(writes ? "write" : "read", files_[index].path, error); });
    };
    queue_->Submit({direction, files_[part.file].fd.get(), part.position, bytes.first(part.length),
                    std::move(finished)});
    bytes = bytes.subspan(part.length);
  }
}

absl::Status Segments::Write(const Extents& extents, uint64_t offset, std::span<std::byte> bytes) {
  for (const Part& part : PartsOf(extents, offset, bytes.size())) {
    int error = 0;
    Perform({IoDirection::kWrite, files_[part.file].fd.get(), part.position, bytes.first(part.length),
             [&error](int result) { error = result; }});
    unsynced_[part.file] = true;
    if (error != 0) return FileError("write", files_[part.file].path, error);
    bytes = bytes.subspan(part.length);
  }
  return absl::OkStatus();
}

Zeroing Segments::Zero(const Extents& extents, std::span<std::byte> buffer, Instant until) {
  Zeroing zeroing;
  for (const Extent& extent : extents) {
    for (const Part& part : PartsOf({extent}, 0, extent.length)) {
      const File& file = files_[part.file];
      for (uint64_t at = 0; at < part.length;) {
        const ZeroedHead head = ZeroHead(file.fd.get(), {part.position + at, part.length - at}, buffer);
        if (head.had_data) unsynced_[part.file] = true;
        if (head.error != 0) zeroing.status.Update(FileError("wipe", file.path, head.error));
        zeroing.overwrote |= head.overwrote;
        zeroing.passed_bytes += head.bytes;
        at += head.bytes;
        if (Now() >= until) return zeroing;
      }
    }
  }
  return zeroing;
}

std::vector<Segments::Part> Segments::PartsOf(const Extents& extents, uint64_t offset, uint64_t bytes) const {
  std::vector<Part> parts;
  for (const Extent& extent : extents) {
    while (offset < extent.length && bytes > 0) {
      const uint64_t file = (extent.offset + offset) / segment_bytes_;
      const uint64_t position = (extent.offset + offset) % segment_bytes_;
      const uint64_t length = std::min({extent.length - offset, segment_bytes_ - position, bytes});
      KVTARN_CHECK(file < files_.size());
      parts.push_back({file, position, length});
      bytes -= length;
      offset += length;
    }
    if (bytes == 0) break;
    offset -= extent.length;
  }
  KVTARN_CHECK(bytes == 0);
  return parts;
}

bool Segments::deleted() const {
  return std::ranges::any_of(files_, [](const auto& file) { return IsDeleted(file.fd); });
}

absl::Status Segments::Sync() {
  for (size_t index = 0; index < files_.size(); ++index) {
    if (!unsynced_[index].exchange(false)) continue;
    if (fdatasync(files_[index].fd.get()) != 0) return FileError("sync", files_[index].path);
    if (!direct_) posix_fadvise(files_[index].fd.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::node
