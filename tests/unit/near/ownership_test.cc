// The keeper's rules of who owns each byte (near/keeper.h), under slow fillers, Removes and a moving limit.
#include <gtest/gtest.h>

#include "base/random.h"
#include "near/keeper.h"

namespace kvtarn::near {
namespace {

using enum Note::Kind;

constexpr uint64_t kPage = 4096;
constexpr uint64_t kPages = 32;
constexpr Duration kStep = 100ms;
constexpr Duration kPromised = 30s;

// Each item has a number, which is written to the first word of each of its pages.
class Model {
 public:
  explicit Model(uint64_t seed) : random_(seed) { keeper_.SetLimit(paged_); }

  void Step() {
    now_ += kStep;
    if (random_.Chance(0.3)) Begin();
    if (random_.Chance(0.05)) {
      const uint64_t removed =
          std::exchange(random_.Chance(0.5) ? live_[0] : live_[random_.Below(live_.size())], ++last_number_);
      erased_by_[removed] = now_ + kPromised;
    }
    for (uint64_t rank = 0; rank < 3; ++rank) Tell(RankId{rank}, {kPing});
    for (auto call = calls_.begin(); call != calls_.end();)
      call = Advance(call->first, call->second) ? std::next(call) : calls_.erase(call);
    Host();
    CheckErasure();
  }

  uint64_t slow_fills() const { return slow_fills_; }
  uint64_t seized_fills() const { return seized_fills_; }

 private:
  struct Call {
    RankId rank;
    uint64_t number;
    Instant writes_at;  // All of its bytes come at once,
    Instant ends_at;    // and it tells the keeper only now.
    std::optional<Note> answer = {};
    bool written = false;
    bool seized = false;
  };

  static Item ItemOf(uint64_t number) {
    return {.key = {.high = number << 33, .low = number},
            .object = ObjectId{number},
            .size_bytes = (1 + number % 3) * kPage};
  }
  std::span<uint64_t> Words(uint64_t begin, uint64_t end) {
    return std::span(words_).subspan(begin / sizeof(uint64_t), (end - begin) / sizeof(uint64_t));
  }
  std::span<uint64_t> SlotOf(const Call& call) {
    return Words(call.answer->offset, call.answer->offset + ItemOf(call.number).size_bytes);
  }
  void Tell(RankId rank, const Note& note) { keeper_.Receive(now_, rank, std::span(&note, 1)); }

  void Begin() {
    const Duration term = random_.Chance(0.1) ? 90s : 5s;
    const Duration lasts = term * static_cast<int>(random_.Below(100)) / 100;
    const Call call{RankId{random_.Below(3)}, live_[random_.Below(live_.size())], now_ + lasts * 9 / 10,
                    now_ + lasts};
    calls_.emplace(++last_call_, call);
    Tell(call.rank, {.kind = kWant,
                     .want = {last_call_},
                     .item = ItemOf(call.number),
                     .use = last_call_,
                     .offset = random_.Chance(0.1) ? 0 : ToMicros(term)});
    slow_fills_ += keeper_.awaits_wipe();
  }

  // Returns whether it goes on.
  bool Advance(uint64_t id, Call& call) {
    if (const auto removed = erased_by_.find(call.number); removed != erased_by_.end())
      removed->second = now_ + kPromised;  // That counts from the end of a restore which reads it.
    const bool fills = call.answer && call.answer->kind == kFill;
    if (fills && now_ >= call.writes_at && !std::exchange(call.written, true))
      std::ranges::fill(SlotOf(call), call.number);
    if (now_ < call.ends_at) return true;
    if (call.answer && !call.seized) {
      EXPECT_EQ(std::ranges::count(SlotOf(call), call.number), SlotOf(call).size());
    }
    seized_fills_ += fills && call.seized;
    if (fills) Tell(call.rank, {kFilled, {id}});
    Tell(call.rank, {kRelease, {id}});
    return false;
  }

  void Host() {
    for (const Doubt& doubt : keeper_.Review(now_))
      erased_by_.contains(Raw(doubt.item.object)) ? keeper_.Discard(doubt) : keeper_.Vouch(doubt, now_);
    if (random_.Chance(0.01)) {
      keeper_.SetLimit((8 + random_.Below(kPages - 7)) * kPage);
      pressed_ = random_.Chance(0.3);
    }
    paged_ = std::max(paged_, keeper_.limit_bytes());
    if (paged_ == keeper_.limit_bytes()) {
      patient_until_ = kNever;
    } else {
      patient_until_ = std::min(patient_until_, pressed_ ? now_ : now_ + kLongestRecall);
      Keep(std::min(paged_, keeper_.Recall(now_, pressed_)));
    }
    std::ranges::fill(Words(paged_, kPages * kPage), 0);
    keeper_.Freed(paged_, kPages * kPage);
    while (keeper_.Wipe()) continue;
  }

  void Keep(uint64_t bytes) {
    paged_ = bytes;
    for (auto& [id, call] : calls_) {
      if (!call.answer || call.answer->offset + ItemOf(call.number).size_bytes <= bytes) continue;
      if (!std::exchange(call.seized, true)) {
        EXPECT_GE(now_, patient_until_);
      }
    }
  }

  void CheckErasure() {
    for (uint64_t page = 0; page < kPages; ++page) {
      const auto removed = erased_by_.find(Words(page * kPage, (page + 1) * kPage).front());
      if (removed != erased_by_.end()) {
        EXPECT_LE(now_, removed->second) << "item " << removed->first;
      }
    }
  }

  Random random_;
  std::vector<uint64_t> words_ = std::vector<uint64_t>(kPages * kPage / sizeof(uint64_t));
  std::array<uint32_t, 256> board_{};
  std::map<uint64_t, Call> calls_;
  Keeper keeper_{{std::as_writable_bytes(std::span(words_)), Board(board_)},
                 Timing{},
                 {.send = [this](RankId, std::span<const Note> notes) {
                   for (const Note& note : notes) {
                     if (note.kind == kFill || note.kind == kReady) calls_.at(note.want.call).answer = note;
                   }
                 }}};
  Instant now_ = Instant{} + 1h;
  std::vector<uint64_t> live_ = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20};
  uint64_t last_number_ = live_.back();
  std::map<uint64_t, Instant> erased_by_;
  uint64_t last_call_ = 0;
  uint64_t paged_ = kPages * kPage;
  bool pressed_ = false;
  Instant patient_until_ = kNever;
  uint64_t slow_fills_ = 0;
  uint64_t seized_fills_ = 0;
};

TEST(Ownership, RemovedBytesGoInTimeAndNoPinLosesItsBytesToAHostThatCanWait) {
  Model model(1);
  for (int step = 0; step < 100'000 && !HasFailure(); ++step) model.Step();
  EXPECT_GT(model.slow_fills(), 100);
  EXPECT_GT(model.seized_fills(), 10);
}

}  // namespace
}  // namespace kvtarn::near
