#include "bench/usage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "bench/stats.h"

namespace kvtarn::bench {
namespace {

std::optional<double> ReadClock(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

double MachineCpuSeconds() {
  std::ifstream table("/proc/stat");
  std::string label;
  double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, irq = 0, soft_irq = 0;
  table >> label >> user >> nice >> system >> idle >> io_wait >> irq >> soft_irq;
  return (user + nice + system + irq + soft_irq) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace

std::optional<double> CpuSeconds(pid_t pid) {
  clockid_t clock{};
  if (clock_getcpuclockid(pid, &clock) != 0) return std::nullopt;
  return ReadClock(clock);
}

double ThreadCpuSeconds() { return ReadClock(CLOCK_THREAD_CPUTIME_ID).value_or(0); }

void CpuMeter::Read() {
  for (size_t i = 0; i <= processes_.size(); ++i) {
    const bool machine = i == processes_.size();
    const std::optional<double> now = machine ? MachineCpuSeconds() : CpuSeconds(processes_[i].pid);
    if (now && last_[i]) seconds_[machine ? "machine" : processes_[i].role] += *now - *last_[i];
    last_[i] = now;
  }
}

double CoreTimes::BusyShareSince(const CoreTimes& earlier) const {
  return Ratio(busy - earlier.busy, all - earlier.all);
}

CoreTimes UsableCoreTimes() {
  cpu_set_t usable;
  CoreTimes times;
  if (sched_getaffinity(getpid(), sizeof usable, &usable) != 0) return times;
  std::ifstream table("/proc/stat");
  for (std::string label, rest; table >> label && label.starts_with("cpu"); std::getline(table, rest)) {
    int core = 0;
    if (!absl::SimpleAtoi(label.substr(3), &core) || !CPU_ISSET(core, &usable)) continue;
    double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, irq = 0, soft_irq = 0, stolen = 0;
    table >> user >> nice >> system >> idle >> io_wait >> irq >> soft_irq >> stolen;
    const double busy = user + nice + system + irq + soft_irq + stolen;
    ++times.count;
    times.busy += busy;
    times.all += busy + idle + io_wait;
  }
  return times;
}

uint64_t OpenDescriptors(pid_t pid) {
  struct stat folder {};
  return stat(absl::StrCat("/proc/", pid, "/fd").c_str(), &folder) == 0 ? folder.st_size : 0;
}

uint64_t ResidentBytes(pid_t pid) {
  std::ifstream table(absl::StrCat("/proc/", pid, "/statm"));
  uint64_t mapped_pages = 0, resident_pages = 0;
  table >> mapped_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace kvtarn::bench
