// A metadata server that outlives etcd's members goes on saying that it is ready until it next calls etcd. If
// they have come back on older disks, it exits then. So `up` takes its word only after such a call.
#pragma once

#include <map>

#include "launch/pool_file.h"
#include "launch/survey.h"

namespace kvtarn::launch {

class EtcdProofs {
 public:
  // Make it before any member is started. With all of them running, no proof is needed.
  explicit EtcdProofs(const PoolFile& pool);

  // Asks each server that has yet to go through etcd's log to do so, and names one of them. The survey must
  // have begun after etcd was brought up.
  std::optional<std::string> Awaited(const Survey& survey, const net::Identity& identity);

 private:
  const bool needed_;
  std::map<uint64_t, uint64_t> first_counts_;  // MetaStatus.etcd_proofs, by incarnation.
};

}  // namespace kvtarn::launch
