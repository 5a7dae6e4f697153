// The memory that a node donates: one mapping, all of it resident from the start.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <span>

namespace kvtarn::node {

class Arena {
 public:
  // Asks for huge pages, and takes none until they are written.
  static absl::StatusOr<std::unique_ptr<Arena>> Map(uint64_t size_bytes);
  Arena(const Arena&) = delete;
  ~Arena();

  std::span<std::byte> bytes() const { return bytes_; }

  // Writes to every page from there on, so that no Put pays for a page fault.
  void TouchFrom(uint64_t offset);
  // While this is on, the kernel makes no new huge pages, for which it would fill discarded pages in again.
  void KeepHoles(bool keep);
  // Discards the whole pages among these bytes. Fresh ones appear when they are next written.
  static void ReplacePages(std::span<std::byte> bytes);
  // The same, and zeroes the bytes around those pages. The wiper passes over memory that is on loan.
  static void Erase(std::span<std::byte> bytes);

 private:
  Arena(std::span<std::byte> mapping, std::span<std::byte> bytes) : mapping_(mapping), bytes_(bytes) {}

  std::span<std::byte> mapping_;
  std::span<std::byte> bytes_;  // Begins at a huge page.
};

}  // namespace kvtarn::node
