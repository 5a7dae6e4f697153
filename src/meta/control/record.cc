#include "meta/control/record.h"

#include <google/protobuf/unknown_field_set.h>

#include "meta/control/stored.pb.h"

namespace kvtarn::meta {

const ServerRecord* PoolRecord::Server(Incarnation server) const {
  const auto it = std::ranges::find(servers, server, &ServerRecord::id);
  return it == servers.end() ? nullptr : &*it;
}

ServerRecord* PoolRecord::Server(Incarnation server) {
  return const_cast<ServerRecord*>(std::as_const(*this).Server(server));
}

bool PoolRecord::Skipped(uint64_t other_version) const {
  return std::ranges::any_of(
      leaps, [&](const Leap& leap) { return leap.from < other_version && other_version < leap.to; });
}

Generation PoolRecord::GenerationForClears(Generation generation, Epoch epoch) const {
  for (const Recovery& recovery : recoveries) {
    if (epoch < recovery.epoch) return std::min(generation, Generation{recovery.version});
  }
  return generation;
}

std::string Serialize(const PoolRecord& record) {
  stored::Pool pool;
  pool.set_id(Raw(record.id));
  pool.set_version(record.version);
  pool.set_default_replicas(record.default_replicas);
  for (const ServerRecord& server : record.servers) {
    auto& out = *pool.add_servers();
    out.set_name(server.name);
    out.set_address(server.address);
    out.set_id(Raw(server.id));
    out.set_retiring(server.retiring);
    out.set_challenged_in(server.challenged_in);
    out.set_sole(server.sole);
  }
  for (const auto& [node, order] : record.orders) {
    auto& out = *pool.add_orders();
    out.set_node(node);
    out.set_retired(order.kind == NodeOrder::Kind::kRetire);
    out.set_given_in(order.given_in);
  }
  pool.set_orders_changed_in(record.orders_changed_in);
  for (const ShardRecord& shard : record.shards) {
    auto& out = *pool.add_shards();
    out.set_epoch(Raw(shard.epoch));
    out.set_leader(Raw(shard.leader));
    for (const Incarnation backup : shard.backups) out.add_backups(Raw(backup));
    out.set_emptied_in(Raw(shard.emptied_in));
  }
  if (!record.shards.empty()) pool.mutable_shards(0)->set_upgraded_in(record.upgraded_in);
  for (const auto& [id, name_space] : record.namespaces) {
    auto& out = *pool.add_namespaces();
    out.set_id(Raw(id));
    out.set_generation(Raw(name_space.generation));
    out.set_cleared_before(Raw(name_space.cleared_before));
    out.set_tenant(name_space.tenant);
  }
  for (const auto& [pattern, cleared] : record.prefixes) {
    auto& out = *pool.add_prefixes();
    out.set_pattern(pattern);
    out.set_generation(Raw(cleared.generation));
    out.set_cleared_before(Raw(cleared.cleared_before));
  }
  pool.set_clear_nonce(record.clear_nonce);
  for (const auto& [pattern, limit_bytes] : record.quotas) {
    auto& out = *pool.add_quotas();
    out.set_pattern(pattern);
    out.set_limit_bytes(limit_bytes);
  }
  pool.set_quotas_changed_in(record.quotas_changed_in);
  for (const Leap& leap : record.leaps) {
    auto& out = *pool.add_leaps();
    out.set_from(leap.from);
    out.set_to(leap.to);
  }
  pool.set_version_seen_by_nodes(record.version_seen_by_nodes);
  pool.set_upgraded_lately(record.upgraded_lately);
  for (const Recovery& recovery : record.recoveries) {
    auto& out = *pool.add_recoveries();
    out.set_version(recovery.version);
    out.set_epoch(Raw(recovery.epoch));
  }
  return pool.SerializeAsString() + record.unknown_fields;
}

std::optional<PoolRecord> ParseRecord(const std::string& bytes) {
  if (bytes.empty()) return PoolRecord{};
  stored::Pool pool;
  if (!pool.ParseFromString(bytes) || pool.id() == 0 || pool.version() == 0 || pool.shards().empty() ||
      pool.shards_size() > int{kMaxShards}) {
    return std::nullopt;
  }
  PoolRecord record{
      .id = PoolId{pool.id()}, .version = pool.version(), .default_replicas = pool.default_replicas()};
  for (const auto& server : pool.servers()) {
    if (server.id() == 0 || record.Server(Incarnation{server.id()}) != nullptr) return std::nullopt;
    record.servers.push_back({server.name(), server.address(), Incarnation{server.id()}, server.retiring(),
                              server.challenged_in(), server.sole()});
  }
  for (const auto& in : pool.orders())
    record.orders[in.node()] = {in.retired() ? NodeOrder::Kind::kRetire : NodeOrder::Kind::kDrain, in.given_in()};
  record.orders_changed_in = pool.orders_changed_in();
  for (const auto& in : pool.shards()) {
    ShardRecord shard{
        .epoch = Epoch{in.epoch()}, .leader = Incarnation{in.leader()}, .emptied_in = Epoch{in.emptied_in()}};
    for (const uint64_t backup : in.backups()) {
      if (shard.Has(Incarnation{backup})) return std::nullopt;
      shard.backups.push_back(Incarnation{backup});
    }
    record.shards.push_back(std::move(shard));
  }
  for (const auto& in : pool.namespaces()) {
    record.namespaces[NamespaceId{in.id()}] = {{Generation{in.generation()}, Generation{in.cleared_before()}},
                                               in.tenant()};
  }
  for (const auto& in : pool.prefixes())
    record.prefixes[in.pattern()] = {Generation{in.generation()}, Generation{in.cleared_before()}};
  record.upgraded_in = pool.shards(0).upgraded_in();
  record.clear_nonce = pool.clear_nonce();
  for (const auto& in : pool.quotas()) record.quotas[in.pattern()] = in.limit_bytes();
  record.quotas_changed_in = pool.quotas_changed_in();
  for (const auto& in : pool.leaps()) record.leaps.push_back({in.from(), in.to()});
  record.version_seen_by_nodes = pool.version_seen_by_nodes();
  record.upgraded_lately = pool.upgraded_lately();
  for (const auto& in : pool.recoveries()) record.recoveries.push_back({in.version(), Epoch{in.epoch()}});
  pool.GetReflection()->GetUnknownFields(pool).SerializeToString(&record.unknown_fields);
  return record;
}

wire::ShardMap MapOf(const PoolRecord& record) {
  wire::ShardMap map;
  map.set_pool(Raw(record.id));
  map.set_version(record.version);
  for (const ServerRecord& server : record.servers) {
    auto& out = *map.add_servers();
    out.set_name(server.name);
    out.set_address(server.address);
  }
  for (const ShardRecord& shard : record.shards) {
    auto& out = *map.add_shards();
    out.set_epoch(Raw(shard.epoch));
    if (const ServerRecord* leader = record.Server(shard.leader)) out.set_leader(leader->address);
  }
  for (const auto& [node, order] : record.orders) {
    if (order.kind == NodeOrder::Kind::kDrain) map.add_draining(node);
  }
  return map;
}

}  // namespace kvtarn::meta
