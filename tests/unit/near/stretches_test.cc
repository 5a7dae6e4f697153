#include "near/stretches.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/random.h"

namespace kvtarn::near {
namespace {

TEST(Stretches, FindsRoomIfAndOnlyIfThereIsAny) {
  Random random(1);
  std::string model(200, '.');
  Stretches stretches;
  stretches.GiveBack(0, model.size());
  std::vector<std::pair<uint64_t, uint64_t>> taken;
  for (int step = 0; step < 20'000; ++step) {
    const uint64_t bytes = 1 + random.Below(1 + random.Below(5));
    const auto begin = random.Chance(0.5) ? stretches.BestFit(bytes)
                                          : stretches.FitAround(random.Below(model.size() + 1), bytes);
    ASSERT_EQ(begin.has_value(), model.find(std::string(bytes, '.')) != std::string::npos);
    if (begin) {
      ASSERT_EQ(model.substr(*begin, bytes), std::string(bytes, '.'));
      model.replace(*begin, bytes, bytes, 'x');
      stretches.Take(*begin, *begin + bytes);
      taken.emplace_back(*begin, bytes);
    }
    ASSERT_EQ(stretches.total_bytes(), std::ranges::count(model, '.'));
    if (random.Chance(0.1)) continue;
    std::swap(taken[random.Below(taken.size())], taken.back());
    const auto [first, count] = taken.back();
    taken.pop_back();
    model.replace(first, count, count, '.');
    stretches.GiveBack(first, first + count);
  }
}

}  // namespace
}  // namespace kvtarn::near
