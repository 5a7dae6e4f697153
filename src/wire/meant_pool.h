// Takes a canvass for a client or a node that belongs to no pool yet: whom to ask, and how long to wait.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "wire/canvass.h"

namespace kvtarn {

// Times count from the first offer, since an outage may just have ended. An offer is the first if no other
// still stands.
class PoolChoice {
 public:
  // By then a silent address has had its chance.
  static constexpr Duration kChance = 500ms;
  // By then a caller that has taken no pool says that it cannot tell. It goes on asking.
  static constexpr Duration kPatience = 2s;

  // A node differs in two ways. Some node must be a new pool's first, so after kPatience it overlooks a
  // rival. And if it holds what `pools` stored, it takes another only if that one has all of its addresses.
  struct Node {
    std::vector<PoolId> pools;
  };

  explicit PoolChoice(std::vector<std::string> seeds, std::optional<Node> node = std::nullopt)
      : canvass_(std::move(seeds)), node_(std::move(node)) {}

  // These are as the Actor's.
  void Dialled(Instant now, const std::string& peer, const std::vector<std::string>& pinned);
  void Disconnected(Instant now, const std::string& peer);
  std::set<std::string> TakeToResolve() { return std::exchange(to_resolve_, {}); }
  void Resolved(Instant now, Aliases aliases);

  // Forgets every answer, and has all the addresses asked.
  void Begin(Instant now);
  // Whether the sender's pool is the one that is meant.
  bool Takes(Instant now, const std::string& from, wire::ShardMap map);
  // Whom to ask for the map now.
  std::vector<std::string> Poll(Instant now);
  std::vector<std::string> Addresses() const { return canvass_.Addresses(); }
  Instant due() const { return ask_at_; }

  bool CannotTell(Instant now) const {
    return !taken_ && canvass_.HasOffer() && now >= offered_at_ + kPatience;
  }

 private:
  void Log(Instant now);

  Canvass canvass_;
  std::optional<Node> node_;
  Instant offered_at_;
  Instant chance_began_at_;  // Then, or when a name last added addresses.
  Instant ask_at_ = kNever;
  Instant resolve_at_ = kNever;
  std::set<std::string> to_resolve_;
  bool taken_ = false;  // A node goes on asking while it prepares its memory.
  std::string logged_;
};

}  // namespace kvtarn
