// What a node keeps of the headers that narrow tokens have begun to send (R17).
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

namespace kvtarn {

class UnfinishedHeaders {
 public:
  // One connection's part has changed. Returns whether it may keep so much.
  bool Recount(uint64_t token, size_t bytes_before, size_t bytes) {
    if (bytes == bytes_before) return true;
    total_bytes_ += bytes - bytes_before;
    const size_t held = bytes_by_token_[token] += bytes - bytes_before;
    if (held == 0) bytes_by_token_.erase(token);
    return bytes < bytes_before || held <= (total_bytes_ <= 2 * kMostBytes ? kMostBytes : kFewBytes);
  }

 private:
  // For each token. The second holds once all together have twice the first.
  static constexpr size_t kMostBytes = 16 << 20;
  static constexpr size_t kFewBytes = 256 << 10;

  size_t total_bytes_ = 0;
  absl::btree_map<uint64_t, size_t> bytes_by_token_;  // None is zero.
};

}  // namespace kvtarn
