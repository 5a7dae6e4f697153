// Measures the wait for a restore: plays a trace against a store from client processes on this machine.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "bench/fault.h"
#include "bench/replay/plan.h"
#include "bench/stores/store.h"
#include "bench/usage.h"

namespace kvtarn::bench {

// The system under test, already running.
struct Subject {
  struct Look {
    std::optional<double> fill;  // The share of its space in use.
    std::set<std::string> marked_slow;
    std::map<std::string, std::string> unwell = {};  // What `kvtarn status` calls each server that is not up.
  };

  StoreOpener open;
  std::vector<Server> servers;                                // Those on this machine, whose CPU is counted.
  std::function<Look()> look;                                 // How it is just now, if it can tell.
  std::function<std::map<std::string, uint64_t>()> counters;  // Its nodes', added up, if it can tell.
};

struct ReplayOptions {
  Setup setup;
  uint32_t part = 0;          // This machine plays the clients whose number leaves this remainder.
  uint64_t buffer_bytes = 0;  // For each client. Zero fits them to the trace, within most of the free memory.
  std::string floor_source;
  std::optional<Fault> fault;
  const Fleet* fleet = nullptr;  // The servers, if they are all on this machine.
  std::string device;            // The network device of this machine's link, if it is one server.
};

// A tape for this plan, the same on every machine.
Tape MakeTape(const Plan& plan, const Setup& setup);

// Makes crews, so this process must have no other thread.
absl::StatusOr<Record> Replay(const Plan& plan, const Tape& tape, const Subject& subject,
                              const ReplayOptions& options);

}  // namespace kvtarn::bench
