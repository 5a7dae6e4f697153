// A stand-in for the index that makes any fault of replication visible: each shard is a chain of links, and
// each link names the one before it.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "meta/replicated.h"

namespace kvtarn::meta {

// What all the servers of a test have done, seen from outside.
struct Ledger {
  struct Shard {
    Epoch latest_started{};
    uint64_t first_link = 0;  // Of the latest chain that has answered. A rebuild begins another.
    Epoch answered_in{};
    size_t length = 0;  // How much of that chain has been answered for.
    uint64_t answers = 0;
  };

  std::map<ShardId, Shard> shards;
  std::map<std::pair<uint64_t, size_t>, uint64_t> answered;  // By first link and place.
  std::set<uint64_t> first_links_with_grace;
  uint64_t links_made = 0;
  int rebuilds = 0;
  std::vector<std::string> violations;
};

class ChainIndex : public Replicated {
 public:
  ChainIndex(size_t shard_count, ShardLog& log, Ledger& ledger)
      : log_(log), ledger_(ledger), shards_(shard_count) {}

  bool Leads(ShardId shard) const { return shards_[Raw(shard)].epoch != Epoch{}; }
  size_t Length(ShardId shard) const { return shards_[Raw(shard)].links.size(); }
  ShardLog& log() { return log_; }
  // A request that adds a link, and is answered after a round.
  void Write(ShardId shard);
  // The next Apply fails.
  void Spoil() { spoiled_ = true; }

  bool Apply(Instant, ShardId shard, std::string_view entries) override;
  void Discard(ShardId shard) override { shards_[Raw(shard)].links.clear(); }
  bool Snapshot(Instant, ShardId shard, uint64_t& cursor, std::string& entries, uint32_t) override;
  void StartLeading(Instant, ShardId shard, Epoch epoch, Succession succession) override;
  void StopLeading(Instant, ShardId shard) override;
  void RoundDone(Instant, ShardId shard, Round round) override;

 private:
  struct Link {
    uint64_t place = 0;
    uint64_t previous = 0;
    uint64_t value = 0;
  };
  struct Request {
    Round round;
    Link link;
    Ledger::Shard seen;  // When it arrived.
  };
  struct Shard {
    std::vector<Link> links;
    Epoch epoch{};
    std::deque<Request> requests;
  };

  Link Extend(ShardId shard);
  void Expect(bool condition, ShardId shard, std::string_view violation);

  ShardLog& log_;
  Ledger& ledger_;
  std::vector<Shard> shards_;
  bool spoiled_ = false;
};

}  // namespace kvtarn::meta
