// What processes on this machine have used so far.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

namespace kvtarn::bench {

// A process of the system under test.
struct Server {
  std::string name;
  std::string role;
  pid_t pid = 0;
  std::optional<uint32_t> place;  // Which of a fleet's servers it is on, if any.
};

// User and system time together. Nothing if the process is gone.
std::optional<double> CpuSeconds(pid_t pid);
double ThreadCpuSeconds();
// Every process and interrupt, on every core.
double MachineCpuSeconds();

// Zero if the process is gone.
uint64_t ResidentBytes(pid_t pid);

}  // namespace kvtarn::bench
