// The main job, played on a fleet beside a crowd: the traffic of `kvtarn bench replay --wide`.
#pragma once

#include "bench/fanout/fanout.pb.h"
#include "bench/pool.h"
#include "bench/replay/players.h"

namespace kvtarn::bench {

struct OtherLoadOptions {
  double share = 0;  // Of the links' rate. Zero is no load.
  uint64_t seed = 1;
  // It plays this long before the prompt is published. The second half of that is its normal.
  Duration lead = 40s;
};

class OtherLoad {
 public:
  // It has requests for `longest` after its lead. Makes a crew, so this process must have no other thread.
  OtherLoad(const Pool& pool, const Fleet& fleet, const OtherLoadOptions& options,
            const ClientOptions& client, const std::vector<std::string>& local_nodes, Duration longest,
            uint64_t run);

  absl::Status AwaitReady() { return players_.AwaitReady(); }
  std::vector<Server> clients() const { return players_.processes(); }
  // Starts it, and returns at the end of its lead.
  void PlayLead();
  // Call it as the last reader ends.
  void End();
  // After that, adds its restores: the normal ones, and those that arrived while the crowd read.
  absl::Status Collect(Instant first_arrival, FanoutRecord& record);

 private:
  const Duration lead_;
  const ReplayOptions replay_;
  const Plan plan_;
  const Tape tape_;
  Players players_;
  Instant start_;
  double ended_s_ = 0;
};

}  // namespace kvtarn::bench
