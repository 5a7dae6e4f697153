// kvtarn bench, and the simplest of its commands.
#include "bench/floor.h"
#include "bench/report.h"
#include "bench/stats.h"
#include "cli/bench_flags.h"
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

}  // namespace

void AddBenchCommands(Command& kvtarn) {
  Command& bench = kvtarn.Subcommand("bench", "Measure a pool");
  bench.Footer("docs/benchmarks.md says how each figure is measured.");
  AddFloorCommand(bench);
  AddBenchReplayCommands(bench);
}

}  // namespace kvtarn::cli
