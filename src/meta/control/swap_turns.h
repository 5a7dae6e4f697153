// Keeps the swaps that one server makes on request from starving another server's.
//
// A swap lands only if no other has since its server last heard from etcd. So one that follows another
// without a pause would keep a server that is further from etcd from ever dropping a dead backup, or from
// joining. Each server therefore tells the others how many of its calls in a row have been overtaken.
// Requests wait while another server's count is greater than their own server's.
//
// On a slow etcd, servers that only mark their Removes starve each other all the time, and each turn takes
// several flushes. A Clear needs two swaps within its caller's patience, so its server has a head start.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "meta/replication/peers.h"

namespace kvtarn::meta {

class SwapTurns {
 public:
  // The two swaps of a single Clear can overtake one call.
  static constexpr uint32_t kStarved = 2;
  // A stream of Clears keeps a starved server waiting for so many more of its calls.
  static constexpr uint32_t kHeadStart = 4;

  SwapTurns(const Peers& peers, const Timing& timing) : peers_(peers), timing_(timing) {}

  // The server need not have joined.
  void Hear(Incarnation server, uint32_t overtaken) {
    absl::erase_if(starved_,
                   [&](const auto& entry) { return entry.first == server || !Stands(entry.second); });
    if (overtaken >= kStarved) starved_[server] = {overtaken, peers_.awake()};
  }

  void set_has_clear(bool has) { head_start_ = has ? kHeadStart : 0; }
  // What to tell the others.
  uint32_t PleaFor(uint32_t overtaken) const { return overtaken == 0 ? 0 : overtaken + head_start_; }

  bool MustWait(uint32_t overtaken) const {
    return std::ranges::any_of(starved_, [&](const auto& entry) {
      return Stands(entry.second) && entry.second.overtaken > overtaken + head_start_;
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
  uint32_t head_start_ = 0;
};

}  // namespace kvtarn::meta
