#include "bench/memory.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace kvtarn::bench {
namespace {

TEST(Arena, LendsNoByteTwiceAndComesBackWhole) {
  const Prefaulted memory(Arena::Footprint(64, 4096));
  Arena arena(memory.bytes());
  std::vector<bool> lent(memory.bytes().size());
  const auto mark = [&](std::span<std::byte> chunk, bool out) {
    for (const std::byte& byte : chunk) {
      auto bit = lent.at(&byte - memory.bytes().data());
      ASSERT_NE(bit, out);
      bit = out;
    }
  };

  Random random(1);
  std::vector<std::span<std::byte>> held;
  for (int step = 0; step < 1000; ++step) {
    if (const auto chunks = arena.Take(1 + random.Below(4), 1 + random.Below(20'000))) {
      for (const auto chunk : *chunks) mark(held.emplace_back(chunk), true);
      continue;
    }
    ASSERT_FALSE(held.empty());
    const auto chunk = held.begin() + static_cast<ptrdiff_t>(random.Below(held.size()));
    mark(*chunk, false);
    arena.Return(*chunk);
    held.erase(chunk);
  }
  for (const auto chunk : held) arena.Return(chunk);
  EXPECT_FALSE(arena.Take(65, 4096));
  EXPECT_TRUE(arena.Take(1, memory.bytes().size()));
}

}  // namespace
}  // namespace kvtarn::bench
