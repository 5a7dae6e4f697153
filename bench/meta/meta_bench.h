// `kvtarn bench meta`: real metadata servers and etcd at a large pool's counts and rates, with no payload.
#pragma once

#include <absl/status/statusor.h>

#include <algorithm>

#include "bench/meta/options.h"
#include "bench/report.h"

namespace kvtarn::bench {

// Each strikes the server that leads the most shards, except that "lose-all" kills and restarts them all.
inline const std::vector<std::string> kMetaFaults = {"kill", "pause", "cut", "lose-all"};
// These leave the servers alone, and give them work: a node dies and an empty one joins; a rack is lost; a
// node is drained; 500 clients remove a key each at the same moment.
inline const std::vector<std::string> kFleetFaults = {"node", "rack", "drain", "removes"};

inline bool StrikesServers(const std::string& fault) { return std::ranges::count(kMetaFaults, fault) > 0; }

// Loads the objects, measures a steady stretch, then each fault and the recovery from it, and last audits.
absl::StatusOr<Report> RunMetaBench(const MetaBenchOptions& options);

}  // namespace kvtarn::bench
