// What the two kinds of driver process share. Each plays many machines on one thread, and gives every one of
// them its own connections, so that the servers get no batching that a real fleet would not give them.
#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include <memory>
#include <optional>

#include "bench/meta/gauges.h"
#include "peer/leaders.h"

namespace kvtarn::bench {

// How the parent steers the driver processes, in shared memory.
struct Controls {
  std::atomic<Stage> stage = Stage::kLoading;
  std::atomic<int> load = 1;  // A multiple of the options' rates.
  std::atomic<bool> takes_long_leases = false;
  std::atomic<uint32_t> removes = 0;  // How many the clients are to have begun, together.
};

struct Part {
  const MetaBenchOptions& options;
  std::vector<Address> seeds;
  Ledger& ledger;
  const Controls& controls;
  Gauges& gauges;
  uint32_t all_machines;  // Of its kind.
  uint32_t index;         // It plays the machines whose number leaves this remainder, divided by `count`.
  uint32_t count;
  double stored_bytes_per_key = ledger.StoredBytesPerKey();

  uint32_t ShareOf(uint32_t total) const { return (total + count - 1 - index) / count; }
  uint32_t machines() const { return ShareOf(all_machines); }
  uint32_t MachineAt(uint32_t place) const { return place * count + index; }
  Duration chunk_time() const { return FromSeconds(options.chunk_ms / 1e3); }
  // As a node of this size would be, with its share of the Puts (Timing::unhurried_age).
  bool unhurried() const {
    const double bytes_per_s = controls.load * options.puts_per_s * stored_bytes_per_key / options.nodes;
    return bytes_per_s * ToSeconds(Timing().unhurried_age) <= options.node_memory_bytes;
  }
  // How long an object that nobody reads stays in memory, while so many keys are promoted to it.
  Duration MemoryAge(double promoted_per_s) const {
    return FromSeconds(options.objects / 8.0 / (controls.load * options.puts_per_s + promoted_per_s + 1));
  }
};

// The machine's own connection to the server.
inline Address Line(const Address& server, uint32_t machine) { return absl::StrCat(server, "/", machine); }

inline std::optional<uint32_t> MachineOn(const Address& line) {
  const size_t slash = line.rfind('/');
  uint32_t machine = 0;
  const bool named = slash != line.npos && absl::SimpleAtoi(line.substr(slash + 1), &machine);
  return named ? std::optional(machine) : std::nullopt;
}

inline Address ServerOn(const Address& line) { return line.substr(0, line.rfind('/')); }

std::unique_ptr<Actor> MakeStandInClients(const Part& part);
std::unique_ptr<Actor> MakeStandInNodes(const Part& part);

}  // namespace kvtarn::bench
