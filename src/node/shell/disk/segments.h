// An SSD's one range of bytes, laid over preallocated files of equal size.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

#include "net/socket.h"
#include "node/shell/disk/io_queue.h"
#include "node/ssd/disk.h"

namespace kvtarn::node {

// Thread-safe once open. Uses direct I/O where the file system allows it, so that the page cache neither
// grows nor decides when the disk is busy.
class Segments {
 public:
  static constexpr uint64_t kSegmentBytes = uint64_t{16} << 30;

  // Grows or shrinks the files to `wanted_bytes`, or to what the file system has room for. But it never
  // takes anything off their first `used_bytes`, where the replicas are. `progress` is counted up as the work
  // goes on.
  static absl::StatusOr<std::unique_ptr<Segments>> Open(const std::filesystem::path& folder,
                                                        uint64_t wanted_bytes, std::unique_ptr<IoQueue> queue,
                                                        uint64_t segment_bytes = kSegmentBytes,
                                                        uint64_t used_bytes = 0,
                                                        std::atomic<uint64_t>* progress = nullptr);

  uint64_t capacity_bytes() const { return capacity_bytes_; }
  bool direct() const { return direct_; }
  // Whether the files held all of this extent before they were opened.
  bool Survived(const Extent& extent) const;

  // Moves the bytes that lie `offset` into `extents`. The offset, the length and the address are multiples of
  // kSectorBytes. `done` is called on any thread, once no part is in flight.
  void Move(IoDirection direction, const Extents& extents, uint64_t offset, std::span<std::byte> bytes,
            std::function<void(absl::Status)> done);
  // Writes as Move does, but on this thread, which saves three wake-ups. Blocks.
  absl::Status Write(const Extents& extents, uint64_t offset, std::span<std::byte> bytes);
  // As Disk::Zero, in a step that ends soon after `until`. `buffer` is fit for direct I/O. Blocks.
  Zeroing Zero(const Extents& extents, std::span<std::byte> buffer, Instant until);
  // Makes every finished write durable. Blocks.
  absl::Status Sync();
  // Whether any of the files has lost its name.
  bool deleted() const;

 private:
  struct File {
    std::filesystem::path path;
    net::Fd fd;
    uint64_t surviving_bytes;
  };

  // A range within one file.
  struct Part {
    size_t file;
    uint64_t position;
    uint64_t length;
  };

  std::vector<Part> PartsOf(const Extents& extents, uint64_t offset, uint64_t bytes) const;
  Segments(uint64_t segment_bytes, std::unique_ptr<IoQueue> queue);
  absl::Status AddFile(const std::filesystem::path& path, uint64_t bytes);

  const uint64_t segment_bytes_;
  uint64_t capacity_bytes_ = 0;
  bool direct_ = true;
  std::vector<File> files_;
  std::unique_ptr<std::atomic<bool>[]> unsynced_;  // For each file.
  std::unique_ptr<IoQueue> queue_;                 // Last, so that it finishes while the files are open.
};

}  // namespace kvtarn::node
