// How much memory each token's near copies have earned, and how the tokens divide what there is
// (docs/near-copies.md#how-large-they-are, journal/near-copies-in-the-node.md).
#pragma once

#include <span>
#include <vector>

#include "base/token.h"
#include "node/near/near_loan.h"

namespace kvtarn::node {

// The most that a token's near copies may ever take from replicas. A client can claim any reads that it
// likes. So a narrow token gets nothing that it could not push out in another way, and no quota knows of it.
uint64_t MostToEarn(Scope::Level level, bool pool_has_quotas, uint64_t memory_bytes);

// The most that all tokens together may earn, on a node of that NearLoan::Depth. What they earn counts as
// used, so any more would make a pool that has room look full, and evict for it.
uint64_t MostToEarnInAll(uint64_t depth, uint64_t memory_bytes);

// One token's.
class Earnings {
 public:
  // Near copies that have not been read for so long have earned nothing.
  static constexpr Duration kMemory = 1min;

  Earnings(uint64_t memory_bytes, uint64_t secret)
      : memory_bytes_(memory_bytes), left_(memory_bytes, secret) {}

  // As NearLoan::Depth. The less of the node's capacity its memory is, the less a wrong step costs, and the
  // larger each step is.
  void SetDepth(uint64_t depth);
  // What its keeper has seen.
  void Hit(Instant now, uint64_t bytes);
  // Pages come later than the misses that earn them, so those earn no more than the region can use.
  void Missed(Instant now, const Key& key, uint64_t bytes, uint64_t usable_bytes);
  void Left(const Key& key, uint64_t bytes) { left_.Add(key, bytes); }
  // Its part of what the pool has seen.
  void Charge(const NearLoan::Evidence& evidence);

  uint64_t Bytes(Instant now) const { return now < read_at_ + kMemory ? std::min(worth_, credit_) : 0; }

 private:
  uint64_t Step(uint64_t bytes) const;

  uint64_t memory_bytes_;
  uint64_t depth_ = 1;
  Ghosts left_;
  // The size at which a little more would save as much as it would cost.
  uint64_t worth_ = 0;
  // Hits add to this, and the pool's new replicas use it up. So those take the place of copies that nobody
  // reads, and not of other replicas. So do reads from SSD, where the copies have pushed the replicas.
  uint64_t credit_ = 0;
  Instant read_at_ = Instant::min();
};

// How many pages each region gets of those `given`. First come the earned ones and then the rest, each in
// equal shares among the regions that want as much.
std::vector<uint64_t> Divide(NearLoan::Pages given, std::span<const NearLoan::Pages> wanted);

}  // namespace kvtarn::node
