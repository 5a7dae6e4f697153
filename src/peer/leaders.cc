#include "peer/leaders.h"

namespace kvtarn {

Leaders::Leaders(std::vector<Address> seeds, const Timing& timing, Random& random)
    : seeds_(std::move(seeds)),
      timing_(timing),
      random_(random),
      servers_(seeds_),
      known_(seeds_),
      next_server_(random.Below(seeds_.size())) {}

bool Leaders::Learn(const wire::ShardMap& map) {
  if (map.shards().empty()) return false;
  bool changed = map.pool() != map_.pool() || map.shards_size() != map_.shards_size();
  if (changed) map_ = map;
  if (map.version() < map_.version() && map.replaces() != map_.version()) return false;
  for (int i = 0; i < map.shards_size(); ++i) {
    const auto& offered = map.shards(i);
    auto& known = *map_.mutable_shards(i);
    if (offered.epoch() != known.epoch()) {
      known = offered;
      changed = true;
    }
  }
  map_.set_version(map.version());
  map_.set_has_quotas(map.has_quotas());
  *map_.mutable_servers() = map.servers();
  std::vector<Address> servers;
  for (const auto& server : map.servers()) servers.push_back(server.address());
  Expect(PoolId{map.pool()}, std::move(servers));
  if (changed) asks_without_news_ = 0;
  return changed;
}

void Leaders::Expect(PoolId pool, std::vector<Address> servers) {
  map_.set_pool(Raw(pool));
  known_ = servers_ = std::move(servers);
  for (const Address& seed : seeds_) {
    if (std::ranges::count(known_, seed) == 0) known_.push_back(seed);
  }
}

const Address& Leaders::LeaderOf(ShardId shard) const {
  static const Address kNobody;
  return Raw(shard) < shard_count() ? map_.shards(static_cast<int>(Raw(shard))).leader() : kNobody;
}

const Address& Leaders::LeaderOf(const Key& key) const {
  return LeaderOf(ShardOf(key, std::max(shard_count(), 1U)));
}

void Leaders::Doubt(const Address& leader) {
  in_doubt_ = true;
  doubted_ = leader;
}

void Leaders::Ask(const Address& server, Outbox& outbox) const {
  wire::MapRequest& request = *outbox.To(server).mutable_map_request();
  request.set_pool(map_.pool());
  request.set_version(map_.version());
}

Instant Leaders::Poll(Instant now, Outbox& outbox) {
  if (!in_doubt_) return kNever;
  if (now < next_ask_) return next_ask_;
  if (now - next_ask_ > 10 * timing_.resend) asks_without_news_ = 0;
  if (asks_without_news_ == 0 || now - next_ask_ > 2 * timing_.resend) asking_since_ = now;

  // Skipped and not erased, which would shift the rest, so that two dead servers could take turns for ever.
  if (!known_.empty() && known_[next_server_ % known_.size()] == doubted_) ++next_server_;
  if (!known_.empty()) Ask(known_[next_server_++ % known_.size()], outbox);

  in_doubt_ = false;
  // A doubt that outlasts any failover is more likely due to swamped servers, which every caller is asking.
  const Duration eased = std::min((now - asking_since_) / 8, 5 * timing_.resend);
  next_ask_ = now + random_.Jitter(std::max(timing_.resend * std::min(++asks_without_news_, 8) / 10, eased));
  return kNever;
}

}  // namespace kvtarn
