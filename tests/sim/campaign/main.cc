// Runs a range of seeds on every core. tests/sim/README.md says how to use it.
#include <absl/strings/numbers.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cinttypes>
#include <cstdio>
#include <map>
#include <new>
#include <optional>
#include <thread>

#include "base/log.h"
#include "base/probe.h"
#include "sim/run.h"

namespace kvtarn::sim {
namespace {

constexpr const char* kUsage =
    "Usage: sim_campaign [--first SEED] [--seeds COUNT] [--jobs COUNT] [--failures COUNT] [--until CHECK]\n"
    "       sim_campaign --trace SEED\n"
    "Either takes --operated, for the runs of an operator (sim/operator.h), or --restored "
    "(sim/restores.h).\n";
// Every so many seeds, one is run twice and must do exactly the same.
constexpr uint64_t kReplayEvery = 64;
// No run comes near this, even under a sanitizer on a busy machine. One that does is in an endless loop.
constexpr unsigned kSecondsPerRun = 300;
constexpr uint64_t kMostJobs = 1024;

struct Options {
  uint64_t first = 1;
  uint64_t seeds = 1000;
  uint64_t jobs = std::thread::hardware_concurrency();
  uint64_t failures = 10;  // After this many it stops.
  std::string until;       // If set, only this check's failures count toward that.
  std::optional<uint64_t> trace;
  bool operated = false;
  bool restored = false;
};

// In memory that all the workers share. Each is a process, so that a failed CHECK loses only one seed.
struct Tally {
  std::atomic<uint64_t> next_seed;
  std::atomic<uint64_t> passed;
  std::atomic<uint64_t> failed;
  std::atomic<uint64_t> counted_failures;
  std::atomic<uint64_t> events;
  std::atomic<uint64_t> simulated_ms;
  std::atomic<uint64_t> digest;
  std::atomic<uint64_t> running[kMostJobs];
};

std::optional<Options> Parse(int argc, char** argv) {
  Options options;
  const std::map<std::string_view, uint64_t*> flags = {{"--first", &options.first},
                                                       {"--seeds", &options.seeds},
                                                       {"--jobs", &options.jobs},
                                                       {"--failures", &options.failures}};
  for (int i = 1; i < argc; i += 2) {
    const std::string_view flag = argv[i];
    if (flag == "--operated" || flag == "--restored") {
      (flag == "--operated" ? options.operated : options.restored) = true;
      --i;
      continue;
    }
    if (flag == "--until" && i + 1 < argc) {
      options.until = argv[i + 1];
      continue;
    }
    uint64_t* value = flag == "--trace"      ? &options.trace.emplace()
                      : flags.contains(flag) ? flags.at(flag)
                                             : nullptr;
    if (value == nullptr || i + 1 == argc || !absl::SimpleAtoi(argv[i + 1], value)) return std::nullopt;
  }
  options.jobs = std::clamp<uint64_t>(options.jobs, 1, kMostJobs);
  return options;
}

void ReportFailure(const Options& options, Tally& tally, uint64_t seed, const std::string& failure) {
  ++tally.failed;
  tally.counted_failures += failure.starts_with(options.until);
  std::printf("seed %" PRIu64 " failed %s\n", seed, failure.c_str());
}

// Ends by writing how often it reached each branch to `counts`.
[[noreturn]] void Work(const Options& options, Tally& tally, uint64_t job, int counts) {
  for (uint64_t seed; tally.counted_failures < options.failures &&
                      (seed = tally.next_seed++) - options.first < options.seeds;) {
    tally.running[job] = seed;
    alarm(kSecondsPerRun);
    const RunOptions run_options{.digest_messages = seed % kReplayEvery == 0,
                                 .operated = options.operated,
                                 .restored = options.restored};
    RunResult result = Run(seed, run_options);
    if (run_options.digest_messages && Run(seed, run_options).digest != result.digest) {
      result.failure = "replay: a second run went differently";
    }
    result.failure.empty() ? void(++tally.passed) : ReportFailure(options, tally, seed, result.failure);
    tally.events += result.events;
    tally.simulated_ms += result.simulated / 1ms;
    tally.digest += result.digest;
  }
  for (const auto& [branch, count] : ReachedBranches())
    dprintf(counts, "%s %" PRIu64 "\n", branch.c_str(), count);
  std::exit(0);
}

void PrintBranches(FILE* counts) {
  std::map<std::string, uint64_t> reached;
  std::rewind(counts);
  char branch[128];
  for (uint64_t count; std::fscanf(counts, "%127s %" SCNu64, branch, &count) == 2;) reached[branch] += count;
  for (const auto& [name, count] : reached) std::printf("reached %s %" PRIu64 "\n", name.c_str(), count);
}

int Campaign(const Options& options) {
  auto& tally =
      *new (mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Tally{};
  tally.next_seed = options.first;
  FILE* counts = std::tmpfile();
  std::map<pid_t, uint64_t> jobs;
  const auto launch = [&](uint64_t job) {
    const pid_t pid = fork();
    if (pid == 0) Work(options, tally, job, fileno(counts));
    jobs[pid] = job;
  };
  for (uint64_t job = 0; job < options.jobs; ++job) launch(job);

  int status = 0;
  for (pid_t pid; (pid = wait(&status)) > 0;) {
    if (status == 0) continue;
    const bool hung = WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
    ReportFailure(options, tally, tally.running[jobs[pid]],
                  hung ? "hang: an endless loop" : "crash: see above");
    if (tally.counted_failures < options.failures) launch(jobs[pid]);
  }

  PrintBranches(counts);
  std::printf("seeds from %" PRIu64 ": %" PRIu64 " passed, %" PRIu64 " failed; %.1f simulated hours, %" PRIu64
              " events, digest %016" PRIx64 "\n",
              options.first, tally.passed.load(), tally.failed.load(),
              static_cast<double>(tally.simulated_ms) / 3.6e6, tally.events.load(), tally.digest.load());
  return tally.passed == options.seeds ? 0 : 1;
}

int Main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::optional<Options> options = Parse(argc, argv);
  if (!options) return std::fputs(kUsage, stderr), 2;
  SetLogLevel(options->trace ? LogLevel::kDebug : LogLevel::kOff);
  if (!options->trace) return Campaign(*options);
  const RunResult result =
      Run(*options->trace, {.tracing = true, .operated = options->operated, .restored = options->restored});
  std::printf("%s\n", result.failure.empty() ? "passed" : result.failure.c_str());
  return result.failure.empty() ? 0 : 1;
}

}  // namespace
}  // namespace kvtarn::sim

int main(int argc, char** argv) { return kvtarn::sim::Main(argc, argv); }
