// How attention state lies in a buffer, so that the client can pack it. kvtarn/client.h includes this.
#pragma once

#include <cstdint>

namespace kvtarn {

// An array of blocks x planes x block_tokens x row values. A value's plane and its place in the row name its
// channel, whose values are alike in size from token to token. Planes are whatever lies outside the tokens of
// a block: layers, often heads. A wrong layout costs only the saving. See docs/packing.md.
struct Layout {
  enum class Type : uint8_t { kBfloat16 };

  Type type = Type::kBfloat16;
  uint32_t planes = 1;
  uint32_t block_tokens = 1;
  uint32_t row = 1;

  bool operator==(const Layout&) const = default;
};

}  // namespace kvtarn
