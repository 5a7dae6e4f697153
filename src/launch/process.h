// Processes that outlive whoever started them, and can be stopped later without mistaking another for them.
#pragma once

#include <absl/status/statusor.h>

#include <csignal>
#include <string>
#include <vector>

#include "base/time.h"

namespace kvtarn::launch {

// A pid is reused. With the boot and the moment at which the process started, it never is.
struct ProcessId {
  int pid = 0;
  std::string birth;
};

// Runs `argv` in a session of its own, appending its output to `log`. If `bound`, the kernel kills it when
// the calling thread ends.
absl::StatusOr<ProcessId> Spawn(const std::vector<std::string>& argv, const std::string& log, bool bound);

ProcessId ThisProcess();
// When it started, in the kernel's ticks since the boot. Zero if that was another boot.
uint64_t TicksAtBirth(const ProcessId& process);

// A paused process is running; a zombie is not.
bool IsRunning(const ProcessId& process);

// Does nothing to a process that has ended.
void Signal(const ProcessId& process, int signal);

// Wakes them and asks them to end, with `signal`; kills those that take longer than `patience`. Returns
// whether all are gone.
bool Stop(const std::vector<ProcessId>& processes, Duration patience, int signal = SIGTERM);

}  // namespace kvtarn::launch
