// Where the programs of an installation are. They find each other by lying in one folder.
#pragma once

#include <absl/status/statusor.h>

#include <string>

namespace kvtarn::launch {

// `kvtarn`, which holds the servers, and `kvtarn-bench`. The caller is one of the two. They may be renamed,
// as long as the second's name stays that of the first with "-bench" added.
std::string MainProgram();
std::string BenchProgram();

// The etcd beside them, which the Python package carries, or else the first on PATH.
absl::StatusOr<std::string> EtcdProgram();

}  // namespace kvtarn::launch
