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

struct Part {
  const MetaBenchOptions& options;
  std::vector<Address> seeds;
  Ledger& ledger;
  const std::atomic<Stage>& stage;
  const std::atomic<int>& load;      // A multiple of the options' rates.
  const std::atomic<bool>& pinning;  // Whether the long leases are being taken.
  Gauges& gauges;
  uint32_t index;  // It plays the machines whose number leaves this remainder, divided by `count`.
  uint32_t count;

  uint32_t machines() const { return (options.nodes - index + count - 1) / count; }
  uint32_t MachineAt(uint32_t place) const { return place * count + index; }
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
