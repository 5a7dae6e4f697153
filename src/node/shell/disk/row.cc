#include "node/shell/disk/row.h"

namespace kvtarn::node {
namespace {

constexpr int kWordsOfMember = 4;

void ToRow(const Checksum& sum, CatalogueRow::Checksum* stored) {
  stored->set_high(sum.high);
  stored->set_low(sum.low);
}

Checksum FromRow(const CatalogueRow::Checksum& stored) { return {stored.high(), stored.low()}; }

void ToRow(const Object& object, CatalogueRow::Object* stored) {
  stored->mutable_key()->set_name_space(Raw(object.key.name_space));
  stored->mutable_key()->set_high(object.key.high);
  stored->mutable_key()->set_low(object.key.low);
  stored->set_generation(Raw(object.generation));
  stored->set_epoch(Raw(object.epoch));
  stored->set_id(Raw(object.id));
  stored->set_size_bytes(object.size_bytes);
  stored->set_wanted_replicas(object.wanted_replicas);
  stored->set_data_pieces(object.has_parity() ? object.data_pieces : 0);
  stored->set_group(Raw(object.group));
  stored->set_unpacked_bytes(object.unpacked_bytes);
  stored->set_waited_ms(object.waited_ms);
  if (object.checksum != Checksum{}) ToRow(object.checksum, stored->mutable_checksum());
  for (const RunMember& member : object.members.list()) {
    for (const uint64_t word : {member.high, member.low, member.checksum.high, member.checksum.low})
      stored->add_members(word);
  }
}

RunMembers MembersOf(const CatalogueRow::Object& stored) {
  if (stored.members().empty()) return {};
  std::vector<RunMember> list;
  list.reserve(stored.members_size() / kWordsOfMember);
  for (int i = 0; i + kWordsOfMember <= stored.members_size(); i += kWordsOfMember)
    list.push_back(
        {stored.members(i), stored.members(i + 1), {stored.members(i + 2), stored.members(i + 3)}});
  return RunMembers(std::move(list));
}

Object FromRow(const CatalogueRow::Object& stored) {
  return {.key = {NamespaceId{stored.key().name_space()}, stored.key().high(), stored.key().low()},
          .generation = Generation{stored.generation()},
          .epoch = Epoch{stored.epoch()},
          .id = ObjectId{stored.id()},
          .size_bytes = stored.size_bytes(),
          .wanted_replicas = stored.wanted_replicas(),
          .data_pieces = std::max(stored.data_pieces(), 1u),
          .group = GroupId{stored.group()},
          .checksum = FromRow(stored.checksum()),
          .member_count = static_cast<uint32_t>(stored.members_size() / kWordsOfMember),
          .unpacked_bytes = stored.unpacked_bytes(),
          .waited_ms = stored.waited_ms(),
          .members = MembersOf(stored)};
}

}  // namespace

void ToRow(const CatalogueEntry& entry, CatalogueRow* row) {
  ToRow(entry.object, row->mutable_object());
  ToRow(entry.payload_sum, row->mutable_payload_sum());
  if (!entry.name_space.empty()) row->set_name_space(std::string(entry.name_space));
  row->set_erased(entry.erased);
  row->set_dropped(entry.dropped);
  for (const Extent& extent : entry.extents) {
    row->add_extents(extent.offset);
    row->add_extents(extent.length);
  }
  ToRow(entry.horizons, row->mutable_horizons());
  if (!entry.notebook.empty()) row->set_notebook(entry.notebook);
}

CatalogueEntry FromRow(ReplicaId replica, const CatalogueRow& row) {
  CatalogueEntry entry{replica, FromRow(row.object()), FromRow(row.payload_sum())};
  entry.name_space = row.name_space();
  entry.erased = row.erased() & FirstMembers(entry.object.member_count);
  entry.dropped = row.dropped() & FirstMembers(entry.object.member_count);
  for (int i = 0; i + 1 < row.extents_size(); i += 2) {
    entry.extents.push_back({row.extents(i), row.extents(i + 1)});
  }
  entry.horizons = FromRow(row.horizons());
  entry.notebook = row.notebook();
  return entry;
}

void ToRow(const Horizons& horizons, StoredHorizons* stored) {
  for (const Birth& horizon : horizons.by_shard()) {
    CatalogueRow::Birth& birth = *stored->Add();
    birth.set_epoch(Raw(horizon.epoch));
    birth.set_id(Raw(horizon.id));
  }
}

Horizons FromRow(const StoredHorizons& stored) {
  std::vector<Birth> by_shard;
  for (const CatalogueRow::Birth& birth : stored)
    by_shard.push_back({Epoch{birth.epoch()}, ObjectId{birth.id()}});
  return Horizons(std::move(by_shard));
}

}  // namespace kvtarn::node
