// Finding shard leaders: the shard map, and when and whom to ask for a newer one.
#pragma once

#include <vector>

#include "base/key.h"
#include "base/random.h"
#include "base/timing.h"
#include "wire/actor.h"

namespace kvtarn {

class Leaders {
 public:
  // `seeds` are the metadata servers that the user named. The map names the others.
  Leaders(std::vector<Address> seeds, const Timing& timing, Random& random);

  // Keeps the newest map, or another pool's. Returns whether any leader or
  // epoch changed.
  bool Learn(const wire::ShardMap& map);

  // Before any map has arrived: which pool it will be, and its servers as they last were.
  void Expect(PoolId pool, std::vector<Address> servers);

  // Zero until a map has arrived.
  uint32_t shard_count() const { return static_cast<uint32_t>(map_.shards_size()); }
  const wire::ShardMap& map() const { return map_; }
  // Empty if unknown.
  const Address& LeaderOf(ShardId shard) const;
  const Address& LeaderOf(const Key& key) const;
  // The metadata servers that the map names; until there is one, the seeds.
  const std::vector<Address>& servers() const { return servers_; }

  const std::vector<Address>& seeds() const { return seeds_; }
  // Those and the seeds, which stay in case every server that the map names has moved.
  const std::vector<Address>& known() const { return known_; }

  // A leader is unknown, has not answered, or says that it does not lead: ask somebody else for the map soon.
  void Doubt(const Address& leader);
  // Sends that request, at a pace that keeps a fleet from stampeding. Returns when to call again.
  Instant Poll(Instant now, Outbox& outbox);
  // Asks this server for the map, at once.
  void Ask(const Address& server, Outbox& outbox) const;

 private:
  std::vector<Address> seeds_;
  Timing timing_;
  Random& random_;
  wire::ShardMap map_;
  std::vector<Address> servers_;
  std::vector<Address> known_;
  bool in_doubt_ = false;
  Address doubted_;
  size_t next_server_;
  int asks_without_news_ = 0;
  Instant asking_since_;  // Without news or a break.
  Instant next_ask_{};
};

}  // namespace kvtarn
