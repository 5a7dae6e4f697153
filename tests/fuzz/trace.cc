// A trace for `kvtarn bench replay`. One that is accepted must survive being written and read again.
#include "bench/replay/trace.h"

#include <sstream>

#include "fuzz/target.h"

namespace kvtarn::fuzz {

void Fuzz(std::string_view input) {
  std::istringstream lines{std::string(input)};
  const auto trace = bench::ReadTrace(lines, 4096);
  if (!trace.ok()) return;
  std::stringstream copy;
  bench::WriteTrace(*trace, copy);
  const auto again = bench::ReadTrace(copy, 1);
  KVTARN_CHECK(again.ok() && bench::OfferedBytes(*again) == bench::OfferedBytes(*trace));
}

}  // namespace kvtarn::fuzz
