// kvtarn bench, and the simplest of its commands: floor and merge.
#include <absl/strings/str_cat.h>

#include "base/files.h"
#include "bench/cli/bench_flags.h"
#include "bench/floor.h"
#include "bench/report.h"
#include "bench/stats.h"
#include "cli/commands.h"

namespace kvtarn::cli {
namespace {

struct FloorFlags {
  uint64_t size_bytes = 512 << 20;
  std::string from;
  std::string listen;
  bool json = false;
};

absl::Status Floor(const FloorFlags& flags) {
  if (!flags.listen.empty()) return bench::ServeFloor(flags.listen);
  const auto floor = bench::MeasureFloor(flags.size_bytes, flags.from);
  if (!floor.ok()) return floor.status();
  const double floor_ms = bench::Percentile(floor->copies_ms, 0.5);
  bench::PrintReport({{"floor_ms", bench::Figure(floor_ms)},
                      {"bytes", flags.size_bytes},
                      {"gb_per_s", bench::Figure(static_cast<double>(flags.size_bytes) / floor_ms / 1e6)},
                      {"congestion_control", floor->congestion_control},
                      {"copies", floor->copies_ms.size()},
                      {"fastest_ms", bench::Figure(bench::Percentile(floor->copies_ms, 0))},
                      {"slowest_ms", bench::Figure(bench::Percentile(floor->copies_ms, 1))}},
                     flags.json);
  return absl::OkStatus();
}

void AddFloorCommand(Command& bench) {
  Command& floor = bench.Subcommand("floor", "Time one plain TCP stream: what restores are measured against");
  auto& flags = floor.Keep<FloorFlags>();
  floor.AddSize("--bytes", flags.size_bytes, "How much to copy", 1, uint64_t{64} << 30);
  floor.Add("--from", flags.from, "Copy from another machine, instead of over loopback").Shown("HOST:PORT");
  floor.Add("--listen", flags.listen, "Be that other machine, until stopped").Shown("HOST:PORT");
  floor.Add("--json", flags.json, "Print the result as JSON");
  floor.Run([&flags] { return Floor(flags); });
}

struct MergeFlags {
  std::vector<std::string> files;
  bench::Output output;
};

absl::Status Merge(const MergeFlags& flags) {
  std::vector<bench::Part> parts;
  for (const std::string& file : flags.files) {
    const auto bytes = ReadFile(file, size_t{1} << 30);
    if (!bytes.ok()) return bytes.status();
    if (!parts.emplace_back().ParseFromString(*bytes) || parts.back().count() == 0) {
      return absl::InvalidArgumentError(absl::StrCat(file, " was not written by a benchmark's --record"));
    }
  }
  const auto whole = bench::MergeParts(parts);
  return whole.ok() ? bench::Conclude(*whole, flags.output) : whole.status();
}

void AddMergeCommand(Command& bench) {
  Command& merge = bench.Subcommand("merge", "Report on a benchmark that several machines shared");
  auto& flags = merge.Keep<MergeFlags>();
  merge.Add("RECORD", flags.files, "What --record wrote on each machine").Required();
  merge.Add("--json", flags.output.json, "Print the result as JSON");
  AddReplayOutputFlags(merge, flags.output);
  merge.Run([&flags] { return Merge(flags); });
}

}  // namespace

void AddBenchCommands(Command& kvtarn) {
  Command& bench = kvtarn.Subcommand("bench", "Measure a pool");
  bench.Footer("docs/benchmarks.md says how each figure is measured.");
  AddFloorCommand(bench);
  AddBenchReplayCommand(bench);
  AddBenchRateCommand(bench);
  AddBenchStormCommand(bench);
  AddMergeCommand(bench);
  AddBenchFanoutCommand(bench);
  AddBenchMetaCommand(bench);
}

}  // namespace kvtarn::cli
