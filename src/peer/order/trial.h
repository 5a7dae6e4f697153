// Switches for measuring each rule by itself (journal/one-window.md). They go once that is done.
#pragma once

#include <cstdlib>

#define KVTARN_TRIAL(name, otherwise)                                                      \
  ([] {                                                                                    \
    static const double value = getenv("T_" name) ? atof(getenv("T_" name)) : (otherwise); \
    return value;                                                                          \
  }())
#define KVTARN_TRIAL_MS(name, otherwise) Duration(static_cast<int64_t>(KVTARN_TRIAL(name, otherwise) * 1e6))
