// Preloaded into a process, moves its wall clock and no other. In the folder that SHIFTED_CLOCK names, the
// symbolic link named by its pid points at the shift in seconds, and may change at any time.
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  if (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE) return result;
  char shift[32] = {};
  char link[512] = {};
  if (const char* folder = std::getenv("SHIFTED_CLOCK"))
    std::snprintf(link, sizeof link, "%s/%d", folder, getpid());
  if (readlink(link, shift, sizeof shift - 1) > 0) now->tv_sec += std::atol(shift);
  return result;
}

extern "C" int gettimeofday(timeval* now, void*) noexcept {
  timespec exact;
  clock_gettime(CLOCK_REALTIME, &exact);
  *now = {exact.tv_sec, exact.tv_nsec / 1000};
  return 0;
}

extern "C" time_t time(time_t* now) noexcept {
  timespec exact;
  clock_gettime(CLOCK_REALTIME, &exact);
  if (now != nullptr) *now = exact.tv_sec;
  return exact.tv_sec;
}
