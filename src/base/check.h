// Assertions for bugs. They stay on in release builds, so bad input must never reach one.
#pragma once

namespace kvtarn {

[[noreturn]] void CheckFailed(const char* condition, const char* file, int line);

}  // namespace kvtarn

#define KVTARN_CHECK(condition) \
  (__builtin_expect(!(condition), 0) ? ::kvtarn::CheckFailed(#condition, __FILE__, __LINE__) : void())

// Ends a function whose switch covers every case.
#define KVTARN_UNREACHABLE() ::kvtarn::CheckFailed("unreachable", __FILE__, __LINE__)
