// Whether another running pool, a *rival*, counts this server's address as one of its own.
//
// That is so after a restart with a wrong --etcd, and callers who mean the rival then come here. It shows
// because a pool's servers go on sending heartbeats to every address in their record.
#pragma once

#include "base/time.h"
#include "wire/common.pb.h"

namespace kvtarn::meta {

class Rivals {
 public:
  // The server has just begun to take connections, so a rival may have yet to dial it.
  void Listen(Instant now) { listens_until_ = now + kTimeToDial; }
  void HearRival(Instant now) { rival_until_ = now + kTerm; }
  void HearOwnNode() { has_nodes_ = true; }

  wire::ShardMap::Rival Verdict(Instant now) const {
    if (now < rival_until_) return wire::ShardMap::HAS_RIVAL;
    return now < listens_until_ && !has_nodes_ ? wire::ShardMap::TOO_SOON_TO_TELL : wire::ShardMap::NO_RIVAL;
  }
  void Report(Instant now, wire::ShardMap& map) const {
    map.set_rival(Verdict(now));
    map.set_has_nodes(has_nodes_);
  }
  // No client can mean a pool without nodes rather than its rival.
  bool TurnsClientsAway(Instant now) const { return now < rival_until_ && !has_nodes_; }

 private:
  static constexpr Duration kTimeToDial = 1500ms;
  static constexpr Duration kTerm = 5s;

  Instant listens_until_ = Instant::min();
  Instant rival_until_ = Instant::min();
  bool has_nodes_ = false;
};

}  // namespace kvtarn::meta
