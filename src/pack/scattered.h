// Access by offset to bytes that lie in pieces. Every range must lie within them.
#pragma once

#include <algorithm>
#include <cstring>
#include <span>
#include <vector>

#include "base/check.h"

namespace kvtarn::pack {

template <typename Byte>
class Scattered {
 public:
  explicit Scattered(const std::vector<std::span<Byte>>& pieces) {
    for (const auto piece : pieces) {
      if (piece.empty()) continue;
      size_ += piece.size();
      pieces_.push_back({piece, size_});
    }
  }

  uint64_t size() const { return size_; }

  // From this byte to the end of its piece.
  std::span<Byte> From(uint64_t offset) const {
    KVTARN_CHECK(offset < size_);
    const auto piece = std::ranges::upper_bound(pieces_, offset, {}, &Piece::end);
    return piece->bytes.last(piece->end - offset);
  }

  // Gives `visit` each stretch of the range, and how far into the range it begins.
  template <typename Visit>
  void ForEach(uint64_t offset, uint64_t length, Visit visit) const {
    for (uint64_t done = 0; done < length;) {
      const std::span<Byte> rest = From(offset + done);
      const std::span<Byte> stretch = rest.first(std::min<uint64_t>(rest.size(), length - done));
      visit(stretch, done);
      done += stretch.size();
    }
  }

  void Read(uint64_t offset, uint64_t length, void* to) const {
    ForEach(offset, length, [&](std::span<Byte> stretch, uint64_t at) {
      std::memcpy(static_cast<std::byte*>(to) + at, stretch.data(), stretch.size());
    });
  }

 private:
  struct Piece {
    std::span<Byte> bytes;
    uint64_t end;
  };

  std::vector<Piece> pieces_;
  uint64_t size_ = 0;
};

}  // namespace kvtarn::pack
