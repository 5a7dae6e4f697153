#include "node/ssd/reads_first.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace kvtarn::node {
namespace {

struct HandQueue final : IoQueue {
  void Submit(IoRequest request) override { at_disk.push_back(std::move(request)); }
  void FinishOldest() {
    const IoRequest request = std::move(at_disk.front());
    at_disk.pop_front();
    request.done(0);
  }
  auto InBackground() const { return std::ranges::count(at_disk, IoClass::kBackground, &IoRequest::io_class); }

  std::deque<IoRequest> at_disk;
};

TEST(ReadsFirst, BackgroundWorkGetsAFifthOfTheQueueWhileClientsReadAndOtherwiseAll) {
  auto owned = std::make_unique<HandQueue>();
  HandQueue& disk = *owned;
  const auto queue = PutReadsFirst(std::move(owned));
  std::byte bytes[16];
  int finished = 0;
  const auto submit = [&](int count, IoClass io_class) {
    while (count-- > 0) queue->Submit({IoDirection::kRead, 0, 0, bytes, [&](int) { ++finished; }, io_class});
  };

  submit(8, IoClass::kClient);
  submit(10, IoClass::kBackground);
  EXPECT_EQ(disk.InBackground(), 2);
  for (int i = 0; i < 7; ++i) disk.FinishOldest();
  EXPECT_EQ(disk.InBackground(), 2);
  disk.FinishOldest();
  EXPECT_EQ(disk.InBackground(), 10);
  while (!disk.at_disk.empty()) disk.FinishOldest();
  EXPECT_EQ(finished, 18);
}

}  // namespace
}  // namespace kvtarn::node
