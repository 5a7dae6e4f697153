// The shell of a client's Rank: finds it a keeper, and carries notes between the two on the client's thread.
// The keeper is the node of this server. Failing that, with `share_with`, it is the first of the ranks.
#pragma once

#include "client/near/rank.h"
#include "kvtarn/client.h"
#include "net/actor_loop.h"

namespace kvtarn::client {

// Destroy it only once the loop has stopped.
class KeeperSearch {
 public:
  KeeperSearch(const ClientOptions& options, const Timing& timing, const net::Identity& identity,
               net::ActorLoop& loop, Rank& rank);
  ~KeeperSearch();

  // The search begins when the client first knows its pool.
  void BelongTo(Instant now, PoolId pool);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn::client
