#include "node/shell/disk/segments.h"

#include <gtest/gtest.h>

#include <future>

#include "base/random.h"
#include "unit/node/ssd/scratch.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kSegment = 16 * kSectorBytes;

struct alignas(kSectorBytes) Buffer : std::array<std::byte, 24 * kSectorBytes> {};

bool Move(Segments& segments, IoDirection direction, const Extents& extents, uint64_t offset,
          std::span<std::byte> bytes) {
  const auto moved = std::make_shared<std::promise<bool>>();
  segments.Move(direction, extents, offset, bytes,
                [moved](const absl::Status& status) { moved->set_value(status.ok()); });
  return moved->get_future().get();
}

class SegmentsTest : public testing::TestWithParam<std::unique_ptr<IoQueue> (*)(AfterBurst)> {
 protected:
  void SetUp() override {
    if (!GetParam()([] {})) GTEST_SKIP() << "this kernel refuses io_uring";
  }
  std::unique_ptr<Segments> Open(uint64_t bytes) {
    return Segments::Open(folder_.path(), bytes, GetParam()([] {}), kSegment).value();
  }

  Scratch folder_;
};

// The node gives up a drive whose opening shows no progress.
TEST_P(SegmentsTest, EachFileThatIsMadeOrDeletedCountsAsProgress) {
  std::atomic<uint64_t> progress = 0;
  ASSERT_TRUE(Segments::Open(folder_.path(), 5 * kSegment, GetParam()([] {}), kSegment, 0, &progress).ok());
  EXPECT_EQ(progress.exchange(0), 5);
  ASSERT_TRUE(Segments::Open(folder_.path(), kSegment, GetParam()([] {}), kSegment, 0, &progress).ok());
  EXPECT_EQ(progress, 5);
}

TEST_P(SegmentsTest, ZeroesAsFarAsItSaysAndNoFurther) {
  const std::unique_ptr<Segments> segments = Open(3 * kSegment);
  Buffer written, read, scratch;
  written.fill(std::byte{1});
  const Extents whole = {{0, sizeof written}};
  ASSERT_TRUE(Move(*segments, IoDirection::kWrite, whole, 0, written));
  const Extents extents = {{kSectorBytes, kSectorBytes}, {14 * kSectorBytes, 4 * kSectorBytes}};

  EXPECT_EQ(segments->Zero(extents, scratch, Instant::min()).passed_bytes, kSectorBytes);
  std::fill_n(&written[kSectorBytes], kSectorBytes, std::byte{});
  ASSERT_TRUE(Move(*segments, IoDirection::kRead, whole, 0, read));
  EXPECT_TRUE(read == written);

  EXPECT_EQ(segments->Zero(extents, scratch, kNever).passed_bytes, 5 * kSectorBytes);
  std::fill_n(&written[14 * kSectorBytes], 4 * kSectorBytes, std::byte{});
  ASSERT_TRUE(Move(*segments, IoDirection::kRead, whole, 0, read));
  EXPECT_TRUE(read == written);
}

TEST_P(SegmentsTest, MovesBytesAcrossExtentsAndFiles) {
  const Extents extents = {
      {40 * kSectorBytes, kSectorBytes}, {14 * kSectorBytes, 20 * kSectorBytes}, {0, 3 * kSectorBytes}};
  Buffer written;
  Random random(1);
  for (std::byte& byte : written) byte = static_cast<std::byte>(random.Next());
  ASSERT_TRUE(Move(*Open(3 * kSegment), IoDirection::kWrite, extents, 0, written));

  const std::unique_ptr<Segments> segments = Open(3 * kSegment);
  for (uint64_t offset = 0; offset < written.size(); offset += kSectorBytes) {
    Buffer read{};
    const std::span<std::byte> rest = std::span(read).subspan(offset);
    ASSERT_TRUE(Move(*segments, IoDirection::kRead, extents, offset, rest));
    EXPECT_TRUE(std::ranges::equal(rest, std::span(written).subspan(offset))) << offset;
  }
}

TEST_P(SegmentsTest, AFileCutShortIsAnErrorNowAndLostAfterARestart) {
  std::unique_ptr<Segments> segments = Open(3 * kSegment);
  EXPECT_FALSE(segments->Survived({0, kSectorBytes}));
  std::filesystem::resize_file(folder_.path() / "segment-0001", kSectorBytes);
  Buffer read;
  EXPECT_FALSE(Move(*segments, IoDirection::kRead, {{0, read.size()}}, 0, read));

  segments = Open(3 * kSegment);
  EXPECT_TRUE(segments->Survived({0, kSegment + kSectorBytes}));
  EXPECT_FALSE(segments->Survived({0, kSegment + 2 * kSectorBytes}));
  EXPECT_TRUE(segments->Survived({2 * kSegment, kSegment}));
  EXPECT_FALSE(segments->Survived({2 * kSegment, ~uint64_t{0}}));
}

TEST_P(SegmentsTest, ASmallerDonationGivesTheRestBack) {
  Open(3 * kSegment);
  EXPECT_EQ(Open(kSegment + kSectorBytes + 1)->capacity_bytes(), kSegment + kSectorBytes);
  EXPECT_EQ(std::filesystem::file_size(folder_.path() / "segment-0001"), kSectorBytes);
  EXPECT_FALSE(std::filesystem::exists(folder_.path() / "segment-0002"));
}

INSTANTIATE_TEST_SUITE_P(Queues, SegmentsTest, testing::Values(&MakeRingQueue, &MakeThreadQueue),
                         [](const auto& queue) { return queue.index == 0 ? "Ring" : "Threads"; });

}  // namespace
}  // namespace kvtarn::node
