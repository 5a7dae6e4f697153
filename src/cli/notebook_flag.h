// --from-ssd, which tells a recovery where to find the pool if etcd is empty.
#pragma once

#include <absl/status/statusor.h>

#include "cli/command.h"
#include "meta/control/record.h"

namespace kvtarn::cli {

void AddFromSsdFlag(Command& command, std::string& dir);
// The record in that drive's notebook. Nothing if `dir` is empty.
absl::StatusOr<std::optional<meta::PoolRecord>> RecordOnSsd(const std::string& dir);

}  // namespace kvtarn::cli
