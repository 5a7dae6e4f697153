// Preloaded into a server, puts its wall clock $WRONG_BY_S seconds ahead.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto wrong_by_s = std::strtol(std::getenv("WRONG_BY_S"), nullptr, 10);
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME) time->tv_sec += wrong_by_s;
  return result;
}
