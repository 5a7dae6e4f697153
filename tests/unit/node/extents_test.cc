#include "node/replicas/extents.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"
#include "node/replicas/replica_table.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kGranule = 16;

// One flag for each granule.
class Model {
 public:
  explicit Model(uint64_t granules) : taken_(granules) {}

  void Mark(const Extents& extents, bool taken) {
    for (const Extent& extent : extents) {
      ASSERT_EQ(extent.offset % kGranule, 0);
      for (uint64_t at = extent.offset; at < extent.offset + extent.length; at += kGranule) {
        ASSERT_NE(taken_.at(at / kGranule), taken);
        taken_[at / kGranule] = taken;
      }
    }
  }

  uint64_t FreeBytes() const { return std::ranges::count(taken_, false) * kGranule; }

  size_t FewestExtentsFor(uint64_t bytes) const {
    std::vector<uint64_t> holes{0};
    for (const bool taken : taken_) taken ? holes.push_back(0) : void(holes.back() += kGranule);
    std::ranges::sort(holes, std::greater());
    size_t count = 0;
    for (uint64_t found = 0; found < bytes;) found += holes.at(count++);
    return count;
  }

 private:
  std::vector<bool> taken_;
};

TEST(ExtentAllocator, AgreesWithABitmap) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ExtentAllocator allocator(500 * kGranule + 7, kGranule);
    Model model(500);
    std::vector<Extents> live;
    for (int step = 0; step < 2000; ++step) {
      const uint64_t size = 1 + random.Below(random.Chance(0.5) ? 3 * kGranule : 80 * kGranule);
      const auto extents = allocator.Allocate(size);
      ASSERT_EQ(extents.has_value(), size <= model.FreeBytes());
      if (extents) {
        ASSERT_EQ(extents->size(), model.FewestExtentsFor(size));
        const uint64_t before = model.FreeBytes();
        model.Mark(*extents, true);
        ASSERT_EQ(before - model.FreeBytes(), allocator.Footprint(size));
        live.push_back(*extents);
      }
      if (!extents || random.Chance(0.4)) {
        std::swap(live[random.Below(live.size())], live.back());
        allocator.Free(live.back());
        model.Mark(live.back(), false);
        live.pop_back();
      }
      ASSERT_EQ(allocator.free_bytes(), model.FreeBytes());
    }
    for (const Extents& extents : live) allocator.Free(extents);
    EXPECT_EQ(allocator.Allocate(allocator.capacity_bytes())->size(), 1);
  }
}

TEST(ExtentAllocator, ClaimsAllOrNothing) {
  const struct {
    std::string_view claim;
    Extents extents;
    bool granted;
  } scenarios[] = {
      {"both sides of what is taken", {{0, 32}, {64, 96}}, true},
      {"inside a hole", {{96, 16}}, true},
      {"overlaps what is taken", {{0, 16}, {16, 32}}, false},
      {"overlaps itself", {{64, 32}, {80, 16}}, false},
      {"past the end", {{144, 32}}, false},
      {"wraps around", {{64, ~uint64_t{15}}}, false},
      {"unaligned", {{8, 16}}, false},
  };
  for (const auto& scenario : scenarios) {
    SCOPED_TRACE(scenario.claim);
    ExtentAllocator allocator(160, kGranule);
    ASSERT_TRUE(allocator.Claim({{32, 32}}));
    ASSERT_EQ(allocator.Claim(scenario.extents), scenario.granted);
    if (scenario.granted) allocator.Free(scenario.extents);
    EXPECT_EQ(allocator.Allocate(128)->size(), 2);
    EXPECT_EQ(allocator.free_bytes(), 0);
  }
}

TEST(Granule, DividesAPageOfAttentionStateOnAnyNode) {
  for (uint64_t memory = 1 << 16; memory <= uint64_t{1} << 42; memory *= 2) {
    EXPECT_EQ((64 << 10) % LimitsFor(memory, false).granule_bytes, 0) << memory;
  }
}

}  // namespace
}  // namespace kvtarn::node
