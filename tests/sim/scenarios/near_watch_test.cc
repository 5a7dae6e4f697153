// A keeper asks the leaders about few of its idle slots, and still drops in time all that must be erased.
#include "near/keeper.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

using Kind = near::Note::Kind;

class NearWatch : public Scenario {
 protected:
  static constexpr size_t kCopies = 40;
  static constexpr Duration kPromised = near::kLapseAfter + near::kReviewPeriod;

  // Each has been asked about by the end.
  void Begin(NamespaceId name_space = NamespaceId{1}) {
    Boot({.replicas = 1, .object_bytes = 100, .memory_bytes = 20'000});
    keeper_.emplace(region_, kTiming, near::Keeper::Hooks{[](near::RankId, std::span<const near::Note>) {}});
    keeper_->SetLimit(memory_.size());
    while (copies_.size() < kCopies) {
      copies_.push_back(Kept(name_space));
      Idle(500ms);
    }
    Idle(near::kDoubtAgainAfter + near::kDoubtAfter);
    asked_ = 0;
  }

  Item Kept(NamespaceId name_space) {
    const Item item = world().NewItem(name_space);
    EXPECT_EQ(Put(item), PutResult::kStored);
    const near::Item stored{
        .key = item.key.key, .object = ReplicasOf(item).front()->object->id, .size_bytes = 100};
    const std::array<near::Note, 3> notes{{{Kind::kOffer, {}, stored}, {Kind::kFilled}, {Kind::kRelease}}};
    keeper_->Receive(host().Now(), near::RankId{1}, notes);
    return item;
  }

  // As the node's shell does.
  void Idle(Duration duration) {
    for (; duration > 0s; duration -= near::kReviewPeriod) {
      node::NearQuestions& questions = host().node().near_questions();
      for (const auto& [doubt, as_of, sighting] : questions.TakeAnswers())
        sighting ? keeper_->Vouch(doubt, as_of, *sighting) : keeper_->Discard(doubt);
      std::vector<near::Doubt> doubts = keeper_->Review(host().Now());
      asked_ += doubts.size();
      questions.Ask(host().Now(), std::move(doubts));
      RunFor(near::kReviewPeriod);
    }
  }

  NodeHost& host() { return world().nodes.front(); }
  bool Has(const Item& item) const { return region_.board.Shows(item.key.key); }

  std::vector<std::byte> memory_ = std::vector<std::byte>(1 << 20);
  std::vector<uint32_t> words_ = std::vector<uint32_t>(1'000'003);
  const near::Region region_{memory_, near::Board(words_)};
  std::optional<near::Keeper> keeper_;
  std::vector<Item> copies_;
  size_t asked_ = 0;
};

TEST_F(NearWatch, ItsQuestionsFollowWhatIsRemovedAndNotWhatIsKept) {
  Begin();
  constexpr size_t kRemoves = 10;
  for (size_t n = 0; n < kRemoves; ++n) {
    ASSERT_TRUE(world().ConfirmsRemove(client(), copies_[n]));
    Idle(kPromised);
    EXPECT_EQ(keeper_->slot_count(), kCopies - n - 1);
  }
  EXPECT_LE(asked_, kRemoves * (2 + kPromised / near::Watches::kFresh));
}

TEST_F(NearWatch, ACopyGoesIfItsKeyIsRemovedAfterThePoolHasEvictedIt) {
  Begin();
  while (Lookup(copies_.back()) != StopReason::kMiss) {
    for (size_t n = 0; n < 1000; ++n) {
      Put(world().NewItem());
      if (n % 50 != 0) continue;
      for (const Item& item : std::span(copies_).first(kCopies - 1)) Get(item);
      Idle(near::kReviewPeriod);
    }
  }
  ASSERT_TRUE(world().ConfirmsRemove(client(), copies_.back()));
  Idle(kPromised);
  EXPECT_FALSE(Has(copies_.back()));
}

TEST_F(NearWatch, ARemovedCopyGoesThoughItsLeaderNoLongerListsIt) {
  Begin();
  ASSERT_TRUE(world().ConfirmsRemove(client(), copies_.back()));
  size_t removed = 0;
  for (size_t n = 0; n < 1'100; ++n)
    client().Remove(world().NewItem().key.key, 30s, [&removed](auto) { ++removed; });
  ASSERT_TRUE(RunUntil([&] { return removed == 1'100; }));
  Idle(kPromised);
  EXPECT_EQ(keeper_->slot_count(), kCopies - 1);
  EXPECT_FALSE(Has(copies_.back()));
}

TEST_F(NearWatch, AFailoverCostsNoCopyAndHidesNoRemove) {
  Begin();
  ASSERT_TRUE(world().ConfirmsRemove(client(), copies_.back()));
  MetaHost& old = leader();
  old.Kill();
  Idle(kPromised);
  EXPECT_FALSE(Has(copies_.back()));
  old.Start();
  Idle(2 * kPromised);
  EXPECT_EQ(keeper_->slot_count(), kCopies - 1);
}

TEST_F(NearWatch, ALaterPutVouchesForNothingThatWasCleared) {
  Begin();
  ASSERT_TRUE(world().ConfirmsClear(client(), NamespaceId{1}));
  Kept(NamespaceId{1});
  Idle(kPromised);
  EXPECT_EQ(keeper_->slot_count(), 1);
}

TEST_F(NearWatch, NorForWhatHasExpired) {
  Begin(kLimitedNamespace);
  Idle(2min);
  constexpr size_t kYoung = 200;
  for (size_t n = 0; n < kYoung; ++n) {
    Kept(kLimitedNamespace);
    if (n % 5 == 0) Idle(near::kReviewPeriod);
  }
  Idle(20s);
  world().SetMaxAge(leader(), 2min);
  ASSERT_TRUE(RunUntil([&] { return world().history.ages().confirmed(); }));
  Idle(kPromised);
  EXPECT_EQ(keeper_->slot_count(), kYoung);
}

}  // namespace
}  // namespace kvtarn::sim
