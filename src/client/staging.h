// A client's own memory, for stored bytes that are on their way between the link and a caller's buffer.
//
// A page's first use costs more than packing it does, so buffers are used again, the latest first. The
// buffers in use and the spare ones together stay near a limit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <utility>

namespace kvtarn::client {

// For the actor's thread. It must outlive its buffers.
class Staging {
 public:
  // It holds whatever its last user left, and goes back when it is destroyed.
  using Buffer = std::shared_ptr<const std::span<std::byte>>;
  using Hook = std::function<void(std::span<std::byte> memory)>;

  // `before_reuse` may be null. It is told of memory that has come back.
  Staging(uint64_t limit_bytes, Hook before_reuse)
      : limit_bytes_(limit_bytes), before_reuse_(std::move(before_reuse)) {}
  ~Staging();
  Staging(const Staging&) = delete;

  bool has_room() const { return used_bytes_ < limit_bytes_; }
  // Whether or not it has room. Null if the process has no memory for it.
  Buffer Take(uint64_t bytes);
  uint64_t used_bytes() const { return used_bytes_; }

 private:
  void GiveBack(std::span<std::byte> memory);
  void TrimSpares();

  const uint64_t limit_bytes_;
  const Hook before_reuse_;
  std::deque<std::span<std::byte>> spares_;  // The latest is first.
  uint64_t used_bytes_ = 0;
  uint64_t spare_bytes_ = 0;
  uint64_t last_bytes_ = 0;  // Of the latest buffer.
};

}  // namespace kvtarn::client
