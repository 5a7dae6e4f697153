// The buffers' memory: a file with no name, which only those who are handed its descriptor can map.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>

#include "net/socket.h"

namespace kvtarn::client::sharing {

class SharedMemory {
 public:
  static constexpr uint64_t kHugePageBytes = 2 << 20;

  // For the keeper. It takes no pages until they are written, and at most half of the available memory.
  static absl::StatusOr<std::unique_ptr<SharedMemory>> Create(uint64_t size_bytes);
  // For a rank, which may only read it.
  static absl::StatusOr<std::unique_ptr<SharedMemory>> Open(net::Fd file);
  ~SharedMemory();

  // Whether it has all its pages, or would still be made if it gave back those that it has.
  absl::Status CheckRoom() const;
  // Asks for one huge page at this offset. Its bytes stay, and may be written meanwhile.
  void MakeHuge(uint64_t offset);

  std::span<std::byte> bytes() const { return bytes_; }
  const net::Fd& file() const { return file_; }

 private:
  SharedMemory(net::Fd file, std::span<std::byte> mapping) : file_(std::move(file)), mapping_(mapping) {}
  static absl::StatusOr<std::unique_ptr<SharedMemory>> Map(net::Fd file, uint64_t size_bytes, int protection);

  const net::Fd file_;
  const std::span<std::byte> mapping_;
  std::span<std::byte> bytes_;  // Begins at a huge page.
};

}  // namespace kvtarn::client::sharing
