// Watches the links, the cores and the pool while a crowd reads.
//
// Links and cores are read from the kernel, and the rest from the metadata servers, which stand in a fleet's
// switch. So none of it has to cross a link that the crowd has filled.
#pragma once

#include <map>
#include <set>
#include <thread>

#include "bench/fanout/fanout.pb.h"
#include "bench/pool.h"

namespace kvtarn::bench {

class Watcher {
 public:
  // `fleet` may be null. `clients` are watched beside the pool's own processes.
  Watcher(const Pool& pool, const Fleet* fleet, std::vector<Server> clients, Instant first_arrival);

  // Call it as the last reader ends: it may go on to time the extra copies' going.
  CrowdWatch Finish(bool await_space);

 private:
  void WatchMachine(const std::stop_token& stop);
  void AskMetaServers();
  void AddNodeFigures();

  const Pool& pool_;
  const Fleet* const fleet_;
  const Instant first_arrival_;
  const launch::Survey before_;
  std::vector<Server> processes_;

  CrowdWatch watch_;                        // The first thread's, until it ends.
  std::set<std::string> marked_;            // These two are the second's.
  std::map<std::string, uint64_t> copies_;  // By metadata server, so that one that dies keeps its count.
  std::jthread machine_thread_;
  std::jthread pool_thread_;
};

}  // namespace kvtarn::bench
