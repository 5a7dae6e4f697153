#include "bench/fanout/fanout.h"

#include <absl/strings/str_format.h>

#include <list>
#include <thread>

#include "base/status.h"
#include "bench/crew.h"
#include "bench/fanout/buffers.h"
#include "bench/fanout/prompt.h"
#include "bench/fanout/victim.h"
#include "bench/fanout/watcher.h"
#include "bench/stats.h"
#include "bench/wide.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::bench {
namespace {

constexpr Duration kQuietSpell = 2s;
constexpr Duration kGettingReady = 5min;
constexpr int kLoneRuns = 3;
// Enough that a slow read of the bystander's seldom holds up its next.
constexpr int kBystanderLanes = 32;
constexpr uint32_t kOtherChunks = 64;
constexpr uint64_t kOtherChunkBytes = 1'000'000;
constexpr uint64_t kTapeSpreadBytes = 8 << 20;
// For publishing the prompt beside other load, and pushing it out to SSD.
constexpr Duration kLongestPlacing = 90s;
constexpr uint32_t kFillerChunks = 16;

// The names of a run's prompts. Each of the last two is the first of many.
enum Name : uint64_t { kHot, kLone, kAbsent, kOther, kFiller = kOther + kOtherChunks };

class Rush {
 public:
  Rush(const Pool& pool, const FanoutOptions& options)
      : pool_(pool),
        options_(options),
        tape_(kTapeSpreadBytes, std::max(options.chunk_bytes, kOtherChunkBytes)),
        hot_(options.run_id, kHot, options.chunks, options.chunk_bytes),
        lone_(options.run_id, kLone, options.chunks, options.chunk_bytes) {
    for (uint32_t reader = options.part; reader < options.readers; reader += options.parts) ++readers_here_;
    buffers_ = processes_ = readers_here_;
    if (options.fleet != nullptr) return;
    const uint64_t budget = options.buffer_bytes > 0 ? options.buffer_bytes : AvailableMemoryBytes() / 3;
    buffers_ =
        static_cast<uint32_t>(std::clamp<uint64_t>(budget / hot_.bytes(), 1, std::max(readers_here_, 1u)));
    processes_ = std::min({readers_here_, buffers_, static_cast<uint32_t>(net::UsableCores())});
  }

  absl::StatusOr<FanoutRecord> Run();

 private:
  Prompt OtherPrompt(uint64_t n) const { return {options_.run_id, kOther + n, 1, kOtherChunkBytes}; }
  std::string LocalNode(uint32_t turn) const {
    return options_.local_nodes.empty() ? "" : options_.local_nodes[turn % options_.local_nodes.size()];
  }

  void RecordSetup();
  ClientOptions OptionsOfClients(int threads) const;
  std::unique_ptr<Client> Connect(int threads, std::string local_node = "") const;
  double Restore(Client& client, const Prompt& prompt, std::span<std::byte> memory, Instant arrival,
                 FanoutRecord& record, double* answer_ms = nullptr) const;

  // What the crews' processes and the bystander's threads do.
  std::string ReadAlone(const Member& member, int server) const;
  std::string Read(const Member& member) const;
  FanoutRecord StandBy(Client& client, uint64_t lane, uint64_t lanes, Instant start,
                       const std::stop_token& stop) const;

  absl::Status Collect(const Crew& crew);
  absl::Status TimeLoneReader(Client& client, std::list<Crew>& lone_readers);
  absl::Status PlacePrompts(Client& client);
  absl::Status Storm(Client& client, Crew& crowd, OtherLoad* load);

  const Pool& pool_;
  const FanoutOptions& options_;
  const Tape tape_;
  const Prompt hot_;
  const Prompt lone_;
  uint32_t readers_here_ = 0;
  uint32_t buffers_;
  uint32_t processes_;
  Shared<std::atomic<uint32_t>> unfinished_;  // Of the readers here.
  Whereabouts where_;
  FanoutRecord record_;
};

void Rush::RecordSetup() {
  record_.add_parts(options_.part);
  record_.add_buffers(buffers_);
  if (options_.fault) record_.set_fault(options_.fault->text);
  FanoutSetup& setup = *record_.mutable_setup();
  setup.set_parts(options_.parts);
  setup.set_readers(options_.readers);
  setup.set_chunks(options_.chunks);
  setup.set_chunk_bytes(options_.chunk_bytes);
  if (options_.fleet == nullptr) return;
  setup.set_servers(options_.fleet->size());
  setup.set_link_gbit_per_s(options_.fleet->link().gbit_per_s);
  setup.set_load_share(options_.load.share);
}

ClientOptions Rush::OptionsOfClients(int threads) const {
  ClientOptions client_options = pool_.client_options();
  client_options.replicas = options_.replicas;
  client_options.timeout = options_.timeout;
  client_options.threads = threads;
  return client_options;
}

// A running server has its connections to the metadata servers already.
std::unique_ptr<Client> Rush::Connect(int threads, std::string local_node) const {
  ClientOptions client_options = OptionsOfClients(threads);
  client_options.local_node = std::move(local_node);
  auto client = std::make_unique<Client>(client_options);
  client->Lookup(Prompt(options_.run_id, kAbsent, 32, 1).keys, {.past_gaps = true});
  return client;
}

// Returns the wait. The check that follows is no part of it.
double Rush::Restore(Client& client, const Prompt& prompt, std::span<std::byte> memory, Instant arrival,
                     FanoutRecord& record, double* answer_ms) const {
  std::vector<Buffer> buffers;
  for (size_t i = 0; i < prompt.ids.size(); ++i) {
    buffers.push_back({memory.subspan(i * prompt.chunk_bytes, prompt.chunk_bytes)});
  }
  const size_t count = client.Restore(prompt.keys, buffers).count;
  const double took_ms = ToMillis(Now() - arrival);
  if (answer_ms != nullptr) *answer_ms = took_ms;
  for (size_t i = 0; i < count; ++i) {
    if (!tape_.CheckAndSpoil(prompt.ids[i], buffers[i].front())) record.add_wrong_chunks(prompt.ids[i]);
  }
  return count == buffers.size() ? took_ms : kInfinite;
}

std::string Rush::ReadAlone(const Member& member, int server) const {
  options_.fleet->Enter(server);
  const Prefaulted memory(lone_.bytes());
  const std::unique_ptr<Client> client = Connect(kWideThreads, LocalNode(server));
  member.AwaitStart();
  FanoutRecord record;
  record.add_lone_ms(Restore(*client, lone_, memory.bytes(), Now(), record));
  return record.SerializeAsString();
}

// One process's readers, each with a thread and a client of its own.
std::string Rush::Read(const Member& member) const {
  const Fleet* fleet = options_.fleet;
  const uint32_t ranks = options_.ranks;
  if (fleet != nullptr) fleet->Enter(static_cast<int>(member.index() / ranks % fleet->size()));
  std::vector<std::pair<uint32_t, std::unique_ptr<Client>>> readers;
  for (uint32_t i = member.index(); i < readers_here_; i += processes_) {
    readers.emplace_back(i * options_.parts + options_.part, Connect(1, LocalNode(i / ranks)));
  }
  Buffers buffers((buffers_ + processes_ - 1 - member.index()) / processes_, hot_.bytes());
  std::vector<FanoutRecord> records(readers.size());
  // The first process on each server also makes that server's share of the other reads.
  const uint32_t lanes =
      options_.spread_others ? std::min<uint32_t>(fleet->size(), (processes_ + ranks - 1) / ranks) : 0;
  const uint32_t lane = member.index() / ranks;
  const auto bystander = member.index() % ranks == 0 && lane < lanes ? Connect(1, LocalNode(lane)) : nullptr;
  const Instant start = member.AwaitStart();
  const Instant first_arrival = start + kQuietSpell;

  FanoutRecord others;
  std::jthread standing_by([&](const std::stop_token& stop) {
    if (bystander) others = StandBy(*bystander, lane, lanes, start, stop);
  });
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < readers.size(); ++i) {
    threads.emplace_back([&, i] {
      const auto& [number, client] = readers[i];
      const Duration delay = options_.window * (number - number % ranks) / options_.readers;
      std::this_thread::sleep_until(first_arrival + delay);
      const auto memory = buffers.Take();
      double answer_ms = 0;
      const double wait_ms = Restore(*client, hot_, memory, first_arrival + delay, records[i], &answer_ms);
      buffers.Return(memory);
      records[i].add_reader_ms(wait_ms);
      records[i].add_answer_ms(answer_ms);
      records[i].add_finished_ms(ToMillis(delay) + wait_ms);
      for (const auto& [name, value] : client->Counters()) {
        FanoutRecord::Count& count = *records[i].add_reader_counters();
        count.set_name(name);
        count.set_value(value);
      }
    });
  }
  threads.clear();
  // Ending a process is work, which would disturb the readers that have yet to finish.
  unfinished_->fetch_sub(static_cast<uint32_t>(readers.size()));
  while (*unfinished_ > 0) std::this_thread::sleep_for(200ms);
  standing_by = {};
  std::string result = others.SerializeAsString();
  for (const FanoutRecord& each : records) result += each.SerializeAsString();
  return result;
}

FanoutRecord Rush::StandBy(Client& client, uint64_t lane, uint64_t lanes, Instant start,
                           const std::stop_token& stop) const {
  FanoutRecord record;
  const Prefaulted memory(kOtherChunkBytes);
  Instant end = kNever;  // The reads that fell due before it are still made.
  for (uint64_t n = lane * options_.parts + options_.part;; n += lanes * options_.parts) {
    const Instant arrival = start + FromSeconds(static_cast<double>(n) / options_.other_reads_per_s);
    while (Now() < arrival && !stop.stop_requested()) {
      std::this_thread::sleep_until(std::min(arrival, Now() + 20ms));
    }
    if (stop.stop_requested()) end = std::min(end, Now());
    if (arrival > end) return record;
    const double wait_ms =
        Restore(client, OtherPrompt(Mix(n) % kOtherChunks), memory.bytes(), arrival, record);
    arrival < start + kQuietSpell ? record.add_other_quiet_ms(wait_ms) : record.add_other_storm_ms(wait_ms);
  }
}

absl::Status Rush::Collect(const Crew& crew) {
  for (int i = 0; i < crew.size(); ++i) {
    const std::optional<std::string> result = crew.Result(i);
    if (!result || !record_.MergeFromString(*result)) return absl::AbortedError("a reader's process failed");
  }
  return absl::OkStatus();
}

// On a fleet each run is on another server, by a client that is as new to the nodes as the crowd's are.
absl::Status Rush::TimeLoneReader(Client& client, std::list<Crew>& lone_readers) {
  KVTARN_TRY(Publish(client, tape_, lone_));
  for (Crew& reader : lone_readers) {
    KVTARN_TRY(reader.AwaitReady(kGettingReady));
    reader.Start(Now());
    reader.AwaitEnd(Now() + 2 * options_.timeout);
    KVTARN_TRY(Collect(reader));
  }
  const Prefaulted memory(lone_.bytes());
  while (record_.lone_ms_size() < kLoneRuns)
    record_.add_lone_ms(Restore(client, lone_, memory.bytes(), Now(), record_));
  for (const std::string& key : lone_.keys) client.Remove(key);
  return absl::OkStatus();
}

absl::Status Rush::PlacePrompts(Client& client) {
  const Instant deadline = Now() + kLongestPlacing;
  for (uint32_t i = 0; i < kOtherChunks && options_.other_reads_per_s > 0; ++i) {
    // One client's lone Puts go to the same eight nodes.
    KVTARN_TRY(Publish(options_.spread_others ? *Connect(1) : client, tape_, OtherPrompt(i)));
  }
  KVTARN_TRY(Publish(client, tape_, hot_));  // Last, so that a small pool does not evict it.
  std::vector<std::string> prefix = hot_.keys;
  for (uint64_t name = kFiller;; ++name) {
    const absl::StatusOr<Whereabouts> where = Locate(pool_, hot_);
    KVTARN_TRY(where.status());
    where_ = *where;
    if (!options_.from_ssd || where_.on_ssd_share == 1) break;
    if (Now() > deadline) {
      return absl::DeadlineExceededError(
          absl::StrFormat("only %.0f%% of the prompt was pushed out to SSD", 100 * where_.on_ssd_share));
    }
    // What continues a prompt goes to the same nodes, so the rest of the pool need not be filled.
    const Prompt filler(options_.run_id, name, kFillerChunks, hot_.chunk_bytes);
    KVTARN_TRY(Publish(client, tape_, filler, prefix));
    prefix = filler.keys;  // Only a few branches of one chunk follow it.
  }
  record_.set_holders(where_.holders.size());
  record_.set_on_ssd_share(where_.on_ssd_share);
  return absl::OkStatus();
}

absl::Status Rush::Storm(Client& client, Crew& crowd, OtherLoad* load) {
  const auto start = SharedStart(options_.start_at);
  KVTARN_TRY(start.status());
  const Instant first_arrival = *start + kQuietSpell;
  std::vector<Server> clients = load != nullptr ? load->clients() : std::vector<Server>();
  for (int i = 0; i < crowd.size(); ++i) clients.push_back({.role = "reader", .pid = crowd.pid(i)});
  std::optional<Watcher> watcher;
  if (options_.part == 0) watcher.emplace(pool_, options_.fleet, clients, first_arrival);
  crowd.Start(*start);

  std::vector<FanoutRecord> others(options_.other_reads_per_s > 0 && !options_.spread_others ? kBystanderLanes
                                                                                             : 0);
  std::vector<std::jthread> bystander;
  for (int lane = 0; lane < std::ssize(others); ++lane) {
    bystander.emplace_back([&, lane](const std::stop_token& stop) {
      others[lane] = StandBy(client, lane, kBystanderLanes, *start, stop);
    });
  }
  std::optional<std::string> victim;
  std::jthread saboteur([&](const std::stop_token& stop) {
    if (options_.fault) victim = Strike(*options_.fault, pool_, hot_, where_, first_arrival, stop);
  });
  // Readers who share a buffer go one after another.
  const uint32_t turns = (readers_here_ + buffers_ - 1) / buffers_ + 1;
  const Instant give_up = first_arrival + options_.window + options_.timeout * turns;
  while (*unfinished_ > 0 && Now() < give_up) std::this_thread::sleep_for(5ms);
  if (load != nullptr) load->End();
  for (std::jthread& lane : bystander) lane.request_stop();
  saboteur.request_stop();
  if (watcher) *record_.mutable_watch() = watcher->Finish(/*await_space=*/load == nullptr);

  saboteur.join();
  record_.set_victim(victim.value_or(""));
  bystander.clear();
  for (const FanoutRecord& lane : others) record_.MergeFrom(lane);
  if (const uint32_t lost = *unfinished_; lost > 0)
    return absl::AbortedError(absl::StrFormat("%d readers died, or their calls outlasted the timeout", lost));
  crowd.AwaitEnd(Now() + 1min);
  KVTARN_TRY(Collect(crowd));
  return load != nullptr ? load->Collect(first_arrival, record_) : absl::OkStatus();
}

absl::StatusOr<FanoutRecord> Rush::Run() {
  RecordSetup();
  const Fleet* fleet = options_.fleet;
  if (const uint64_t bytes = buffers_ * hot_.bytes(); fleet != nullptr && bytes > AvailableMemoryBytes()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the readers need %.0f GB for their buffers, which is more than is free; slow the links",
        static_cast<double>(bytes) / kGB));
  }
  *unfinished_ = readers_here_;
  Crew crowd(static_cast<int>(processes_), [this](const Member& member) { return Read(member); });
  KVTARN_TRY(crowd.AwaitReady(kGettingReady));
  std::list<Crew> lone_readers;
  for (int run = 0; fleet != nullptr && run < kLoneRuns; ++run) {
    lone_readers.emplace_back(1,
                              [&](const Member& member) { return ReadAlone(member, run % fleet->size()); });
  }
  std::optional<OtherLoad> load;
  if (options_.load.share > 0) {
    load.emplace(pool_, *fleet, options_.load, OptionsOfClients(kWideThreads), options_.local_nodes,
                 kLongestPlacing + kQuietSpell + options_.window + options_.timeout, options_.run_id);
    KVTARN_TRY(load->AwaitReady());
  }

  const std::unique_ptr<Client> client = Connect(0);
  if (options_.part == 0) {
    KVTARN_TRY(TimeLoneReader(*client, lone_readers));
    if (load) load->PlayLead();
    KVTARN_TRY(PlacePrompts(*client));
  }
  KVTARN_TRY(Storm(*client, crowd, load ? &*load : nullptr));
  // The other parts' readers may not have finished, and a fleet's pool is about to go.
  if (options_.parts == 1 && fleet == nullptr) {
    for (const std::string& key : hot_.keys) client->Remove(key);
  }
  return std::move(record_);
}

}  // namespace

absl::StatusOr<FanoutRecord> RunFanout(const Pool& pool, const FanoutOptions& options) {
  return Rush(pool, options).Run();
}

}  // namespace kvtarn::bench
