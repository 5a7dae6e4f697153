#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace kvtarn {

void CheckFailed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "kvtarn has a bug: %s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace kvtarn
