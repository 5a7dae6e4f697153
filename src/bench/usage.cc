#include "bench/usage.h"

#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

namespace kvtarn::bench {
namespace {

std::optional<double> ReadClock(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

}  // namespace

std::optional<double> CpuSeconds(pid_t pid) {
  clockid_t clock{};
  if (clock_getcpuclockid(pid, &clock) != 0) return std::nullopt;
  return ReadClock(clock);
}

double ThreadCpuSeconds() { return ReadClock(CLOCK_THREAD_CPUTIME_ID).value_or(0); }

double MachineCpuSeconds() {
  std::ifstream table("/proc/stat");
  std::string label;
  double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, irq = 0, soft_irq = 0;
  table >> label >> user >> nice >> system >> idle >> io_wait >> irq >> soft_irq;
  return (user + nice + system + irq + soft_irq) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

uint64_t ResidentBytes(pid_t pid) {
  std::ifstream table(absl::StrCat("/proc/", pid, "/statm"));
  uint64_t mapped_pages = 0, resident_pages = 0;
  table >> mapped_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace kvtarn::bench
