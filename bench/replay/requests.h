// A replay, request by request, for finding out why the slow ones were slow.
#pragma once

#include <string>

#include "bench/replay/record.pb.h"

namespace kvtarn::bench {

// Comma-separated values under a heading, in order of arrival. The warm-up is included.
std::string RequestTable(const Record& record);

}  // namespace kvtarn::bench
