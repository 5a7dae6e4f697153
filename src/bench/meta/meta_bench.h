// `kvtarn bench meta`: real metadata servers and etcd at a large pool's counts and rates, with no payload.
#pragma once

#include <absl/status/statusor.h>

#include "bench/meta/options.h"
#include "bench/report.h"

namespace kvtarn::bench {

// Each strikes the server that leads the most shards, except that "lose-all" kills and restarts them all.
inline const std::vector<std::string> kMetaFaults = {"kill", "pause", "cut", "lose-all"};

// Loads the objects, measures a steady stretch, then each fault and the recovery from it, and last audits.
absl::StatusOr<Report> RunMetaBench(const MetaBenchOptions& options);

}  // namespace kvtarn::bench
