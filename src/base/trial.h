// Switches for measuring each rule by itself, and a trace. They go once that is done.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#define KVTARN_TRIAL(name, otherwise)                                                      \
  ([] {                                                                                    \
    static const double value = getenv("T_" name) ? atof(getenv("T_" name)) : (otherwise); \
    return value;                                                                          \
  }())
#define KVTARN_TRIAL_MS(name, otherwise) Duration(static_cast<int64_t>(KVTARN_TRIAL(name, otherwise) * 1e6))

inline int TraceFile() {
  static const int file = getenv("T_TRACE") ? open(getenv("T_TRACE"), O_WRONLY | O_CREAT | O_APPEND, 0666) : -1;
  return file;
}
#define KVTARN_TRACE(now, format, ...)                                                              \
  if (TraceFile() >= 0)                                                                             \
  dprintf(TraceFile(), "%.4f %d " format "\n", ToSeconds((now).time_since_epoch()), getpid(), __VA_ARGS__)
