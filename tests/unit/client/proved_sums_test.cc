#include "client/proved_sums.h"

#include <gtest/gtest.h>

#include "base/parity.h"
#include "client/deliveries.h"
#include "unit/pack/state.h"

namespace kvtarn::client {
namespace {

using pack::Bytes;

TEST(ProvedSums, KnowsOnlyTheVeryThreeAndForgetsTheOldest) {
  ProvedSums proved;
  for (uint64_t n = 0; n <= 2 * ProvedSums::kLeast; ++n) proved.Add({.low = n}, {.low = 1}, {.low = 2});
  EXPECT_FALSE(proved.Has({.low = 0}, {.low = 1}, {.low = 2}));
  const Checksum kept{.low = ProvedSums::kLeast};
  EXPECT_TRUE(proved.Has(kept, {.low = 1}, {.low = 2}));
  EXPECT_FALSE(proved.Has(kept, {.low = 3}, {.low = 2}));
  EXPECT_FALSE(proved.Has(kept, {.low = 1}, {.low = 3}));
}

// Does the work when it is told to.
class PatientMover final : public Mover {
 public:
  TransferId Start(Transfer, Done) override { KVTARN_UNREACHABLE(); }
  void Cancel(TransferId) override {}
  WorkId StartWork(Work work, WorkDone done) override {
    work_ = std::move(work);
    done_ = std::move(done);
    return {};
  }

  void Run() {
    for (size_t part = 0; part < work_.parts; ++part) work_.run(part);
    std::exchange(done_, nullptr)({}, true);
  }

 private:
  Work work_;
  WorkDone done_;
};

class SecondDelivery : public testing::Test {
 protected:
  static constexpr Layout kLayout{.planes = 2, .block_tokens = 16, .row = 64};

  void SetUp() override { ASSERT_EQ(Deliver(), Delivered::kGood); }

  Delivered Deliver() {
    Bytes into(raw_.size());
    Delivered result = Delivered::kCancelled;
    deliveries_.Start({.form = form_, .from = slot_, .into = {into}},
                      [&](Instant, Delivered it) { result = it; });
    mover_.Run();
    EXPECT_TRUE(result != Delivered::kGood || into == raw_);
    return result;
  }

  const Bytes raw_ = pack::State(kLayout, 16);
  Bytes slot_ = pack::Packed(kLayout, {raw_});
  StoredForm form_{.size_bytes = static_cast<uint32_t>(slot_.size()),
                   .unpacked_bytes = static_cast<uint32_t>(raw_.size()),
                   .checksum = ChecksumOf(std::array{PayloadSum({slot_})}, {})};
  PatientMover mover_;
  Staging staging_{0, nullptr};
  Deliveries deliveries_{mover_, staging_};
};

TEST_F(SecondDelivery, DoesNotSumTheStoredBytes) {
  slot_.back() = std::byte{1};  // Padding.
  EXPECT_EQ(Deliver(), Delivered::kGood);
}

TEST_F(SecondDelivery, StillFindsDamage) {
  slot_[slot_.size() / 2] ^= std::byte{1};
  EXPECT_EQ(Deliver(), Delivered::kBad);
}

TEST_F(SecondDelivery, RefusesAnotherObjectInTheSlot) {
  slot_ = pack::Packed(kLayout, {pack::State(kLayout, 16, 2)});
  EXPECT_EQ(Deliver(), Delivered::kBad);
  EXPECT_EQ(Deliver(), Delivered::kBad) << "a failure proves nothing";
}

TEST_F(SecondDelivery, RefusesTheSameBytesUnderAnotherChecksum) {
  ++form_.checksum.low;
  EXPECT_EQ(Deliver(), Delivered::kBad);
}

}  // namespace
}  // namespace kvtarn::client
