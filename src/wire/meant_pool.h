// Which of the pools that answer at its addresses a caller means, if it belongs to none yet. A wrong
// guess costs misses. To change the pool takes more: see canvass.h.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "wire/canvass.h"

namespace kvtarn {

// If two pools lay claim to the sender's address, its own must have nodes, and all of the caller's addresses.
bool IsMeantBy(const std::vector<std::string>& addresses, const wire::ShardMap& map);

// The caller's addresses are its seeds, and every further address of a name among them. It takes:
//
//   - A pool without a rival that has most of those addresses. One with fewer must wait until the rest have
//     answered, failed or had their time, and no other pool may have a better claim. If it has no nodes
//     either, and under half of the addresses, only a node takes it.
//   - A pool with a rival that has nodes, and all of those addresses. A sound pool may have a dead
//     neighbour's address, and be new, or its caller have a stale one. So one of those two signs will do,
//     once the addresses have long led to no other pool.
//
// Of equal claims, the one with the earlier address is the better. An address has failed, or had its time,
// only if it was asked after the first offer. An offer is the first if no other still stands.
class PoolChoice {
 public:
  static constexpr Duration kPatience = 2s;
  // For a pool with nodes and no rival, which could be serving the caller meanwhile.
  static constexpr Duration kBriefPatience = 500ms;

  enum class Caller { kClient, kNode };

  explicit PoolChoice(std::vector<std::string> seeds, Caller caller = Caller::kClient)
      : canvass_(std::move(seeds)), caller_(caller) {}

  // As Actor::Dialled.
  void Dialled(Instant now, const std::string& peer, const std::vector<std::string>& pinned);
  // For a caller that does not go by TakeDue.
  void Asked(Instant now, const std::string& address);
  void Failed(const std::string& address);
  bool Takes(Instant now, const std::string& from, const wire::ShardMap& map);

  Canvass& canvass() { return canvass_; }
  bool HasOffer() const;
  // The pool with the best claim so far, or zero.
  uint64_t Best() const;

  // Whom to ask for the map now: nobody, unless the first answer has left the choice open or is late.
  std::vector<std::string> TakeDue(Instant now);
  Instant due() const { return ask_at_; }

 private:
  // The greater is the better.
  struct Claim {
    bool meant = false;
    size_t own = 0;  // Addresses at which it has answered, or which it lists if it has nodes.
    bool has_nodes = false;
    size_t listed_without_nodes = 0;
    size_t earliness = 0;  // The number of addresses from its first own one to the end.

    auto operator<=>(const Claim&) const = default;
  };

  bool WillDo(Instant now, const wire::ShardMap& map) const;
  bool AllHaveHad(Duration patience, Instant now) const;
  Claim ClaimOf(const wire::ShardMap& map) const;
  std::pair<Claim, uint64_t> BestClaim() const;

  Canvass canvass_;
  Caller caller_;
  std::map<std::string, Instant> asked_at_;  // For the first time since the first offer.
  uint64_t last_pool_ = 0;
  Instant alone_since_;
  Instant asking_since_ = kNever;
  Instant ask_at_ = kNever;
};

}  // namespace kvtarn
