#include "meta/control/record.h"

#include <absl/strings/str_cat.h>
#include <google/protobuf/unknown_field_set.h>

#include "base/key.h"
#include "base/probe.h"
#include "meta/control/record.pb.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kFormat = 2;
// Release 0.5.0 wrote these. They are dropped, unlike the fields of a later release.
constexpr std::array kRetiredFields{31, 33, 34, 35};

bool IsOfFirstRelease(const stored::Pool& pool) {
  return std::ranges::any_of(pool.namespaces(), [](const auto& in) { return in.random_generation() != 0; });
}

void WriteEras(const Eras& eras, stored::Pool& pool) {
  pool.set_before_eras(eras.floor());
  for (const Eras::Era& era : eras.by_rank()) {
    auto& out = *pool.add_eras();
    out.set_base(era.base);
    out.set_kept(era.kept);
    out.set_given_back(era.given_back);
    out.set_last_stamp(era.last_stamp);
  }
  for (const uint64_t gap : eras.gaps()) pool.add_era_gaps(gap);
  for (const Eras::Overtaken& era : eras.overtaken()) {
    auto& out = *pool.add_overtaken_eras();
    out.set_base(era.base);
    out.set_follows(era.follows);
  }
}

std::optional<Eras> ReadEras(const stored::Pool& pool) {
  std::vector<Eras::Era> eras;
  for (const auto& in : pool.eras()) eras.push_back({in.base(), in.kept(), in.given_back(), in.last_stamp()});
  const uint64_t base = Eras::BaseOf(pool.version());
  if (!eras.empty() && (eras.back() != Eras::Era{base, Eras::kMaxCount} || base == pool.version()))
    return std::nullopt;
  std::vector<Eras::Overtaken> overtaken;
  for (const auto& in : pool.overtaken_eras()) overtaken.push_back({in.base(), in.follows()});
  if (!std::ranges::is_sorted(pool.era_gaps())) return std::nullopt;
  return Eras(pool.before_eras(), std::move(eras), {pool.era_gaps().begin(), pool.era_gaps().end()},
              std::move(overtaken));
}

void WriteQuotas(const PoolRecord& record, stored::Pool& pool) {
  absl::btree_map<std::string_view, std::pair<uint64_t, uint64_t>> quotas;
  for (const auto& [pattern, limit_bytes] : record.quotas) quotas[pattern].first = limit_bytes;
  for (const auto& [pattern, version] : record.quota_changed_in) quotas[pattern].second = version;
  for (const auto& [pattern, quota] : quotas) {
    auto& out = *pool.add_quotas();
    out.set_pattern(std::string(pattern));
    out.set_limit_bytes(quota.first);
    out.set_changed_in(quota.second);
  }
  for (const auto& [pattern, max_age] : record.max_ages) {
    auto& out = *pool.add_max_ages();
    out.set_pattern(pattern);
    out.set_age_us(max_age.stored());
    out.set_changed_in(max_age.changed_in);
    if (max_age.expired_before == Date{}) continue;
    auto& expiry = *pool.add_expiries();
    expiry.set_pattern(pattern);
    expiry.set_before_us(Raw(max_age.expired_before));
  }
  pool.set_calendar_floor_us(Raw(record.calendar.floor));
  pool.set_calendar_lead_us(ToMicros(record.calendar.lead));
  pool.set_calendar_unvoted_before(Raw(record.calendar.unvoted_before));
  for (const StoredCalendar::Skip& skip : record.calendar.skips) {
    auto& out = *pool.add_calendar_skips();
    out.set_before(Raw(skip.before));
    out.set_length_us(ToMicros(skip.length));
  }
  pool.set_quotas_changed_in(record.quotas_changed_in);
}

void ReadQuotas(const stored::Pool& pool, PoolRecord& record) {
  for (const auto& in : pool.quotas()) {
    if (in.limit_bytes() != 0) record.quotas[in.pattern()] = in.limit_bytes();
    if (in.changed_in() != 0) record.quota_changed_in[in.pattern()] = in.changed_in();
  }
  for (const auto& in : pool.max_ages())
    record.max_ages[in.pattern()] = {MaxAge::FromStored(in.age_us()), in.changed_in()};
  for (const auto& in : pool.expiries()) record.max_ages[in.pattern()].expired_before = Date{in.before_us()};
  record.calendar = {std::min(Date{pool.calendar_floor_us()}, kLatestDate),
                     FromMicros(std::min(pool.calendar_lead_us(), Raw(kLatestDate))),
                     Epoch{pool.calendar_unvoted_before()}};
  for (const auto& in : pool.calendar_skips())
    record.calendar.skips.push_back(
        {Epoch{in.before()}, FromMicros(std::min(in.length_us(), Raw(kLatestDate)))});
  record.quotas_changed_in = pool.quotas_changed_in();
  record.quota_removals_listed_from = pool.quota_removals_listed_from();
}

}  // namespace

const ServerRecord* PoolRecord::Server(Incarnation server) const {
  const auto it = std::ranges::find(servers, server, &ServerRecord::id);
  return it == servers.end() ? nullptr : &*it;
}

ServerRecord* PoolRecord::Server(Incarnation server) {
  return const_cast<ServerRecord*>(std::as_const(*this).Server(server));
}

bool PoolRecord::Contains(uint64_t other_version) const {
  return other_version <= version &&
         (eras.by_rank().empty() || eras.IsOwn(other_version) || KVTARN_MUTANT("loss_judged_by_number"));
}

uint64_t PoolRecord::Distinct(uint64_t other_version, uint64_t other_stamp) const {
  const uint64_t own = other_version == version ? stamp : eras.StampOf(other_version);
  return other_version +
         (own != 0 && other_stamp != 0 && own != other_stamp && !KVTARN_MUTANT("stamps_ignored"));
}

// A ticket from after a restore has the generation that the backup had, which a Clear that is given back
// would take. Its epoch shows that it is later.
//
// An epoch from before eras is no version. But it shows whether the object is from before a recovery, beyond
// whose version a fast clock may have taken its generation. It then counts as of that version.
Generation PoolRecord::GenerationForClears(Generation generation, Epoch epoch) const {
  if (Eras::NumberOf(Raw(epoch)) > 0 && !KVTARN_MUTANT("clear_ignores_epoch"))
    return eras.Later(generation, Generation{Raw(epoch)});
  for (const ClockRecovery& recovery : clock_recoveries) {
    if (epoch < recovery.epoch) return std::min(generation, Generation{recovery.version});
  }
  return generation;
}

void PoolRecord::Succeed(const PoolRecord& previous) {
  ++version;
  absl::erase_if(unfenced, [&](Incarnation server) { return Server(server) == nullptr; });
  for (const ServerRecord& server : previous.servers) former_addresses.push_back(server.address);
  for (const ServerRecord& server : servers) std::erase(former_addresses, server.address);
  while (former_addresses.size() > kMostFormerAddresses) former_addresses.erase(former_addresses.begin());
  stamp = Raw(HashNamespace(Serialize(*this)));
  if (FactsOf(*this) == FactsOf(previous)) return;
  facts_changed_in = version;
  facts_stamp = stamp;
}

PoolRecord FactsOf(PoolRecord record) {
  record.version = record.facts_changed_in;
  record.stamp = record.facts_stamp;
  record.servers.clear();
  record.former_addresses.clear();
  std::ranges::fill(record.shards, ShardRecord{});
  record.clear_nonce = record.mark = record.written_back_in = record.slack_noted_in = 0;
  record.least_slack = 0;
  record.calendar = {};
  record.unfenced.clear();
  record.unwitnessed_before = {};
  return record;
}

std::optional<PoolRecord> RecordIn(const wire::Notebook& notebook) {
  std::optional<PoolRecord> record = ParseRecord(notebook.facts());
  if (!record || record->eras.by_rank().empty() || record->version != notebook.facts_version() ||
      record->version > notebook.version() ||
      Eras::BaseOf(record->version) != Eras::BaseOf(notebook.version()))
    return std::nullopt;
  record->version = notebook.version();
  record->stamp = notebook.stamp();
  return record;
}

std::string Serialize(const PoolRecord& record) {
  stored::Pool pool;
  pool.set_format(kFormat);
  pool.set_id(Raw(record.id));
  pool.set_version(record.version);
  pool.set_default_replicas(record.default_replicas);
  pool.set_further_parities(record.shape.parities - 1);
  pool.set_most_data_pieces(record.shape.most_data_pieces);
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
    out.set_only_for(Raw(order.only_for));
  }
  pool.set_orders_changed_in(record.orders_changed_in);
  for (const ShardRecord& shard : record.shards) {
    auto& out = *pool.add_shards();
    out.set_epoch(Raw(shard.epoch));
    out.set_leader(Raw(shard.leader));
    for (const Incarnation backup : shard.backups) out.add_backups(Raw(backup));
    out.set_emptied_in(Raw(shard.emptied_in));
  }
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
  for (const Address& address : record.former_addresses) pool.add_former_addresses(address);
  pool.set_clear_nonce(record.clear_nonce);
  WriteQuotas(record, pool);
  WriteEras(record.eras, pool);
  for (const uint64_t era_base : record.known_restores) pool.add_known_restores(era_base);
  pool.set_held_before(record.held_before);
  pool.set_holding(record.holding);
  for (const Incarnation server : record.unfenced) pool.add_unfenced(Raw(server));
  pool.set_unwitnessed_before(Raw(record.unwitnessed_before));
  pool.set_least_slack(record.least_slack);
  pool.set_slack_noted_in(record.slack_noted_in);
  pool.set_quota_removals_listed_from(record.quota_removals_listed_from);
  pool.set_written_back_in(record.written_back_in);
  pool.set_newest_lost(record.newest_lost);
  pool.set_facts_changed_in(record.facts_changed_in);
  pool.set_mark(record.mark);
  pool.set_stamp(record.stamp);
  pool.set_facts_stamp(record.facts_stamp);
  for (const ClockRecovery& recovery : record.clock_recoveries) {
    auto& out = *pool.add_clock_recoveries();
    out.set_version(recovery.version);
    out.set_epoch(Raw(recovery.epoch));
  }
  return pool.SerializeAsString() + record.unknown_fields;
}

std::optional<PoolRecord> ParseRecord(const std::string& bytes) {
  if (bytes.empty()) return PoolRecord{};
  stored::Pool pool;
  if (!pool.ParseFromString(bytes) || pool.format() > kFormat || IsOfFirstRelease(pool)) return std::nullopt;
  const PoolId id{pool.format() == kFormat ? pool.id() : pool.id_in_format_1()};
  std::optional<Eras> eras = ReadEras(pool);
  if (id == PoolId{} || !eras || pool.version() <= std::max(pool.held_before(), pool.newest_lost()) ||
      pool.shards().empty() || pool.shards_size() > int{kMaxShards} ||
      pool.further_parities() >= uint32_t{kMaxParities}) {
    return std::nullopt;
  }
  PoolRecord record{.id = id,
                    .version = pool.version(),
                    .default_replicas = pool.default_replicas(),
                    .shape = {1 + pool.further_parities(), pool.most_data_pieces()},
                    .eras = *std::move(eras),
                    .known_restores = {pool.known_restores().begin(), pool.known_restores().end()},
                    .held_before = pool.held_before(),
                    .holding = pool.holding(),
                    .unwitnessed_before = Epoch{pool.unwitnessed_before()},
                    .least_slack = pool.least_slack(),
                    .slack_noted_in = pool.slack_noted_in(),
                    .written_back_in = pool.written_back_in(),
                    .newest_lost = pool.newest_lost(),
                    .facts_changed_in = pool.facts_changed_in(),
                    .mark = pool.mark(),
                    .stamp = pool.stamp(),
                    .facts_stamp = pool.facts_stamp()};
  for (const auto& server : pool.servers()) {
    if (server.id() == 0 || record.Server(Incarnation{server.id()}) != nullptr) return std::nullopt;
    record.servers.push_back({server.name(), server.address(), Incarnation{server.id()}, server.retiring(),
                              server.challenged_in(), server.sole()});
  }
  record.former_addresses.assign(pool.former_addresses().begin(), pool.former_addresses().end());
  for (const uint64_t server : pool.unfenced()) {
    if (record.Server(Incarnation{server}) != nullptr) record.unfenced.insert(Incarnation{server});
  }
  for (const auto& in : pool.orders())
    record.orders[in.node()] = {in.retired() ? NodeOrder::Kind::kRetire : NodeOrder::Kind::kDrain,
                                in.given_in(), Incarnation{in.only_for()}};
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
  record.clear_nonce = pool.clear_nonce();
  ReadQuotas(pool, record);
  for (const auto& in : pool.clock_recoveries())
    record.clock_recoveries.push_back({in.version(), Epoch{in.epoch()}});
  google::protobuf::UnknownFieldSet& unknown = *pool.GetReflection()->MutableUnknownFields(&pool);
  for (const int field : kRetiredFields) unknown.DeleteByNumber(field);
  unknown.SerializeToString(&record.unknown_fields);
  return record;
}

absl::Status WhyNotARecord(const std::string& bytes) {
  stored::Pool pool;
  std::string reason = "does not hold a pool's record";
  if (pool.ParseFromString(bytes) && pool.format() > kFormat) {
    reason = absl::StrCat("holds a record of format ", pool.format(), ", and this release reads none beyond ",
                          kFormat, "; run the release that wrote it");
  } else if (IsOfFirstRelease(pool)) {
    reason =
        "holds a record of release 0.1.0, whose Clears no later release can read; nothing was changed, "
        "so run 0.1.0 again, or give this release an empty etcd";
  }
  return absl::FailedPreconditionError("the key kvtarn/pool in etcd " + reason);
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
  for (const Address& address : record.former_addresses) map.add_former_addresses(address);
  map.set_has_quotas(!record.quotas.empty());
  return map;
}

}  // namespace kvtarn::meta
