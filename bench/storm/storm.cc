#include "bench/storm/storm.h"

#include <absl/strings/str_cat.h>

#include <csignal>
#include <cstring>
#include <map>
#include <set>
#include <thread>

#include "base/random.h"
#include "base/status.h"
#include "bench/crew.h"
#include "bench/stats.h"
#include "bench/stores/store.h"
#include "bench/tape.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

constexpr uint64_t kTapeSpreadBytes = 256 << 20;
constexpr Duration kSpaceBackPatience = 30s;

// Where on the tape one writer's version of a chunk lies.
uint64_t VersionId(uint32_t writer, uint32_t chunk) { return uint64_t{writer} << 32 | chunk; }

void ReadBack(Client& client, std::span<const std::string> keys, const Tape& tape, const StormSetup& setup,
              Writer& writer) {
  writer.set_chunks_found(client.Lookup(keys).count);
  writer.set_chunk_read(writer.number() % setup.chunks());
  const auto bytes = client.Get(keys[writer.chunk_read()]);
  if (!bytes) return;
  writer.set_reading(Writer::WRONG);
  for (uint32_t author = 0; author < setup.writers(); ++author) {
    const auto version = tape.Chunk(VersionId(author, writer.chunk_read()), setup.chunk_bytes());
    if (bytes->size() != version.size() || std::memcmp(bytes->data(), version.data(), version.size()) != 0)
      continue;
    writer.set_reading(Writer::RIGHT);
    writer.set_author(author);
    return;
  }
}

// The life of one process.
Writer Write(const Member& member, const Pool& pool, const Tape& tape, const StormOptions& options) {
  const StormSetup& setup = options.setup;
  Writer writer;
  writer.set_number(member.index() * setup.parts() + options.part);
  std::vector<uint64_t> ids;
  std::vector<ConstBuffer> chunks;
  for (uint32_t chunk = 0; chunk < setup.chunks(); ++chunk) {
    ids.push_back(setup.run() + chunk);
    chunks.push_back({tape.Chunk(VersionId(writer.number(), chunk), setup.chunk_bytes())});
  }
  const std::vector<std::string> keys = GroupKeys(KeysOf(ids));

  ClientOptions client_options = pool.client_options();
  client_options.replicas = static_cast<int>(setup.replicas());
  client_options.timeout = options.timeout;
  client_options.threads = 1;
  client_options.near_copies = false;
  Client client(client_options);
  client.Lookup(keys);  // The miss that sets off a real storm.

  const Instant start = member.AwaitStart();
  std::this_thread::sleep_until(start);
  for (const PutResult result : client.Publish(keys, chunks)) writer.add_puts(static_cast<uint32_t>(result));
  writer.set_publish_ms(ToMillis(Now() - start));
  ReadBack(client, keys, tape, setup, writer);
  return writer;
}

// Returns the indexes of those that it killed.
std::set<int> KillSome(const Crew& crew, Instant start, const StormOptions& options) {
  Random random(options.setup.run() + options.part);
  std::set<int> victims;
  std::multimap<Instant, int> schedule;
  while (static_cast<double>(victims.size()) < std::floor(options.kill_share * crew.size())) {
    const int index = static_cast<int>(random.Below(crew.size()));
    if (victims.insert(index).second)
      schedule.emplace(start + Duration(random.Below(options.kill_within.count())), index);
  }
  for (const auto& [time, index] : schedule) {
    std::this_thread::sleep_until(time);
    kill(crew.pid(index), SIGKILL);
  }
  return victims;
}

double TimeSpaceBack(const Pool& pool) {
  const Instant began = Now();
  do {
    const launch::Survey survey = pool.Survey();
    const bool all_heard = !survey.nodes.empty() && std::ranges::all_of(survey.nodes, &wire::NodeStatus::up);
    const auto is_back = [](const wire::NodeStatus& node) {
      return node.stats().reserved_bytes() <= node.stats().relay_bytes();
    };
    if (all_heard && std::ranges::all_of(survey.nodes, is_back)) return ToMillis(Now() - began);
    std::this_thread::sleep_for(20ms);
  } while (Now() < began + kSpaceBackPatience);
  return kInfinite;
}

}  // namespace

absl::StatusOr<StormRecord> Storm(const Pool& pool, const StormOptions& options) {
  const StormSetup& setup = options.setup;
  const auto bytes_received = [&] { return Total(pool.Survey(), &wire::NodeStats::payload_bytes_received); };
  const uint64_t received_before = options.part == 0 ? bytes_received() : 0;
  Progress progress;
  progress.Show(0, "starting the writers");
  const Tape tape(kTapeSpreadBytes, setup.chunk_bytes());
  Crew crew(static_cast<int>(setup.writers() / setup.parts()),
            [&](const Member& member) { return Write(member, pool, tape, options).SerializeAsString(); });
  KVTARN_TRY(crew.AwaitReady(5min));
  const auto start = SharedStart(setup.start_at());
  KVTARN_TRY(start.status());
  crew.Start(*start);
  progress.Show(0.5, "publishing");
  const std::set<int> victims = KillSome(crew, *start, options);
  crew.AwaitEnd(*start + 3 * options.timeout + 1min);

  StormRecord record;
  *record.mutable_setup() = setup;
  for (int index = 0; index < crew.size(); ++index) {
    if (const auto result = crew.Result(index)) {
      record.add_writers()->ParseFromString(*result);
    } else if (victims.contains(index)) {
      record.add_killed(index * setup.parts() + options.part);
    } else {
      return absl::AbortedError(absl::StrCat("writer ", index, " died or hung, so there is no result"));
    }
  }
  if (options.part != 0) return record;
  record.set_space_back_ms(TimeSpaceBack(pool));
  record.set_redundancy(RedundancyOf(pool.Survey(), setup.replicas(), setup.chunk_bytes()));
  record.set_bytes_received(std::max(bytes_received(), received_before) - received_before);
  return record;
}

}  // namespace kvtarn::bench
