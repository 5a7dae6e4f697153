// The keeper's and the ranks' logic on a simulated host, whose processes pause and die.
#include <gtest/gtest.h>

#include <list>
#include <numeric>

#include "base/pieces.h"
#include "base/random.h"
#include "client/sharing/keeper.h"
#include "client/sharing/slot_reads.h"

namespace kvtarn::client::sharing {
namespace {

constexpr uint64_t kKeys = 24;
constexpr uint64_t kMemoryBytes = 16 * SlotBytes(1);

// The last is too large for a window.
uint64_t SizeOfKey(uint64_t key) { return key == kKeys - 1 ? kMemoryBytes / 2 : 2 + key * 300; }
std::byte ByteOf(ObjectId object, uint64_t at) { return static_cast<std::byte>(Raw(object) >> (at % 2 * 8)); }

void Fill(const Buffer& buffer, ObjectId object) {
  uint64_t at = 0;
  for (const auto piece : buffer) std::ranges::generate(piece, [&] { return ByteOf(object, at++); });
}

// Each key's object, or none. A later object has a greater id.
using Index = std::array<ObjectId, kKeys>;

// Takes one fetch one object further at a time, in any order. It spoils the buffers of those that have failed
// as it ends, even if it was cancelled.
class SteppedPool final : public Pool {
 public:
  explicit SteppedPool(const Index& index) : index_(index) {}

  CallId Fetch(Read read) override {
    jobs.push_back(read.job);
    std::vector<size_t> open(read.keys.size());
    std::iota(open.begin(), open.end(), 0);
    return calls_.emplace_back(Open{CallId{jobs.size()}, std::move(read), open}).id;
  }
  void Cancel(CallId id) override {
    std::ranges::find(calls_, id, &Open::id)->read.job.deadline = Instant::min();
  }

  void Step(Instant now, Random& random) {
    if (calls_.empty()) return;
    const auto call = std::next(calls_.begin(), random.Below(calls_.size()));
    if (!call->open.empty()) return ReadOne(now, *call, random);
    for (const size_t index : call->failed) Fill(call->read.buffers[index], ObjectId{});
    call->read.done();
    calls_.erase(call);
  }
  bool idle() const { return calls_.empty(); }

  std::vector<Job> jobs;
  uint64_t objects_read = 0;
  StopReason when_late = StopReason::kTimeout;
  uint64_t declines_from_key = kKeys;  // If the job is optional.

 private:
  struct Open {
    CallId id;
    Read read;
    std::vector<size_t> open;
    std::vector<size_t> failed = {};
  };

  void ReadOne(Instant now, Open& call, Random& random) {
    std::swap(call.open[random.Below(call.open.size())], call.open.back());
    const size_t index = call.open.back();
    call.open.pop_back();
    const Read& read = call.read;
    const uint64_t key = read.keys[index].key.low;
    StopReason why = read.objects[index] == index_[key] ? StopReason::kNone : StopReason::kMiss;
    if (read.job.optional && key >= declines_from_key) why = StopReason::kOverloaded;
    if (now >= read.job.deadline) why = when_late;
    if (why == StopReason::kNone) {
      Fill(read.buffers[index], index_[key]);
      ++objects_read;
    } else {
      call.failed.push_back(index);
    }
    read.on_outcome(index, why);
  }

  const Index& index_;
  std::list<Open> calls_;
};

// What a restore does for its SlotReads.
struct Restoring {
  Instant cancel_at;
  std::vector<std::vector<std::byte>> buffers = {};
  size_t open = 0;
  std::optional<SlotReads> reads = {};
};

struct Process {
  Rank rank;
  std::list<Restoring> restores;
  std::vector<Note> to_keeper;
  std::vector<Note> from_keeper;
  uint64_t handed_back = 0;
  Instant wake_at{};
  bool paused = false;
};

class Host {
 public:
  explicit Host(uint64_t seed) : random(seed) {
    for (uint64_t key = 0; key < kKeys; ++key) Replace(key, true);
    for (auto& process : processes) process.emplace();
    RestartKeeper();
  }

  void Replace(uint64_t key, bool put_again) {
    index_[key] = put_again ? ObjectId{++puts_ * kKeys + key} : ObjectId{};
  }

  void RestartKeeper() {
    for (auto& process : processes) process->rank.Leave(now);
    memory_.assign(kMemoryBytes, std::byte{});
    keeper_.emplace(memory_, keepers_pool.emplace(index_), [this](RankId rank, const Note& note) {
      processes[Raw(rank)]->from_keeper.push_back(note);
    });
    for (auto& process : processes) Join(*process);
  }

  void Restart(size_t rank) {
    keeper_->Forget(RankId{rank});
    Join(processes[rank].emplace());
  }

  void Restore(size_t rank, uint64_t first, uint64_t end, Duration timeout = 1h) {
    Process& process = *processes[rank];
    Restoring& call = process.restores.emplace_back();
    call.cancel_at = now + timeout;
    const auto listen = [this, &process, &call, first, found = index_](size_t chunk, SlotReads::Fate fate) {
      --call.open;
      if (fate == SlotReads::Fate::kCopied) Check(call.buffers[chunk], found[first + chunk]);
      process.handed_back += fate == SlotReads::Fate::kHandedBack;
      objects_restored += fate != SlotReads::Fate::kDeclined;
    };
    call.reads.emplace(process.rank,
                       Job{.id = ++calls_, .began_at = now, .deadline = now + timeout, .optional = true},
                       listen);
    for (uint64_t key = first; key < end && index_[key] != ObjectId{}; ++key) {
      const std::span bytes(call.buffers.emplace_back(SizeOfKey(key)));
      call.reads->Add(call.open++, {{.low = key}, {}, index_[key], bytes.size()},
                      {bytes.first(1), bytes.subspan(1)});
    }
    process.wake_at = now;
  }

  // Returns whether anything was left to do at this instant.
  bool Step(size_t rank) {
    Process& process = *processes[rank];
    const bool fetches = !fetches_stalled && !keepers_pool->idle();
    const bool keeper_acts = !keeper_paused && (!process.to_keeper.empty() || fetches);
    if (keeper_acts) {
      keeper_->Receive(now, RankId{rank}, TakeSome(process.to_keeper));
      if (!fetches_stalled) keepers_pool->Step(now, random);
    }
    if (process.paused || (process.from_keeper.empty() && now < process.wake_at)) return keeper_acts;
    if (const auto notes = TakeSome(process.from_keeper); !notes.empty()) process.rank.Receive(now, notes);
    process.restores.remove_if([&](const Restoring& call) { return now >= call.cancel_at; });
    process.wake_at = process.rank.Poll(now);
    process.restores.remove_if([](const Restoring& call) { return call.open == 0; });
    return true;
  }

  void Settle() {
    for (bool busy = true; std::exchange(busy, false);) {
      for (size_t rank = 0; rank < processes.size(); ++rank) busy |= Step(rank);
    }
  }

  Random random;
  Instant now = Instant{} + 1h;
  std::array<std::optional<Process>, 4> processes;
  std::optional<SteppedPool> keepers_pool;
  bool keeper_paused = false;
  bool fetches_stalled = false;
  uint64_t objects_restored = 0;
  std::vector<uint64_t> keys_copied;

 private:
  void Check(const std::vector<std::byte>& bytes, ObjectId found) {
    std::vector<std::byte> expected(bytes.size());
    Fill({expected}, found);
    EXPECT_TRUE(bytes == expected) << "not the bytes of the object that the lookup found";
    keys_copied.push_back(Raw(found) % kKeys);
  }

  void Join(Process& process) {
    process.to_keeper.clear();
    process.from_keeper.clear();
    process.rank.Join(process.wake_at = now, memory_, [&process](const std::vector<Note>& notes) {
      std::ranges::copy(notes, std::back_inserter(process.to_keeper));
    });
  }

  std::vector<Note> TakeSome(std::vector<Note>& notes) {
    const auto end = notes.begin() + random.Below(notes.size() + 1);
    std::vector<Note> taken(notes.begin(), end);
    notes.erase(notes.begin(), end);
    return taken;
  }

  Index index_{};
  uint64_t puts_ = 0;
  uint64_t calls_ = 0;
  std::vector<std::byte> memory_;
  std::optional<Keeper> keeper_;
};

void DoSomething(Host& host, Duration timeout) {
  Random& random = host.random;
  const size_t rank = random.Below(host.processes.size());
  const uint64_t key = random.Below(kKeys);
  if (random.Chance(0.03))
    host.Restore(rank, key, key + random.Below(kKeys - key + 1), Duration(random.Below(timeout.count())));
  if (random.Chance(0.01)) host.Restore(rank, key, key + random.Below(kKeys - key + 1));
  if (random.Chance(0.03)) host.Replace(key, random.Chance(0.9));
  if (random.Chance(0.005)) {
    host.processes[rank]->restores.clear();
    host.processes[rank]->wake_at = host.now;
  }
  if (random.Chance(0.02)) host.processes[rank]->paused = random.Chance(0.3);
  if (random.Chance(0.004)) host.keeper_paused = random.Chance(0.2);
  if (random.Chance(0.004)) host.keepers_pool->declines_from_key = random.Below(3 * kKeys);
  if (random.Chance(0.002)) host.Restart(rank);
  if (random.Chance(0.001)) host.RestartKeeper();
  host.now += 2ms;
  host.Step(rank);
}

TEST(Sharing, EveryCallEndsInTimeWithTheBytesOfALivePut) {
  constexpr Duration kTimeout = 2s;
  uint64_t restored = 0;
  for (uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    for (int step = 0; step < 3000; ++step) DoSomething(host, kTimeout);
    for (const Instant end = host.now + kTimeout; host.now < end; host.now += Rank::kPingInterval)
      host.Settle();
    for (const auto& process : host.processes) EXPECT_TRUE(process->paused || process->restores.empty());
    for (const uint64_t key : host.keys_copied) restored += SizeOfKey(key);
  }
  EXPECT_GT(restored, 200 * kMemoryBytes);
}

TEST(Sharing, RanksInStepFetchEachObjectOnceThoughThePrefixIsLongerThanTheBuffers) {
  Host host(1);
  for (size_t rank = 0; rank < 4; ++rank) host.Restore(rank, 0, kKeys - 1, 1s);
  host.Settle();
  EXPECT_EQ(host.objects_restored, 4 * (kKeys - 1));
  EXPECT_EQ(host.keepers_pool->objects_read, kKeys - 1);
  for (const auto& process : host.processes) EXPECT_EQ(process->handed_back, 0);
}

TEST(Sharing, ARankGoesAroundASilentKeeperUntilThatAnswers) {
  Host host(1);
  host.keeper_paused = true;
  host.Restore(0, 0, 4, 1h);
  for (const Duration pause : {Rank::kPingInterval, Rank::kPatience}) {
    host.Settle();
    EXPECT_EQ(host.objects_restored, 0);
    host.now += pause;
  }
  host.Restore(0, 4, 8, 1h);
  host.Settle();
  EXPECT_EQ(host.objects_restored, 8);

  host.keeper_paused = false;
  host.Settle();
  host.Restore(0, 8, 12, 1h);
  host.Settle();
  EXPECT_EQ(host.objects_restored, 12);
  EXPECT_EQ(host.processes[0]->handed_back, 8);
}

TEST(Sharing, ARestoreGoesAroundStalledOnesThatHoldAllTheRoom) {
  Host host(1);
  host.fetches_stalled = true;
  for (const uint64_t first : {0, 4, 8}) {
    host.Restore(0, first, first + 4, 1h);
    host.Settle();
  }
  EXPECT_EQ(host.objects_restored, 0);
  host.now += Rank::kPatience;
  host.Settle();
  EXPECT_EQ(host.objects_restored, 4);

  host.fetches_stalled = false;
  host.Settle();
  EXPECT_EQ(host.objects_restored, 12);
  EXPECT_EQ(host.processes[0]->handed_back, 4);
}

TEST(Sharing, AllTheFetchesOfARestoreAreOneJobWhichIsNotDeclinedOnceItHasBegun) {
  Host host(1);
  host.keepers_pool->declines_from_key = 1;
  host.Restore(0, 0, 12);
  host.Settle();
  EXPECT_EQ(host.keys_copied.size(), 12);
  for (const Job& job : host.keepers_pool->jobs) EXPECT_EQ(job.id, 1);
}

TEST(Sharing, RanksStopTogetherAtADeclinedFetchThoughTheBuffersHadTheirFirstChunks) {
  Host host(1);
  host.keepers_pool->declines_from_key = 2;
  host.Restore(0, 0, 2);
  host.Settle();
  for (size_t rank = 0; rank < 4; ++rank) host.Restore(rank, 0, 12);
  host.Settle();
  EXPECT_EQ(host.objects_restored, 5 * 2);
}

TEST(Stretches, FindsRoomIfAndOnlyIfThereIsAny) {
  Random random(1);
  std::string model(200, '.');
  Stretches stretches(model.size());
  std::vector<std::pair<uint64_t, uint64_t>> taken;
  for (int step = 0; step < 20'000; ++step) {
    const uint64_t bytes = 1 + random.Below(1 + random.Below(5));
    const auto begin = stretches.Find(random.Below(model.size() + 1), bytes);
    ASSERT_EQ(begin.has_value(), model.find(std::string(bytes, '.')) != std::string::npos);
    if (begin) {
      ASSERT_EQ(model.substr(*begin, bytes), std::string(bytes, '.'));
      model.replace(*begin, bytes, bytes, 'x');
      stretches.Take(*begin, *begin + bytes);
      taken.emplace_back(*begin, bytes);
    }
    if (random.Chance(0.1)) continue;
    std::swap(taken[random.Below(taken.size())], taken.back());
    const auto [first, count] = taken.back();
    taken.pop_back();
    model.replace(first, count, count, '.');
    stretches.GiveBack(first, first + count);
  }
}

TEST(Sharing, ACancelledFetchKeepsItsSlotUntilItHasEnded) {
  const Index index{ObjectId{1}, ObjectId{2}};
  SteppedPool pool(index);
  Random random(1);
  std::vector<std::byte> one_slot(SlotBytes(1));
  std::vector<Note::Kind> answers;
  Keeper keeper(one_slot, pool, [&](RankId, const Note& note) { answers.push_back(note.kind); });
  const auto want = [&](uint64_t key) {
    const Item item{{.low = key}, {}, index[key], 1};
    keeper.Receive({}, RankId{key},
                   std::array{Note{.kind = Note::Kind::kWant, .item = item, .job = {.timeout_us = 1}}});
  };
  want(0);
  keeper.Forget(RankId{0});
  want(1);
  ASSERT_EQ(answers, std::vector{Note::Kind::kFailed});
  pool.Step({}, random);
  want(1);
  ASSERT_EQ(answers, std::vector(2, Note::Kind::kFailed));
  pool.Step({}, random);
  want(1);
  pool.Step({}, random);
  EXPECT_EQ(answers.back(), Note::Kind::kReady);
}

TEST(Keeper, AFetchThatIsDeclinedForItsHurryStopsNoCallWithMoreTime) {
  const Index index{ObjectId{1}};
  SteppedPool pool(index);
  pool.when_late = StopReason::kOverloaded;
  std::vector<std::byte> memory(kMemoryBytes);
  std::vector<Note::Kind> told;
  Keeper keeper(memory, pool, [&](RankId, const Note& note) { told.push_back(note.kind); });
  uint64_t rank = 0;
  for (const uint64_t timeout_us : {30'000, 31'000, 5'000'000}) {
    const Note want{.kind = Note::Kind::kWant,
                    .item = {.object = index[0], .size_bytes = 2},
                    .job = {.timeout_us = timeout_us, .optional = 1}};
    keeper.Receive(Instant{}, RankId{++rank}, std::span(&want, 1));
  }
  Random random(1);
  pool.Step(Instant{} + 30ms, random);
  using enum Note::Kind;
  EXPECT_EQ(told, (std::vector{kOverloaded, kOverloaded, kFailed}));
}

}  // namespace
}  // namespace kvtarn::client::sharing
