#include "base/stream_copy.h"

#include <gtest/gtest.h>

#include <algorithm>

#include <vector>

namespace kvtarn {
namespace {

TEST(StreamCopy, CopiesExactlyItsBytesAtEveryAlignment) {
  std::vector<std::byte> from(300);
  for (size_t i = 0; i < from.size(); ++i) from[i] = static_cast<std::byte>(i % 255 + 1);
  for (size_t offset = 0; offset < 70; ++offset) {
    for (size_t size = 0; size <= from.size(); ++size) {
      std::vector<std::byte> to(400);
      std::vector<std::byte> expected(400);
      std::copy_n(from.data(), size, expected.data() + offset);
      StreamCopy(std::span(from).first(size), to.data() + offset);
      ASSERT_EQ(to, expected) << offset << " " << size;
    }
  }
}

}  // namespace
}  // namespace kvtarn
