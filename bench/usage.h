// What processes on this machine have used so far.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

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

// Adds up the CPU that processes use between readings. One that dies keeps what it had at its last.
class CpuMeter {
 public:
  explicit CpuMeter(const std::vector<Server>& processes)
      : processes_(processes), last_(processes.size() + 1) {}

  void Read();
  // By role, and as "machine" that of every process and interrupt.
  const std::map<std::string, double>& seconds() const { return seconds_; }

 private:
  const std::vector<Server>& processes_;
  std::vector<std::optional<double>> last_;
  std::map<std::string, double> seconds_;
};

// The time of the cores that this process may run on, whoever used it.
struct CoreTimes {
  int count = 0;
  double busy = 0;  // In the kernel's ticks, as is the next.
  double all = 0;

  double BusyShareSince(const CoreTimes& earlier) const;
};
CoreTimes UsableCoreTimes();

// Zero if the process is gone, and before Linux 6.2.
uint64_t OpenDescriptors(pid_t pid);
// Zero if the process is gone.
uint64_t ResidentBytes(pid_t pid);

}  // namespace kvtarn::bench
