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
  // For a rank, which then closes the file. A forked child would keep a dead node's pages through it.
  static absl::StatusOr<std::unique_ptr<SharedMemory>> Open(const net::Fd& file);
  ~SharedMemory();

  const Region& region() const { return region_; }

  // The rest is only for the keeper.
  const net::Fd& file() const { return file_; }
  // OK if all of so many bytes are taken already, or would be at most half of the available memory.
  static absl::Status CheckRoom(uint64_t size_bytes, uint64_t taken_bytes);
  uint64_t taken_bytes() const;
  // Asks for one huge page at this offset. Its bytes stay, and may be written meanwhile.
  void MakeHuge(uint64_t offset);
  // Frees these pages of the slots. They then read as zeros.
  void GiveBack(uint64_t offset, uint64_t bytes);

 private:
  explicit SharedMemory(std::span<std::byte> mapping) : mapping_(mapping) {}

  net::Fd file_;
  const std::span<std::byte> mapping_;
  Region region_;  // Begins at a huge page.
};

}  // namespace kvtarn::near
