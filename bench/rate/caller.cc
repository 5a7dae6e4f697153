#include "bench/rate/caller.h"

#include <ctime>
#include <future>
#include <numeric>
#include <thread>

#include "base/random.h"
#include "bench/stats.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

constexpr size_t kMostChunksOfTurn = 4;
constexpr size_t kCheckingThreads = 8;
constexpr Duration kTimeout = 1min;

double OwnCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Blocking calls on numbered prompts. Each returns how many leading chunks it moved.
class Prompts {
 public:
  Prompts(const RateOptions& options, const Tape& tape, const StoreOpener& open)
      : tape_(tape),
        in_turns_(options.in_turns),
        chunks_(options.chunks / options.clients),
        chunk_bytes_(options.chunk_bytes),
        memory_(chunks_ * chunk_bytes_),
        store_(open(tape, memory_.bytes(), options.nodes)) {}

  size_t chunks() const { return chunks_; }

  size_t Publish(uint64_t prompt) {
    const std::vector<uint64_t> ids = Ids(prompt);
    Random dice(prompt);
    size_t stored = 0;
    for (size_t end = 0; stored == end && end < chunks_;) {
      end = in_turns_ ? std::min(end + 1 + dice.Below(kMostChunksOfTurn), chunks_) : chunks_;
      stored += Publish(std::span(ids).first(stored), std::span(ids).subspan(stored, end - stored));
    }
    return stored;
  }

  size_t Publish(std::span<const uint64_t> prefix, std::span<const uint64_t> ids) {
    const auto stored = std::make_shared<std::promise<size_t>>();
    Store::Publishing call{.ids = {ids.begin(), ids.end()},
                           .deadline = Now() + kTimeout,
                           .prefix = {prefix.begin(), prefix.end()}};
    for (const uint64_t id : call.ids) call.chunks.push_back(tape_.Chunk(id, chunk_bytes_));
    call.done = [stored](const std::vector<PutResult>& results) {
      const auto failed = [](PutResult result) { return result != PutResult::kStored; };
      stored->set_value(std::ranges::find_if(results, failed) - results.begin());
    };
    std::future<size_t> count = stored->get_future();
    store_->Publish(std::move(call));
    return count.get();
  }

  size_t Restore(uint64_t prompt) {
    const auto restored = std::make_shared<std::promise<size_t>>();
    Store::Restoring call{.ids = Ids(prompt), .deadline = Now() + kTimeout};
    for (size_t i = 0; i < chunks_; ++i) call.buffers.push_back(BufferOf(i));
    call.done = [restored](size_t count, StopReason) { restored->set_value(count); };
    std::future<size_t> count = restored->get_future();
    store_->Restore(std::move(call));
    return count.get();
  }

  // Of the first `count` chunks that were last restored. It is quick, so that TCP does not go idle.
  uint64_t CountWrong(uint64_t prompt, size_t count) const {
    const std::vector<uint64_t> ids = Ids(prompt);
    std::atomic<uint64_t> wrong = 0;
    std::vector<std::jthread> threads;
    for (size_t first = 0; first < kCheckingThreads; ++first) {
      threads.emplace_back([&, first] {
        for (size_t i = first; i < count; i += kCheckingThreads)
          wrong += !tape_.CheckAndSpoil(ids[i], BufferOf(i));
      });
    }
    threads.clear();
    return wrong;
  }

 private:
  std::vector<uint64_t> Ids(uint64_t prompt) const {
    std::vector<uint64_t> ids(chunks_);
    std::iota(ids.begin(), ids.end(), first_id_ + prompt * chunks_);
    return ids;
  }
  std::span<std::byte> BufferOf(size_t chunk) const {
    return memory_.bytes().subspan(chunk * chunk_bytes_, chunk_bytes_);
  }

  const Tape& tape_;
  const bool in_turns_;
  const size_t chunks_;
  const size_t chunk_bytes_;
  const uint64_t first_id_ = FreshSeed();
  const Prefaulted memory_;
  const std::unique_ptr<Store> store_;
};

}  // namespace

void Rounds::Expect(uint32_t processes) {
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&barrier_, &shared, processes);
}

bool Rounds::Agree(const Member& member, bool answer) {
  if (member.index() == 0) answer_ = answer;
  AwaitAll();
  answer = answer_;
  AwaitAll();
  return answer;
}

void CallerTally::Add(const CallerTally& other) {
  bytes += other.bytes;
  checked_chunks += other.checked_chunks;
  wrong_chunks += other.wrong_chunks;
  failed_chunks += other.failed_chunks;
  for (const auto& [role, used] : other.cpu_s) cpu_s[role] += used;
  seconds += other.seconds;
  rounds_ms.insert(rounds_ms.end(), other.rounds_ms.begin(), other.rounds_ms.end());
}

CallerTally Call(const RateOptions& options, const Member& member, Rounds& rounds, const Tape& tape,
                 const StoreOpener& open, const std::vector<Server>& servers) {
  Prompts prompts(options, tape, open);
  for (uint64_t prompt = 0; !options.publishes && prompt < kRestoredPrompts; ++prompt) {
    if (prompts.Publish(prompt) < prompts.chunks())
      throw std::runtime_error("the prompts could not be stored");
  }
  member.AwaitStart();

  uint64_t round = 0;
  const auto play = [&](Duration length) {
    CallerTally tally;
    for (; rounds.Agree(member, tally.seconds < ToSeconds(length)); ++round) {
      const uint64_t prompt = options.publishes ? round : round % kRestoredPrompts;
      CpuMeter meter(servers);
      if (member.index() == 0) meter.Read();
      const double cpu_before = OwnCpuSeconds();
      rounds.AwaitAll();
      const Instant began = Now();
      size_t count = options.publishes ? prompts.Publish(prompt) : prompts.Restore(prompt);
      rounds.AwaitAll();
      const Duration took = Now() - began;
      tally.cpu_s["client"] += OwnCpuSeconds() - cpu_before;
      if (member.index() == 0) {
        meter.Read();
        tally.Add({.cpu_s = meter.seconds(), .seconds = ToSeconds(took), .rounds_ms = {ToMillis(took)}});
      }
      rounds.AwaitAll();
      tally.bytes += static_cast<double>(count * options.chunk_bytes);
      if (options.publishes) count = prompts.Restore(prompt);
      tally.checked_chunks += count;
      tally.failed_chunks += prompts.chunks() - count;
      tally.wrong_chunks += prompts.CountWrong(prompt, count);
    }
    tally.cpu_s.erase("machine");
    return tally;
  };
  const CallerTally warm_up = play(options.length / 3);
  CallerTally tally = play(options.length);
  tally.wrong_chunks += warm_up.wrong_chunks;
  return tally;
}

CallerTally CallByCommand(const RateOptions& options, const Member& member,
                          const std::vector<Server>& servers) {
  const ClientOptions& client = options.callers_client;
  nlohmann::json run = {{"client",
                         {{"address", client.address},
                          {"namespace", client.name_space},
                          {"token", client.token},
                          {"tls_dir", client.tls_dir}}},
                        {"publishes", options.publishes},
                        {"chunks", options.chunks},
                        {"chunk_bytes", options.chunk_bytes},
                        {"seconds", ToSeconds(options.length)}};
  for (const Server& server : servers)
    run["servers"].push_back(nlohmann::json::array({server.role, server.pid}));
  setenv("RATE_RUN", run.dump().c_str(), 1);
  member.AwaitStart();
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(options.caller.c_str(), "r"), pclose);
  if (!output) throw std::system_error(errno, std::system_category(), "cannot run " + options.caller);
  return nlohmann::json::parse(output.get()).get<CallerTally>();
}

}  // namespace kvtarn::bench
