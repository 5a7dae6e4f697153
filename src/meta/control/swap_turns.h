// Keeps the swaps that one server makes on request from starving another server's.
//
// A swap lands only if no other has since its server last heard from etcd. So one that follows another
// without a pause would keep a server that is further from etcd from ever dropping a dead backup, or from
// joining. Each server therefore tells the others how many of its calls in a row have been overtaken.
// Requests wait while another server's count is greater than their own server's.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "meta/replication/peers.h"

namespace kvtarn::meta {

class SwapTurns {
 public:
  // The two swaps of a single Clear can overtake one call.
  static constexpr uint32_t kStarved = 2;

  SwapTurns(const Peers& peers, const Timing& timing) : peers_(peers), timing_(timing) {}

  // The server need not have joined.
  void Hear(Incarnation server, uint32_t overtaken) {
    absl::erase_if(starved_,
                   [&](const auto& entry) { return entry.first == server || !Stands(entry.second); });
    if (overtaken >= kStarved) starved_[server] = {overtaken, peers_.awake()};
  }

  bool MustWait(uint32_t overtaken) const {
    return std::ranges::any_of(starved_, [&](const auto& entry) {
      return Stands(entry.second) && entry.second.overtaken > overtaken;
    });
  }

 private:
  struct Plea {
    uint32_t overtaken = 0;
    Duration heard_at{};
  };

  bool Stands(const Plea& plea) const { return peers_.awake() - plea.heard_at < timing_.copy_silence; }

  const Peers& peers_;
  const Timing& timing_;
  absl::btree_map<Incarnation, Plea> starved_;
};

}  // namespace kvtarn::meta
