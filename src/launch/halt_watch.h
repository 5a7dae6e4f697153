// Whether stopping a metadata server would halt a pool that is in use, since etcd could record no failover.
//
// A stop hook waits on while that is so, but must end when the pool is being taken down on purpose. Silence
// tells the two apart no better than it tells a pause from a death. So only a refused connection shows that a
// server has gone, and the watch remembers from one look to the next who was there.
#pragma once

#include "launch/survey.h"

namespace kvtarn::launch {

class HaltWatch {
 public:
  // `names` are to stop. `patience` is as for TakeSurvey.
  HaltWatch(std::set<std::string> names, std::string addresses, net::Identity identity, Duration patience)
      : names_(std::move(names)),
        addresses_(std::move(addresses)),
        identity_(std::move(identity)),
        patience_(patience) {}

  // Looks at the pool once more.
  bool StopWouldHalt();

 private:
  void NoteLosses(const Survey& survey, bool is_first);
  bool IsNeededForWantOfEtcd(const Survey& survey) const;
  bool MayServe(const Survey& survey);
  bool HasNodes(Survey survey);

  const std::set<std::string> names_;
  const std::string addresses_;
  const net::Identity identity_;
  const Duration patience_;
  wire::ShardMap map_;  // The latest.
  bool needed_ = false;
  Instant served_at_{};
  std::map<std::string, Instant> lost_since_;  // The metadata servers that have exited, or hold no shard.
  std::set<std::string> nodes_;  // The addresses of those that have answered, and may still run.
};

}  // namespace kvtarn::launch
