#include "bench/fanout/fanout.h"

#include <absl/strings/str_cat.h>

#include <mutex>
#include <numeric>
#include <thread>

#include "base/parallel.h"
#include "base/status.h"
#include "bench/crew.h"
#include "bench/fanout/buffers.h"
#include "bench/fanout/summary.h"
#include "bench/stats.h"
#include "bench/tape.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::bench {
namespace {

constexpr Duration kQuietSpell = 2s;
constexpr int kLoneRuns = 3;
// Enough that a slow read of the bystander's seldom holds up its next.
constexpr int kBystanderLanes = 32;
constexpr size_t kGatherers = 16;
constexpr uint32_t kOtherChunks = 64;
constexpr uint64_t kOtherChunkBytes = 1'000'000;
constexpr uint64_t kTapeSpreadBytes = 8 << 20;

struct Prompt {
  std::vector<uint64_t> ids;
  std::vector<std::string> keys;
  uint64_t chunk_bytes = 0;

  uint64_t bytes() const { return ids.size() * chunk_bytes; }
};

class Rush {
 public:
  Rush(const Pool& pool, const FanoutOptions& options)
      : pool_(pool),
        options_(options),
        tape_(kTapeSpreadBytes, std::max(options.chunk_bytes, kOtherChunkBytes)),
        hot_(MakePrompt(0, options.chunks, options.chunk_bytes)) {
    for (uint32_t reader = options.part; reader < options.readers; reader += options.parts) ++readers_here_;
    const uint64_t budget = options.buffer_bytes > 0 ? options.buffer_bytes : AvailableMemoryBytes() / 3;
    buffers_ =
        static_cast<uint32_t>(std::clamp<uint64_t>(budget / hot_.bytes(), 1, std::max(readers_here_, 1u)));
    processes_ = std::min({readers_here_, buffers_, static_cast<uint32_t>(net::UsableCores())});
  }

  absl::StatusOr<Report> Run();

 private:
  Prompt MakePrompt(uint64_t name, uint32_t chunks, uint64_t chunk_bytes) const {
    Prompt prompt{.chunk_bytes = chunk_bytes};
    for (uint32_t i = 0; i < chunks; ++i) {
      prompt.ids.push_back(Mix(options_.run_id + (name << 32) + i));
      prompt.keys.push_back(absl::StrCat("fanout/", prompt.ids.back()));
    }
    return prompt;
  }
  Prompt LonePrompt() const { return MakePrompt(1, options_.chunks, options_.chunk_bytes); }
  Prompt OtherPrompt(uint64_t n) const { return MakePrompt(2 + Mix(n) % kOtherChunks, 1, kOtherChunkBytes); }
  std::string KeyOfPart(uint32_t part) const {
    return absl::StrCat("fanout/", options_.run_id, "/part/", part);
  }

  std::unique_ptr<Client> Connect(int threads, std::string local_node = "") const;
  absl::Status Publish(Client& client, const Prompt& prompt) const;
  double Restore(Client& client, const Prompt& prompt, std::span<std::byte> memory, Instant arrival,
                 FanoutSamples& samples) const;

  absl::Status Prepare(Client& client, FanoutSamples& samples) const;
  std::string Read(const Member& member) const;
  FanoutSamples StandBy(Client& client, int lane, Instant start, const std::stop_token& stop) const;
  size_t Gather(Client& client, FanoutSamples& samples) const;

  const Pool& pool_;
  const FanoutOptions& options_;
  const Tape tape_;
  const Prompt hot_;
  uint32_t readers_here_ = 0;
  uint32_t buffers_;
  uint32_t processes_;
};

// A running server has its connections to the metadata servers already.
std::unique_ptr<Client> Rush::Connect(int threads, std::string local_node) const {
  ClientOptions client_options = pool_.client_options();
  client_options.replicas = options_.replicas;
  client_options.timeout = options_.timeout;
  client_options.threads = threads;
  client_options.local_node = std::move(local_node);
  auto client = std::make_unique<Client>(client_options);
  client->Lookup(MakePrompt(2 + kOtherChunks, 32, 1).keys, {.past_gaps = true});
  return client;
}

absl::Status Rush::Publish(Client& client, const Prompt& prompt) const {
  for (size_t i = 0; i < prompt.ids.size(); ++i) {
    const PutResult result = client.Put(prompt.keys[i], tape_.Chunk(prompt.ids[i], prompt.chunk_bytes));
    if (result == PutResult::kStored || result == PutResult::kExists) continue;
    return absl::UnavailableError(
        absl::StrCat("the pool did not take the prompt: ", std::string(ToString(result))));
  }
  return absl::OkStatus();
}

// Returns the wait. The check that follows is no part of it.
double Rush::Restore(Client& client, const Prompt& prompt, std::span<std::byte> memory, Instant arrival,
                     FanoutSamples& samples) const {
  std::vector<Buffer> buffers;
  for (size_t i = 0; i < prompt.ids.size(); ++i) {
    buffers.push_back({memory.subspan(i * prompt.chunk_bytes, prompt.chunk_bytes)});
  }
  const size_t count = client.Restore(prompt.keys, buffers).count;
  const double wait_ms = count == buffers.size() ? ToMillis(Now() - arrival) : kInfinite;
  for (size_t i = 0; i < count; ++i) {
    if (!tape_.CheckAndSpoil(prompt.ids[i], buffers[i].front())) samples.add_wrong_chunks(prompt.ids[i]);
  }
  return wait_ms;
}

absl::Status Rush::Prepare(Client& client, FanoutSamples& samples) const {
  const Prompt lone = LonePrompt();
  KVTARN_TRY(Publish(client, lone));
  const Prefaulted memory(lone.bytes());
  for (int run = 0; run < kLoneRuns; ++run) {
    samples.add_lone_ms(Restore(client, lone, memory.bytes(), Now(), samples));
  }
  for (const std::string& key : lone.keys) client.Remove(key);

  for (uint32_t i = 0; i < kOtherChunks && options_.other_reads_per_s > 0; ++i) {
    KVTARN_TRY(Publish(client, MakePrompt(2 + i, 1, kOtherChunkBytes)));
  }
  return Publish(client, hot_);  // Last, so that a small pool does not evict it.
}

// One process's readers, each with a thread and a client of its own.
std::string Rush::Read(const Member& member) const {
  std::vector<std::pair<uint32_t, std::unique_ptr<Client>>> readers;
  const auto& nodes = options_.local_nodes;
  for (uint32_t i = member.index(); i < readers_here_; i += processes_) {
    readers.emplace_back(i * options_.parts + options_.part,
                         Connect(1, nodes.empty() ? "" : nodes[i % nodes.size()]));
  }
  Buffers buffers((buffers_ + processes_ - 1 - member.index()) / processes_, hot_.bytes());
  std::vector<FanoutSamples> samples(readers.size());
  const Instant first_arrival = member.AwaitStart() + kQuietSpell;

  std::vector<std::jthread> threads;
  for (size_t i = 0; i < readers.size(); ++i) {
    threads.emplace_back([&, i] {
      const Duration delay = options_.window * readers[i].first / options_.readers;
      std::this_thread::sleep_until(first_arrival + delay);
      const auto memory = buffers.Take();
      const double wait_ms = Restore(*readers[i].second, hot_, memory, first_arrival + delay, samples[i]);
      buffers.Return(memory);
      samples[i].add_reader_ms(wait_ms);
      samples[i].add_finished_ms(ToMillis(delay) + wait_ms);
    });
  }
  threads.clear();
  std::string result;
  for (const FanoutSamples& each : samples) result += each.SerializeAsString();
  return result;
}

FanoutSamples Rush::StandBy(Client& client, int lane, Instant start, const std::stop_token& stop) const {
  FanoutSamples samples;
  if (options_.other_reads_per_s == 0) return samples;
  const Prefaulted memory(kOtherChunkBytes);
  Instant end = kNever;  // The reads that fell due before it are still made.
  for (uint64_t n = lane * options_.parts + options_.part;; n += kBystanderLanes * options_.parts) {
    const Instant arrival = start + FromSeconds(static_cast<double>(n) / options_.other_reads_per_s);
    while (Now() < arrival && !stop.stop_requested()) {
      std::this_thread::sleep_until(std::min(arrival, Now() + 20ms));
    }
    if (stop.stop_requested()) end = std::min(end, Now());
    if (arrival > end) return samples;
    const double wait_ms = Restore(client, OtherPrompt(n), memory.bytes(), arrival, samples);
    arrival < start + kQuietSpell ? samples.add_other_quiet_ms(wait_ms) : samples.add_other_storm_ms(wait_ms);
  }
}

// Returns how many parts never reported.
size_t Rush::Gather(Client& client, FanoutSamples& samples) const {
  const Instant deadline = Now() + options_.window + 2 * options_.timeout;
  if (options_.part != 0) {
    const std::string bytes = samples.SerializeAsString();
    while (!bytes.empty() && Now() < deadline) {
      const PutResult result = client.Put(KeyOfPart(options_.part), std::as_bytes(std::span(bytes)));
      if (result == PutResult::kStored || result == PutResult::kExists) break;
      std::this_thread::sleep_for(100ms);
    }
    return 0;
  }
  std::vector<uint32_t> unheard(std::min(options_.parts, options_.readers) - 1);
  std::iota(unheard.begin(), unheard.end(), 1);
  std::mutex mutex;
  do {
    std::vector<uint32_t> asked = std::exchange(unheard, {});
    InParallel(asked.size(), kGatherers, [&](size_t i) {
      const auto bytes = client.Get(KeyOfPart(asked[i]));
      FanoutSamples theirs;
      const bool heard = bytes && theirs.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()));
      const std::lock_guard lock(mutex);
      heard ? samples.MergeFrom(theirs) : unheard.push_back(asked[i]);
    });
    if (!unheard.empty()) std::this_thread::sleep_for(200ms);
  } while (!unheard.empty() && Now() < deadline);
  return unheard.size();
}

absl::StatusOr<Report> Rush::Run() {
  Crew crew(static_cast<int>(processes_), [this](const Member& member) { return Read(member); });
  KVTARN_TRY(crew.AwaitReady(5min));
  const std::unique_ptr<Client> client = Connect(0);
  FanoutSamples samples;
  launch::Survey before;
  if (options_.part == 0) {
    KVTARN_TRY(Prepare(*client, samples));
    before = pool_.Survey();
  }

  const auto start = SharedStart(options_.start_at);
  KVTARN_TRY(start.status());
  crew.Start(*start);
  std::vector<FanoutSamples> others(kBystanderLanes);
  bool struck = false;
  {
    std::vector<std::jthread> bystander;
    for (int lane = 0; lane < kBystanderLanes; ++lane) {
      bystander.emplace_back(
          [&, lane](const std::stop_token& stop) { others[lane] = StandBy(*client, lane, *start, stop); });
    }
    const std::jthread saboteur([&](const std::stop_token& stop) {
      struck = options_.fault && options_.fault->Inflict(*start + kQuietSpell, stop);
    });
    // Readers who share a buffer go one after another.
    const uint32_t turns = (readers_here_ + buffers_ - 1) / buffers_ + 1;
    crew.AwaitEnd(*start + kQuietSpell + options_.window + options_.timeout * turns);
    for (std::jthread& lane : bystander) lane.request_stop();
  }
  for (const FanoutSamples& lane : others) samples.MergeFrom(lane);
  for (int i = 0; i < crew.size(); ++i) {
    const std::optional<std::string> result = crew.Result(i);
    if (!result || !samples.MergeFromString(*result)) return absl::AbortedError("a reader's process failed");
  }

  const size_t unheard_parts = Gather(*client, samples);
  Report report = Summarize(samples, hot_.bytes());
  report["buffers_here"] = buffers_;
  if (options_.fault) report["fault_struck"] = struck;
  if (options_.part != 0) return report;
  report["unheard_parts"] = unheard_parts;
  AddPoolFigures(pool_, before, report);
  for (const std::string& key : hot_.keys) client->Remove(key);
  return report;
}

}  // namespace

absl::StatusOr<Report> RunFanout(const Pool& pool, const FanoutOptions& options) {
  return Rush(pool, options).Run();
}

}  // namespace kvtarn::bench
