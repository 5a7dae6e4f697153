// The keeper's and the ranks' logic on a simulated host, whose processes pause and die.
#include <gtest/gtest.h>

#include <list>

#include "base/pieces.h"
#include "base/random.h"
#include "client/sharing/keeper.h"
#include "client/sharing/rank.h"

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

// Takes one call one step further at a time. A read spoils its next buffer first, even if it is cancelled.
class SteppedPool final : public Pool {
 public:
  explicit SteppedPool(const Index& index) : index_(index) {}

  CallId Lookup(Instant deadline, std::vector<HashedKey> keys, std::function<void(Prefix)> done) override {
    return calls_.emplace_back(Open{CallId{++last_}, deadline, {.keys = keys}, done}).id;
  }
  CallId Restore(Instant deadline, Read read) override {
    return calls_.emplace_back(Open{CallId{++last_}, deadline, read, nullptr}).id;
  }
  void Cancel(CallId id) override { std::ranges::find(calls_, id, &Open::id)->deadline = Instant::min(); }

  void Step(Instant now, Random& random) {
    if (calls_.empty()) return;
    const auto call = std::next(calls_.begin(), random.Below(calls_.size()));
    if (call->found ? Answer(*call) : ReadNext(now, *call)) calls_.erase(call);
  }
  bool idle() const { return calls_.empty(); }
  uint64_t objects_read = 0;
  StopReason when_late = StopReason::kTimeout;

 private:
  struct Open {
    CallId id;
    Instant deadline;
    Read read;
    std::function<void(Prefix)> found;
    size_t ready = 0;
  };

  bool Answer(const Open& call) {
    Prefix prefix;
    for (const HashedKey& key : call.read.keys) {
      if (index_[key.key.low] == ObjectId{}) prefix.stopped_by = StopReason::kMiss;
      if (prefix.stopped_by == StopReason::kNone) prefix.objects.push_back(index_[key.key.low]);
    }
    prefix.next_is_being_written = prefix.stopped_by == StopReason::kMiss;
    call.found(prefix);
    return true;
  }

  bool ReadNext(Instant now, Open& call) {
    const Read& read = call.read;
    StopReason why = StopReason::kNone;
    if (call.ready < read.keys.size()) {
      const ObjectId object = index_[read.keys[call.ready].key.low];
      if (object == ObjectId{} || (!read.objects.empty() && read.objects[call.ready] != object))
        why = StopReason::kMiss;
      if (now >= call.deadline) why = when_late;
      Fill(read.buffers[call.ready], why == StopReason::kNone ? object : ObjectId{});
      if (why == StopReason::kNone) {
        ++objects_read;
        read.on_ready(++call.ready);
        return false;
      }
    }
    read.done({.count = call.ready, .stopped_by = why});
    return true;
  }

  const Index& index_;
  std::list<Open> calls_;
  uint64_t last_ = 0;
};

struct Process {
  Process(const Index& index, Instant now) : pool(index), rank(pool, now) {}

  SteppedPool pool;
  Rank rank;
  std::vector<Note> to_keeper;
  std::vector<Note> from_keeper;
  Instant wake_at{};
  bool paused = false;
};

class Host {
 public:
  explicit Host(uint64_t seed) : random(seed) {
    for (uint64_t key = 0; key < kKeys; ++key) Replace(key, true);
    for (auto& process : processes) process.emplace(index_, now);
    RestartKeeper();
  }

  void Replace(uint64_t key, bool put_again) {
    oldest_live_[key] = ObjectId{++puts_ * kKeys + key};
    index_[key] = put_again ? oldest_live_[key] : ObjectId{};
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
    Join(processes[rank].emplace(index_, now));
  }

  CallId Restore(size_t rank, uint64_t first, uint64_t end, Duration timeout, Duration wait = 0s) {
    const auto memory = std::make_shared<std::list<std::vector<std::byte>>>();
    Read read{.wait = wait, .on_ready = [](size_t) {}};
    for (uint64_t key = first; key < end; ++key) {
      const std::span bytes(memory->emplace_back(SizeOfKey(key)));
      read.keys.push_back({.key = {.low = key}});
      read.buffers.push_back({bytes.first(1), bytes.subspan(1)});
    }
    read.done = [this, memory, first, oldest = oldest_live_](const ReadResult& result) {
      auto bytes = memory->begin();
      for (uint64_t key = first; key < first + result.count; ++key) Check(*bytes++, key, oldest[key]);
      objects_restored += result.count;
    };
    processes[rank]->rank.Restore(CallId{++calls_}, now, now + timeout, std::move(read));
    processes[rank]->wake_at = now;
    return CallId{calls_};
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
    if (process.paused || (process.from_keeper.empty() && process.pool.idle() && now < process.wake_at))
      return keeper_acts;
    if (const auto notes = TakeSome(process.from_keeper); !notes.empty()) process.rank.Receive(now, notes);
    process.pool.Step(now, random);
    process.wake_at = process.rank.Poll(now);
    std::ranges::copy(process.rank.TakeOutbox(), std::back_inserter(process.to_keeper));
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

 private:
  static void Check(const std::vector<std::byte>& bytes, uint64_t key, ObjectId oldest) {
    const ObjectId object{std::to_integer<uint64_t>(bytes[0]) + 256 * std::to_integer<uint64_t>(bytes[1])};
    std::vector<std::byte> expected(bytes.size());
    Fill({expected}, object);
    EXPECT_TRUE(Raw(object) % kKeys == key && bytes == expected) << "wrong bytes";
    EXPECT_GE(Raw(object), Raw(oldest)) << "a removed object has come back";
  }

  void Join(Process& process) {
    process.to_keeper.clear();
    process.from_keeper.clear();
    process.rank.Join(process.wake_at = now, memory_);
  }

  std::vector<Note> TakeSome(std::vector<Note>& notes) {
    const auto end = notes.begin() + random.Below(notes.size() + 1);
    std::vector<Note> taken(notes.begin(), end);
    notes.erase(notes.begin(), end);
    return taken;
  }

  Index index_{};
  Index oldest_live_{};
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
    host.Restore(rank, key, key + random.Below(kKeys - key + 1), Duration(random.Below(timeout.count())),
                 random.Below(2) * 1s);
  if (random.Chance(0.03)) host.Replace(key, random.Chance(0.9));
  if (random.Chance(0.005)) {
    host.processes[rank]->rank.CancelAll();
    host.processes[rank]->wake_at = host.now;
  }
  if (random.Chance(0.02)) host.processes[rank]->paused = random.Chance(0.3);
  if (random.Chance(0.004)) host.keeper_paused = random.Chance(0.2);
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
    host.now += kTimeout;
    host.Settle();
    for (const auto& process : host.processes) {
      EXPECT_TRUE(process->paused || process->rank.idle());
      restored += process->rank.copied_bytes();
    }
  }
  EXPECT_GT(restored, 200 * kMemoryBytes);
}

TEST(Sharing, RanksInStepFetchEachObjectOnceThoughThePrefixIsLongerThanTheBuffers) {
  Host host(1);
  for (size_t rank = 0; rank < 4; ++rank) host.Restore(rank, 0, kKeys - 1, 1s);
  host.Settle();
  EXPECT_EQ(host.objects_restored, 4 * (kKeys - 1));
  EXPECT_EQ(host.keepers_pool->objects_read, kKeys - 1);
  for (const auto& process : host.processes) EXPECT_EQ(process->pool.objects_read, 0);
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
  EXPECT_EQ(host.processes[0]->pool.objects_read, 8);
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
  EXPECT_EQ(host.processes[0]->pool.objects_read, 4);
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
                   std::array{Note{.kind = Note::Kind::kWant, .item = item, .timeout_us = 1}});
  };
  want(0);
  keeper.Forget(RankId{0});
  want(1);
  ASSERT_EQ(answers, std::vector{Note::Kind::kFailed});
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
    const Note want{
        .kind = Note::Kind::kWant, .item = {.object = index[0], .size_bytes = 2}, .timeout_us = timeout_us};
    keeper.Receive(Instant{}, RankId{++rank}, std::span(&want, 1));
  }
  Random random(1);
  pool.Step(Instant{} + 30ms, random);
  using enum Note::Kind;
  EXPECT_EQ(told, (std::vector{kOverloaded, kOverloaded, kFailed}));
}

}  // namespace
}  // namespace kvtarn::client::sharing
