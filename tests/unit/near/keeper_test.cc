#include "near/keeper.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace kvtarn::near {
namespace {

using enum Note::Kind;

constexpr uint64_t kPage = 4096;
constexpr uint64_t kPages = 64;

Item ItemOf(uint64_t key, uint64_t pages = 1) {
  return {.key = {.high = key << 33, .low = key}, .object = ObjectId{key}, .size_bytes = pages * kPage};
}

class KeeperTest : public testing::Test {
 protected:
  KeeperTest() { keeper_.SetLimit(8 * kPage); }

  // Returns the last answer.
  Note Tell(const Note& note, uint64_t rank = 1) {
    answers_.clear();
    keeper_.Receive(now_, RankId{rank}, std::span(&note, 1));
    return answers_.empty() ? Note{} : answers_.back().second;
  }

  Note Want(const Item& item, uint64_t use = 0, uint64_t depth = 0) {
    ++wants_;
    Tell({.kind = kWant, .want = {wants_}, .item = item, .use = use != 0 ? use : ~wants_, .depth = depth});
    while (keeper_.awaits_wipe()) keeper_.Wipe();
    return answers_.back().second;
  }

  // Returns whether it was there.
  bool Restore(const Item& item, uint64_t use = 0, uint64_t depth = 0) {
    const Note answer = Want(item, use, depth);
    Tell({kFilled, answer.want});
    Tell({kRelease, answer.want});
    return answer.kind == kReady;
  }

  std::vector<std::byte> memory_ = std::vector<std::byte>(kPages * kPage);
  std::array<uint32_t, 256> words_{};
  const Region region_{memory_, Board(words_)};
  Instant now_ = Instant{} + 1h;
  uint64_t wants_ = 0;
  std::vector<std::pair<RankId, Note>> answers_;
  std::vector<uint64_t> left_;
  Keeper keeper_{region_,
                 Timing{},
                 {.send =
                      [this](RankId rank, std::span<const Note> notes) {
                        for (const Note& note : notes) answers_.emplace_back(rank, note);
                      },
                  .left = [this](const Item& item) { left_.push_back(item.key.low); }}};
};

TEST_F(KeeperTest, TheLeastRecentlyUsedPromptGoesFirstFromItsTail) {
  for (uint64_t key = 1; key <= 8; ++key) EXPECT_FALSE(Restore(ItemOf(key), key <= 4 ? 1 : 2, key));
  for (uint64_t key = 1; key <= 4; ++key) EXPECT_TRUE(Restore(ItemOf(key), 3, key));
  for (uint64_t key = 11; key <= 15; ++key) Restore(ItemOf(key));
  EXPECT_EQ(left_, (std::vector<uint64_t>{8, 7, 6, 5, 4}));
  EXPECT_TRUE(region_.board.Shows(ItemOf(3).key));
  EXPECT_FALSE(region_.board.Shows(ItemOf(4).key));
}

TEST(BoardTest, KeysThatFallOnOnePlaceKeepTheirMarks) {
  std::array<uint32_t, 101> words{};
  Board board(words);
  const auto key = [](uint64_t n) { return ItemOf(100 * n + 99).key; };
  for (uint64_t n = 0; n < 40; ++n) board.Post(key(n % 20));
  for (uint64_t n = 0; n < 20; n += 2) board.TakeDown(key(n));
  for (uint64_t n = 0; n < 20; ++n) EXPECT_EQ(board.Shows(key(n)), n % 2 == 1) << n;
}

TEST_F(KeeperTest, ASlotServesOnlyItsVeryObject) {
  Restore(ItemOf(1));
  std::array others = {ItemOf(1), ItemOf(1), ItemOf(1)};
  others[0].object = ObjectId{2};
  others[1].checksum.low = 1;
  others[2].binding.low = 1;
  for (const Item& other : others) EXPECT_FALSE(Restore(other));
  EXPECT_TRUE(Restore(ItemOf(1)));
}

TEST_F(KeeperTest, AKeyKeepsItsMarkUntilItsLastObjectGoes) {
  std::array items = {ItemOf(1), ItemOf(1)};
  items[1].object = ObjectId{2};
  for (const Item& item : items) Restore(item);
  keeper_.Discard({items[0]});
  EXPECT_TRUE(region_.board.Shows(items[1].key));
  keeper_.Discard({items[1]});
  EXPECT_FALSE(region_.board.Shows(items[1].key));
}

TEST_F(KeeperTest, ACallThatEndsSoonWaitsForNoWipe) {
  for (uint64_t key = 1; key <= 8; ++key) Restore(ItemOf(key));
  now_ += kDoubtAfter;
  EXPECT_EQ(Tell({.kind = kWant, .want = {100}, .item = ItemOf(9), .offset = ToMicros(5s)}).kind, kFill);
  EXPECT_EQ(Tell({.kind = kWant, .want = {101}, .item = ItemOf(10), .offset = ToMicros(1min)}).kind, kPong);
  EXPECT_TRUE(keeper_.awaits_wipe());
}

TEST_F(KeeperTest, ALowerLimitWaitsForPinsAndAHigherOneGivesRoom) {
  for (uint64_t key = 1; key <= 8; ++key) Restore(ItemOf(key));
  const Note pinned = Want(ItemOf(7));
  keeper_.SetLimit(2 * kPage);
  EXPECT_EQ(keeper_.reach(), 7 * kPage);
  EXPECT_EQ(keeper_.used_bytes(), 3 * kPage);
  Tell({kRelease, pinned.want});
  EXPECT_EQ(keeper_.reach(), 2 * kPage);
  EXPECT_EQ(left_.size(), 6);

  EXPECT_EQ(Want(ItemOf(9, 2)).kind, kNoSlot);
  EXPECT_EQ(left_.back(), 9);
  keeper_.SetLimit(4 * kPage);
  EXPECT_EQ(region_.board.limit_bytes(), 4 * kPage);
  EXPECT_EQ(Want(ItemOf(9, 2)).offset, 2 * kPage);
}

TEST_F(KeeperTest, ALowerLimitCostsTheOldestSlotsWhereverTheyLie) {
  for (uint64_t key = 1; key <= 8; ++key) {
    Restore(ItemOf(key));
    memory_[(key - 1) * kPage] = static_cast<std::byte>(key);
  }
  keeper_.SetLimit(5 * kPage);
  EXPECT_EQ(left_, (std::vector<uint64_t>{1, 2, 3}));
  for (uint64_t key = 4; key <= 8; ++key)
    EXPECT_EQ(memory_[Want(ItemOf(key)).offset], static_cast<std::byte>(key));
  EXPECT_EQ(keeper_.reach(), 5 * kPage);
}

TEST_F(KeeperTest, ALargeItemDoesNotEmptyARegionOfSmallOnes) {
  keeper_.SetLimit(kPages * kPage);
  for (uint64_t key = 0; key < kPages; ++key) Restore(ItemOf(key));
  for (uint64_t key = 0; key < kPages; key += 2) Restore(ItemOf(key));
  EXPECT_EQ(Want(ItemOf(100, 4)).kind, kFill);
  EXPECT_LE(left_.size(), 10);
}

TEST_F(KeeperTest, ARankFillsHalfOfTheRoomAtMost) {
  for (uint64_t key = 1; key <= 5; ++key) EXPECT_EQ(Want(ItemOf(key)).kind, key <= 4 ? kFill : kNoSlot);
}

TEST_F(KeeperTest, TheOneRankOfAPrivateRegionFillsAllOfIt) {
  Keeper keeper(region_, Timing{}, {[](RankId, std::span<const Note>) {}}, /*is_private=*/true);
  keeper.SetLimit(8 * kPage);
  for (uint64_t key = 1; key <= 9; ++key)
    keeper.Receive(now_, RankId{}, std::array{Note{kWant, {key}, ItemOf(key)}});
  EXPECT_EQ(keeper.slot_count(), 8);
}

TEST_F(KeeperTest, ASlotLastsForAsLongAsItIsVouchedFor) {
  for (uint64_t key = 1; key <= 3; ++key) Restore(ItemOf(key));
  EXPECT_TRUE(keeper_.Review(now_ + kDoubtAfter - 1ms).empty());
  EXPECT_EQ(keeper_.Review(now_ + kDoubtAfter).size(), 3);
  keeper_.Vouch({ItemOf(1)}, now_ + kDoubtAfter);
  keeper_.Discard({ItemOf(2)});
  const std::vector<Doubt> last = keeper_.Review(now_ + kLapseAfter - 1ms);
  EXPECT_TRUE(last.size() == 1 && last.front().item == ItemOf(3));
  EXPECT_TRUE(keeper_.Review(now_ + kLapseAfter).empty());
  EXPECT_EQ(keeper_.slot_count(), 1);
  EXPECT_TRUE(left_.empty());  // More room would not have saved them.

  now_ += kLapseAfter;
  for (const Instant end = now_ + 1h; now_ < end; now_ += kReviewPeriod) {
    for (const Doubt& doubt : keeper_.Review(now_)) keeper_.Vouch(doubt, now_);
  }
  EXPECT_TRUE(Restore(ItemOf(1)));
}

TEST(KeeperOfManySlots, AsksAboutAllInTimeThoughTheyFallDueTogether) {
  constexpr uint64_t kSlots = 30'000;
  std::vector<std::byte> memory(kSlots * kPage);
  std::array<uint32_t, 2> words{};
  Keeper keeper({memory, Board(words)}, Timing{}, {[](RankId, std::span<const Note>) {}});
  keeper.SetLimit(memory.size());
  const Instant start = Instant{} + 1h;
  for (uint64_t key = 0; key < kSlots; ++key)
    keeper.Receive(start, RankId{}, std::array<Note, 3>{{{kOffer, {}, ItemOf(key)}, {kFilled}, {kRelease}}});
  for (Instant now = start; now < start + 1min; now += kReviewPeriod) {
    for (const Doubt& doubt : keeper.Review(now)) keeper.Vouch(doubt, now);
  }
  EXPECT_EQ(keeper.slot_count(), kSlots);
}

TEST_F(KeeperTest, APausedReaderDoesNotKeepADiscardedSlot) {
  Restore(ItemOf(1));
  memory_[Want(ItemOf(1)).offset] = std::byte{1};
  keeper_.Discard({ItemOf(1)});
  EXPECT_FALSE(keeper_.Wipe());
  keeper_.Review(now_ + kDoubtAfter);
  EXPECT_TRUE(keeper_.Wipe());
  EXPECT_EQ(memory_[0], std::byte{});
}

TEST_F(KeeperTest, AWipeLeavesExactlyTheBytesOfTheSlotsThatStay) {
  Random random(1);
  const auto item_of = [](uint64_t key) {
    Item item = ItemOf(key, 1 + key % 3);
    item.size_bytes -= key * 7;
    return item;
  };
  for (int step = 0; step < 5'000; ++step) {
    const uint64_t key = 1 + random.Below(30);
    const Note answer = Want(item_of(key));
    if (answer.kind == kFill)
      std::fill_n(&memory_[answer.offset], item_of(key).size_bytes, static_cast<std::byte>(key));
    if (random.Chance(0.1)) keeper_.Discard({item_of(1 + random.Below(30))});
    if (random.Chance(0.05)) keeper_.SetLimit((1 + random.Below(24)) * kPage);
    if (random.Chance(0.9)) Tell({kFilled, answer.want});
    Tell({kRelease, answer.want});
    for (const Doubt& doubt : keeper_.Review(now_ += 500ms)) {
      if (random.Chance(0.2)) keeper_.Vouch(doubt, now_);
    }
    if (random.Chance(0.7)) continue;
    while (keeper_.Wipe()) continue;
    std::array<uint64_t, 31> counts{};
    for (const std::byte byte : std::span(memory_).first(keeper_.limit_bytes()))
      ++counts.at(std::to_integer<size_t>(byte));
    for (uint64_t each = 1; each <= 30; ++each)
      ASSERT_EQ(counts.at(each), region_.board.Shows(item_of(each).key) ? item_of(each).size_bytes : 0)
          << step;
  }
}

TEST_F(KeeperTest, NoNotesMakeItGiveOutBytesThatAnotherMayWriteOrLoseRoom) {
  Random random(1);
  std::map<std::pair<RankId, WantId>, uint64_t> sizes;                         // Of the wants that are open.
  std::map<std::pair<RankId, WantId>, std::pair<uint64_t, uint64_t>> filling;  // From and to.
  uint64_t fills = 0;
  for (int step = 0; step < 200'000; ++step) {
    now_ += random.Chance(0.01) ? 300ms : 1ms;
    const RankId rank{random.Below(4)};
    Note note{.kind = static_cast<Note::Kind>(random.Chance(0.3) ? 0 : random.Below(13)),
              .want = {random.Below(6)},
              .item = ItemOf(random.Below(12), 1 + random.Below(3) * random.Below(3)),
              .use = random.Below(400),
              .depth = random.Below(4)};
    if (random.Chance(0.02)) note.item.size_bytes = random.Next() >> random.Below(64);
    const std::pair pin(rank, note.want);
    if ((note.kind == kWant || note.kind == kOffer) && !sizes.emplace(pin, note.item.size_bytes).second)
      continue;
    if (note.kind == kRelease || note.kind == kDamaged) sizes.erase(pin);
    if (note.kind == kRelease || note.kind == kDamaged || note.kind == kFilled) filling.erase(pin);
    Tell(note, Raw(rank));
    while (keeper_.awaits_wipe()) keeper_.Wipe();
    for (const auto& [to, answer] : answers_) {
      if (answer.kind != kFill) continue;
      const uint64_t end = answer.offset + sizes.at({to, answer.want});
      ASSERT_LE(end, keeper_.limit_bytes());
      for (const auto& [other, range] : filling)
        ASSERT_TRUE(end <= range.first || range.second <= answer.offset);
      filling[{to, answer.want}] = {answer.offset, end};
      ++fills;
    }
    if (random.Chance(0.01)) keeper_.SetLimit(random.Below((kPages + 8) * kPage));
    for (const auto& [other, range] : filling) ASSERT_LE(range.second, keeper_.reach());
  }
  EXPECT_GT(fills, 5'000);

  for (uint64_t rank = 0; rank < 4; ++rank) keeper_.Forget(RankId{rank});
  EXPECT_TRUE(keeper_.idle());
  keeper_.SetLimit(kPages * kPage);
  for (const uint64_t key : {100, 101, 102, 103}) EXPECT_FALSE(Restore(ItemOf(key, kPages / 2)));
  EXPECT_TRUE(Restore(ItemOf(103, kPages / 2)));
  keeper_.SetLimit(0);
  EXPECT_EQ(keeper_.used_bytes(), 0);
}

}  // namespace
}  // namespace kvtarn::near
