// Whether a client may change its pool, by a Remove or a Clear (wire/canvass.h).
//
// It asks as soon as the client has a pool, and a yes lasts while the client stays with that pool. So a
// client that follows its servers to new addresses keeps it. After a no, the next Remove or Clear has it ask
// again.
#pragma once

#include "peer/leaders.h"
#include "wire/canvass.h"

namespace kvtarn::client {

class Mandate {
 public:
  Mandate(const Leaders& leaders, Outbox& outbox)
      : leaders_(leaders), outbox_(outbox), canvass_(leaders.seeds()) {}

  bool granted() const { return state_ == State::kGranted; }
  bool refused() const { return state_ == State::kRefused; }
  absl::Status refusal() const { return canvass_.Refusal(leaders_.map()); }

  // For a client that carries on from another, which had it.
  void Inherit() { state_ = State::kGranted; }
  void AskAgain() {
    if (refused()) state_ = State::kUnasked;
  }
  // The client has moved to another pool.
  void Lapse() { state_ = State::kUnasked; }

  void Dialled(const Address& peer, const std::vector<Address>& pinned);
  void Hear(const Address& from, const wire::ShardMap& map);
  void Failed(const Address& peer);
  Instant Poll(Instant now);
  // The names that the shell is to resolve now, if any.
  std::set<Address> TakeToResolve() { return std::exchange(to_resolve_, {}); }
  void Resolved(Aliases aliases);

 private:
  enum class State { kUnasked, kAsking, kGranted, kRefused };
  enum class Names { kUnresolved, kResolving, kResolved };

  const Leaders& leaders_;
  Outbox& outbox_;
  Canvass canvass_;
  State state_ = State::kUnasked;
  Names names_ = Names::kUnresolved;
  std::set<Address> to_resolve_;
  Instant began_at_;
  Instant ask_at_;
};

}  // namespace kvtarn::client
