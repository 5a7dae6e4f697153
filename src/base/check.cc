#include "base/check.h"

#include <absl/strings/str_cat.h>

#include <cstdlib>

#include "base/standard_error.h"

namespace kvtarn {

void CheckFailed(const char* condition, const char* file, int line) {
  WriteToStandardError(
      absl::StrCat("kvtarn has a bug: ", file, ":", line, ": check failed: ", condition, "\n"));
  FlushStandardError();
  std::abort();
}

}  // namespace kvtarn
