// Clients' reads of one drive, with the test pulling their bytes and turning the disk's crank.
#include "node/ssd/ssd_reads.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "unit/node/ssd/fake_disk.h"

namespace kvtarn::node {
namespace {

class SsdReadsTest : public testing::Test {
 protected:
  static constexpr uint64_t kStretch = 64;
  static constexpr uint64_t kReplicaBytes = 20 * kStretch + 5;
  static constexpr Party kTenant{.tenant = 1, .token = 1};

  SsdReadsTest() {
    simulated_block_bytes = kStretch / 2;
    for (size_t i = 0; i < disk_.bytes.size(); ++i) disk_.bytes[i] = static_cast<std::byte>(i % 251);
    table_.OpenDrive({}, kSectorBytes, kSectorBytes);
    Object object;
    object.size_bytes = kReplicaBytes;
    replica_ = table_.Add(ReplicaId{1}, object, wire::SSD);
    KVTARN_CHECK(table_.Reserve(*replica_));
    table_.Seal(*replica_, {});
  }
  void TearDown() override {
    others_.clear();
    simulated_block_bytes = kBlockBytes;
  }

  std::unique_ptr<Source> Open(Party reader = {}, uint64_t length = kReplicaBytes, uint64_t offset = 0) {
    return reads_.Open(now_, Pin(table_, *replica_), offset, length, {reader, one_job_ ? 0 : ++jobs_},
                       [this] { ++wakes_; });
  }
  // Opens a read of one stretch, pulls so many bytes of it if they come, and leaves it open.
  void Dawdle(Party reader, uint64_t bytes) {
    Source& source = *others_.emplace_back(Open(reader, kStretch));
    if (bytes > 0) source.Next(now_, bytes);
    disk_.FinishReads(now_);
  }
  void Pass(Duration time) { reads_.Tick(now_ += time); }

  // How often a new reader of the whole replica has to wait for the disk.
  int WaitsToRead(Party reader) {
    const auto source = Open(reader);
    int waits = 0;
    for (uint64_t at = 0; at < kReplicaBytes && waits < 100;) {
      const uint64_t bytes = Checked(source->Next(now_, UINT64_MAX), at);
      at += bytes;
      if (bytes == 0) ++waits, disk_.FinishReads(now_);
    }
    return waits;
  }
  uint64_t Checked(const Source::Slice& slice, uint64_t offset) {
    EXPECT_EQ(slice.status, wire::OK);
    if (slice.bytes.empty()) return 0;
    EXPECT_TRUE(
        std::ranges::equal(slice.bytes[0], std::span(disk_.bytes).subspan(offset, SizeOf(slice.bytes))));
    return SizeOf(slice.bytes);
  }

  Timing timing_;
  Instant now_ = Instant() + 1h;
  FakeDisk disk_{kSectorBytes};
  ReplicaTable table_{{}, {.drives = 1, .ssd_replicas = 1}, 0};
  Replica* replica_ = nullptr;
  DiskHealth health_{timing_};
  SsdReads reads_{disk_, health_, timing_, [](ReplicaId) {}};
  int wakes_ = 0;
  uint64_t jobs_ = 0;
  bool one_job_ = false;
  std::vector<std::unique_ptr<Source>> others_;
};

TEST_F(SsdReadsTest, TheDriveWorksAheadOfThePulls) {
  EXPECT_EQ(WaitsToRead({}), 3);
  const auto source = Open();
  disk_.FinishReads(now_);
  EXPECT_EQ(Checked(source->Next(now_, 10), 0), 10);
}

TEST_F(SsdReadsTest, ReadsThatAreNeverPulledDelayNobody) {
  for (int i = 0; i < 500; ++i) Dawdle({}, 0);
  EXPECT_LE(WaitsToRead({}), 4);
  EXPECT_LE(WaitsToRead(kTenant), 4);
}

TEST_F(SsdReadsTest, ATenantThatSitsOnEveryPlaceDelaysNoOther) {
  for (uint64_t token = 1; token <= 500; ++token) Dawdle({.tenant = 2, .token = 1 + token}, 1);
  EXPECT_LE(WaitsToRead(kTenant), 21);
  EXPECT_LE(WaitsToRead({}), 21);
}

TEST_F(SsdReadsTest, AReaderThatStopsLosesItsPlaceEvenToItsOwnPartyAndLaterGoesOn) {
  for (size_t i = 0; i < ReadPlaces::kPlaces; ++i) Dawdle({}, 1);
  ASSERT_EQ(Checked(others_.back()->Next(now_, 7), 0), 7);
  const auto source = Open();
  source->Next(now_, 1);
  EXPECT_TRUE(disk_.reads.empty()) << "their bytes may be about to leave";
  Pass(timing_.resend);
  wakes_ = 0;
  disk_.FinishReads(now_);
  EXPECT_EQ(wakes_, 1);
  EXPECT_EQ(Checked(source->Next(now_, 1), 0), 1);

  EXPECT_EQ(Checked(others_.back()->Next(now_, kStretch), 7), 0);
  disk_.FinishReads(now_);
  EXPECT_EQ(Checked(others_.back()->Next(now_, kStretch), 7), kStretch - 7);
}

TEST_F(SsdReadsTest, BuffersThatAreHeldStopOnlyTheirOwnNarrowToken) {
  std::vector<Source::Slice> held;
  for (const Party reader : {Party{}, kTenant}) {
    for (int i = 0; i < (reader == kTenant ? SsdReads::kMostHeldByToken : 500); ++i) {
      const auto source = Open(reader, kStretch);
      disk_.FinishReads(now_);
      ASSERT_EQ(Checked(held.emplace_back(source->Next(now_, kStretch)), 0), kStretch);
    }
  }
  EXPECT_EQ(WaitsToRead({}), 3);
  EXPECT_EQ(WaitsToRead({.tenant = 1, .token = 2}), 3);

  const auto source = Open(kTenant);
  disk_.FinishReads(now_);
  EXPECT_EQ(Checked(source->Next(now_, 1), 0), 0);
  wakes_ = 0;
  held.pop_back();
  EXPECT_EQ(wakes_, 1);
  EXPECT_EQ(Checked(source->Next(now_, 1), 0), 1);
}

TEST_F(SsdReadsTest, APausedRestoreLeavesBuffersForTheOthersOfItsToken) {
  one_job_ = true;
  std::vector<Source::Slice> held;
  for (int i = 0; i < 200; ++i) {
    const auto source = Open(kTenant, kStretch);
    disk_.FinishReads(now_);
    held.push_back(source->Next(now_, kStretch));
  }
  EXPECT_TRUE(held.back().in_line);
  one_job_ = false;
  EXPECT_EQ(WaitsToRead(kTenant), 3);
}

TEST_F(SsdReadsTest, OneJobOrTokenLeavesHalfOfTheBuffers) {
  for (const Party reader : {Party{}, kTenant}) {
    disk_.most_buffers = 20;
    std::vector<Source::Slice> held;
    one_job_ = reader.token == 0;
    for (int i = 0; i < 100; ++i) {
      const auto source = Open(reader, kStretch);
      disk_.FinishReads(now_);
      held.push_back(source->Next(now_, kStretch));
    }
    EXPECT_EQ(disk_.free_buffers(), 10);
    one_job_ = false;
    EXPECT_LE(WaitsToRead({}), 4);
  }
}

TEST_F(SsdReadsTest, WithNoBufferFreeAReadWaitsAndThoseHeldForLongAreRecalled) {
  disk_.most_buffers = 20;
  std::vector<Source::Slice> held;
  while (disk_.free_buffers() > 0) {
    const auto source = Open({}, kStretch);
    disk_.FinishReads(now_);
    ASSERT_EQ(Checked(held.emplace_back(source->Next(now_, kStretch)), 0), kStretch);
  }
  EXPECT_EQ(std::ranges::count(held, true, &Source::Slice::lendable), 10);
  const Instant due = now_ + reads_.longest_hold();
  EXPECT_FALSE(held[0].hold->Recalled(due)) << "nobody waits";

  const auto source = Open();
  EXPECT_EQ(Checked(source->Next(now_, 1), 0), 0);
  EXPECT_TRUE(disk_.reads.empty());
  EXPECT_FALSE(held[0].hold->Recalled(due - 1ns));
  EXPECT_TRUE(held[0].hold->Recalled(due));

  held.pop_back();
  wakes_ = 0;
  disk_.FinishReads(now_);
  EXPECT_EQ(wakes_, 1);
  EXPECT_EQ(Checked(source->Next(now_, 1), 0), 1);
  EXPECT_FALSE(held[0].hold->Recalled(due));
}

TEST_F(SsdReadsTest, AReadWaitsInALineThatMovesAndIsToldBusyInOneThatDoesNot) {
  for (size_t i = 0; i < SsdReads::kMostAtDisk + 12; ++i)
    others_.emplace_back(Open({}, kStretch))->Next(now_, 1);
  EXPECT_EQ(disk_.reads.size(), SsdReads::kMostAtDisk);
  for (size_t second = 0; second < 10; ++second) {
    Pass(1s);
    std::exchange(disk_.reads[second], {})(now_);
    EXPECT_EQ(Checked(others_[second]->Next(now_, kStretch), 0), kStretch);
    EXPECT_TRUE(others_.back()->Next(now_, 1).in_line);
  }
  others_.erase(others_.begin(), others_.end() - 1);
  wakes_ = 0;
  Pass(100ms);
  EXPECT_EQ(wakes_, 0);
  Pass(900ms);
  EXPECT_EQ(wakes_, 1);
  EXPECT_FALSE(others_.back()->Next(now_, 1).in_line);
  Pass(1s);
  EXPECT_EQ(wakes_, 2);
  EXPECT_EQ(others_.back()->Next(now_, 1).status, wire::BUSY);
}

TEST_F(SsdReadsTest, ManyReadersThatPullOnlyWhenWokenAllGetTheirOwnBytes) {
  struct Reader {
    std::unique_ptr<Source> source;
    uint64_t at = 0;
    bool asleep = false;
  };
  Random random(1);
  std::vector<Reader> readers(300);
  for (Reader& reader : readers) {
    const uint64_t token = random.Below(6);
    reader.at = random.Below(40) * BlockBytes();
    reader.source = reads_.Open(now_, Pin(table_, *replica_), reader.at, kReplicaBytes - reader.at,
                                {.party = {(token + 1) / 2, token}}, [&reader] { reader.asleep = false; });
  }
  size_t left = readers.size();
  for (int step = 0; step < 1'000'000 && left > 0; ++step) {  // No time passes, so no tick wakes anybody.
    if (random.Below(100) == 0) disk_.FinishReads(now_);
    Reader& reader = readers[random.Below(readers.size())];
    if (!reader.source || reader.asleep) continue;
    const uint64_t bytes = Checked(reader.source->Next(now_, 1 + random.Below(2 * kStretch)), reader.at);
    reader.asleep = bytes == 0;
    if ((reader.at += bytes) == kReplicaBytes) reader.source.reset(), --left;
  }
  EXPECT_EQ(left, 0);
}

}  // namespace
}  // namespace kvtarn::node
