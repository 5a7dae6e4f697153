#include "client/deliveries.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/parity.h"
#include "base/random.h"
#include "pack/codec.h"
#include "peer/sockets/work_queue.h"

namespace kvtarn::client {
namespace {

using Bytes = std::vector<std::byte>;
using enum Delivered;

constexpr Layout kLayout{.block_tokens = 4, .row = 4};
constexpr size_t kRawBytes = (3 << 20) + 32;

// The real queue, whose parts the test runs.
class DeliveriesTest : public testing::Test, private Mover {
 protected:
  DeliveriesTest() {
    queue_.AskForReportsBy([this] { report_is_due_ = true; });
  }

  Bytes State() {
    Bytes raw(kRawBytes);
    for (size_t at = 0; at < raw.size(); ++at)
      raw[at] = static_cast<std::byte>(at % 2 == 0 ? random_.Next() : (random_.Next() & 0x81) | 0x3c);
    return raw;
  }

  static Bytes Packed(const Bytes& raw) {
    Bytes stored(*pack::PackedBytes(kLayout, raw.size()));
    EXPECT_TRUE(pack::Pack(kLayout, {raw}, stored));
    return stored;
  }

  // As a writer sums it.
  static StoredForm FormOf(const Bytes& stored, bool packed, uint32_t pieces = 3, uint32_t member = 2) {
    StoredForm form{.size_bytes = static_cast<uint32_t>(stored.size()),
                    .data_pieces = pieces,
                    .member = member,
                    .unpacked_bytes = packed ? uint32_t{kRawBytes} : 0,
                    .binding = {1, 2}};
    const uint32_t stride = PieceBytes(form.size_bytes, pieces);
    std::vector<Checksum> sums;
    for (uint32_t piece = 0; piece < pieces; ++piece) {
      ConstPieces bytes;
      AppendPiece({stored}, pieces, piece, bytes);
      sums.push_back(PayloadSum(bytes, uint64_t{member} * stride, BlockGrid(stride)));
    }
    form.checksum = ChecksumOf(sums, form.binding);
    return form;
  }

  DeliveryId Begin(const StoredForm& form, std::span<const std::byte> from, bool landed_privately = false) {
    const std::span all(buffer_);
    result_.reset();
    return deliveries_.Start({form, from, {all.first(7), {}, all.subspan(7)}, landed_privately},
                             [this](Instant, Delivered result) { result_ = result; });
  }

  std::optional<Delivered> Finish(int threads = 1) {
    while (queue_.waiting().parts > 0 || report_is_due_) {
      for (std::vector<std::jthread> running; std::ssize(running) < threads;)
        running.emplace_back([this] { queue_.RunOnePart(); });
      if (report_is_due_.exchange(false)) queue_.Report({});
    }
    return result_;
  }

  std::optional<Delivered> Deliver(const StoredForm& form, const Bytes& from, bool landed_privately = false) {
    Begin(form, from, landed_privately);
    return Finish(3);
  }

  Random random_{1};
  WorkQueue queue_;
  Staging staging_{0, nullptr};
  Deliveries deliveries_{*this, staging_};
  Bytes buffer_ = Bytes(kRawBytes);
  std::optional<Delivered> result_;

 private:
  TransferId Start(Transfer, Done) override { return {}; }
  void Cancel(TransferId) override {}
  WorkId StartWork(Work work, WorkDone done) override { return queue_.Add(std::move(work), std::move(done)); }
  void CancelWork(WorkId work) override { queue_.Cancel(work); }

  std::atomic<bool> report_is_due_ = false;
};

TEST_F(DeliveriesTest, GivesTheRawBytesHoweverTheyWereCut) {
  const Bytes raw = State();
  for (const bool packed : {false, true}) {
    const Bytes stored = packed ? Packed(raw) : raw;
    for (uint32_t pieces = 1; pieces <= kMaxDataPieces; ++pieces) {
      std::ranges::fill(buffer_, std::byte{});
      EXPECT_EQ(Deliver(FormOf(stored, packed, pieces, pieces - 1), stored), kGood);
      EXPECT_TRUE(buffer_ == raw);
    }
  }
}

TEST_F(DeliveriesTest, AnotherObjectsSoundBytesAreBad) {
  EXPECT_EQ(Deliver(FormOf(State(), false), State()), kBad);
  EXPECT_EQ(Deliver(FormOf(Packed(State()), true), Packed(State())), kBad);
}

TEST_F(DeliveriesTest, AnyChangedByteIsBad) {
  for (const bool packed : {false, true}) {
    Bytes stored = packed ? Packed(State()) : State();
    const StoredForm form = FormOf(stored, packed);
    for (const size_t at :
         {size_t{0}, size_t{9}, size_t{30}, size_t{41}, stored.size() / 3, stored.size() - 1}) {
      stored[at] ^= std::byte{1};
      EXPECT_EQ(Deliver(form, stored), kBad) << at;
      stored[at] ^= std::byte{1};
    }
  }
}

TEST_F(DeliveriesTest, AnObjectThatWasProvedIsReadOnceAndStillVerified) {
  const Bytes raw = State();
  Bytes stored = Packed(raw);
  const StoredForm form = FormOf(stored, true);
  ASSERT_EQ(Deliver(form, stored), kGood);
  stored.back() ^= std::byte{1};  // Padding, which only a sum of the stored bytes reads.
  EXPECT_EQ(Deliver(form, stored), kGood);
  EXPECT_TRUE(buffer_ == raw);

  const Bytes other = Packed(State());
  EXPECT_EQ(Deliver(form, other), kBad);
  EXPECT_EQ(Deliver(form, other), kBad) << "a failure proves nothing";
  EXPECT_EQ(Deliver(FormOf(other, true), stored), kBad);
  stored[stored.size() / 2] ^= std::byte{1};
  EXPECT_EQ(Deliver(form, stored), kBad);
}

TEST_F(DeliveriesTest, TheRawChecksumGuardsAgainstAWrongPacker) {
  Bytes stored = Packed(State());
  stored[stored.size() / 2] ^= std::byte{1};
  for (const bool landed_privately : {false, true})
    EXPECT_EQ(Deliver(FormOf(stored, true), stored, landed_privately), kBad);
}

// The header has another object's raw sum while it is copied, and is right again when the source is summed.
TEST_F(DeliveriesTest, AHeaderThatIsSwappedBackIsBad) {
  const Bytes wanted = Packed(State());
  Bytes source = wanted;
  source[pack::kHeaderBytes - 1] ^= std::byte{1};
  Begin(FormOf(wanted, true), source);
  source[pack::kHeaderBytes - 1] ^= std::byte{1};
  EXPECT_EQ(Finish(), kBad);
}

TEST_F(DeliveriesTest, ASourceThatChangesBetweenPartsNeverGivesWrongBytes) {
  const Bytes raw = State();
  for (const bool packed : {false, true}) {
    const Bytes wanted = packed ? Packed(raw) : raw;
    const Bytes other = packed ? Packed(State()) : State();
    for (int trial = 0; trial < 20; ++trial) {
      Bytes source = random_.Below(4) == 0 ? other : wanted;
      Begin(FormOf(wanted, packed), source);
      for (; queue_.waiting().parts > 0; queue_.RunOnePart())
        std::ranges::copy(random_.Below(4) == 0 ? other : wanted, source.begin());
      EXPECT_TRUE(Finish() == kBad || buffer_ == raw);
    }
  }
}

TEST_F(DeliveriesTest, PackedBytesMayLieInTheBufferItself) {
  const Bytes raw = State();
  const Bytes stored = Packed(raw);
  std::ranges::copy(stored, buffer_.begin());
  EXPECT_EQ(Deliver(FormOf(stored, true), {}, /*landed_privately=*/true), kGood);
  EXPECT_TRUE(buffer_ == raw);
  EXPECT_EQ(staging_.used_bytes(), 0U);
}

TEST_F(DeliveriesTest, OneThatIsCancelledEndsAsAnEventAndRunsNoMoreParts) {
  const Bytes raw = State();
  const DeliveryId id = Begin(FormOf(raw, false), raw);
  queue_.RunOnePart();
  const Bytes so_far = buffer_;
  deliveries_.Cancel(id);
  EXPECT_EQ(result_, std::nullopt);
  EXPECT_EQ(Finish(), kCancelled);
  EXPECT_TRUE(buffer_ == so_far);
}

TEST(Staging, UsesTheLatestBufferAgainAndHasRoomUpToItsLimit) {
  Staging staging(3 << 20, nullptr);
  Staging::Buffer first = staging.Take(2 << 20);
  EXPECT_TRUE(staging.has_room());
  Staging::Buffer second = staging.Take((2 << 20) - 100);
  EXPECT_FALSE(staging.has_room());
  const std::byte* const latest = second->data();
  first.reset();
  second.reset();
  EXPECT_EQ(staging.used_bytes(), 0U);
  EXPECT_EQ(staging.Take(2 << 20)->data(), latest);
}

}  // namespace
}  // namespace kvtarn::client
