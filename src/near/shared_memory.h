// A region's memory: a file with no name, which only those who are handed its descriptor can map. It is
// sealed, so that nobody can shorten it under the others.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "near/region.h"
#include "net/socket.h"

namespace kvtarn::near {

class SharedMemory {
 public:
  static constexpr uint64_t kHugePageBytes = 2 << 20;

  // For the keeper: room for so many bytes of slots, and the board after them. It takes no pages until they
  // are written.
  static absl::StatusOr<std::unique_ptr<SharedMemory>> Create(uint64_t slot_bytes);
  // For a rank, which then closes the file.
  static absl::StatusOr<std::unique_ptr<SharedMemory>> Open(const net::Fd& file);
  // The last process to let go of a region frees its pages here, which can take 0.3 s a GiB.
  ~SharedMemory();

  const Region& region() const { return region_; }

  // The rest is only for the keeper.
  const net::Fd& file() const { return file_; }
  // OK if all of so many bytes are taken already, or would be at most half of the available memory.
  static absl::Status CheckRoom(uint64_t size_bytes, uint64_t taken_bytes);
  uint64_t taken_bytes() const;
  // Makes one huge page at this offset, or else as many small ones. Its bytes stay, and may be written
  // meanwhile. Linux charges a page to the cgroup of whoever makes it, for as long as it exists, so none may
  // be left for a rank to make. False if there is no memory for them.
  [[nodiscard]] bool MakePage(uint64_t offset);
  // The same for the board, of which a rank would make a page just by reading it.
  [[nodiscard]] bool MakeBoard();
  // Frees these pages of the slots. They then read as zeros.
  void GiveBack(uint64_t offset, uint64_t bytes);

 private:
  explicit SharedMemory(std::span<std::byte> mapping) : mapping_(mapping) {}

  net::Fd file_;
  const std::span<std::byte> mapping_;
  Region region_;  // Begins at a huge page.
};

}  // namespace kvtarn::near
