// Joining the records of a replay's processes and machines.
#pragma once

#include "bench/replay/record.pb.h"

namespace kvtarn::bench {

// Amounts add up, and of two peaks the higher stays. The rest is as protobuf merges it.
void Merge(const Record& from, Record& into);

}  // namespace kvtarn::bench
