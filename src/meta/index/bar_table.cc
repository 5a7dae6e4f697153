#include "meta/index/bar_table.h"

#include "base/check.h"
#include "base/namespaces.h"
#include "base/probe.h"

namespace kvtarn::meta {

void BarTable::Set(const Bar& bar, const std::string& name) {
  KVTARN_CHECK(bar.cutoff != Birth{});
  Namespace& name_space = namespaces_[bar.key.name_space];
  CountRoom(name_space, -1);
  if (name_space.name.empty()) name_space.name = name;

  const auto next = by_key_.lower_bound(bar.key);
  if (next != by_key_.end() && rows_[*next].key == bar.key) {
    --name_space.bars[static_cast<size_t>(rows_[*next].kind)];
    rows_[*next] = bar;
  } else {
    if (vacant_rows_.empty()) {
      vacant_rows_.push_back(static_cast<uint32_t>(rows_.size()));
      rows_.emplace_back();
    }
    rows_[vacant_rows_.back()] = bar;
    by_key_.insert(next, vacant_rows_.back());
    vacant_rows_.pop_back();
  }
  ++name_space.bars[static_cast<size_t>(bar.kind)];
  CountRoom(name_space, +1);
}

void BarTable::Erase(const Key& key) {
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return;
  vacant_rows_.push_back(*found);
  by_key_.erase(found);

  const auto name_space = namespaces_.find(key.name_space);
  CountRoom(name_space->second, -1);
  --name_space->second.bars[static_cast<size_t>(rows_[vacant_rows_.back()].kind)];
  CountRoom(name_space->second, +1);
  if (name_space->second.bars == Namespace().bars) namespaces_.erase(name_space);
  rows_[vacant_rows_.back()] = {};
  KVTARN_INVARIANT(by_key_.empty() == (room_used(BarKind::kRemove) + room_used(BarKind::kMember) == 0));
}

std::string_view BarTable::NameOf(NamespaceId id) const {
  const auto found = namespaces_.find(id);
  return found == namespaces_.end() ? std::string_view() : found->second.name;
}

uint64_t BarTable::RoomUsedBy(std::string_view tenant, BarKind kind) const {
  const Room& room = rooms_[static_cast<size_t>(kind)];
  const auto found = room.by_tenant.find(tenant);
  return found == room.by_tenant.end() ? 0 : found->second;
}

void BarTable::CountRoom(const Namespace& name_space, int sign) {
  const std::string_view name = TenantOf(name_space.name);
  for (size_t kind = 0; kind < rooms_.size(); ++kind) {
    if (name_space.bars[kind] == 0) continue;
    const uint64_t size = name_space.bars[kind] + 1 + name_space.name.size() / sizeof(Bar);
    Room& room = rooms_[kind];
    auto tenant = room.by_tenant.find(name);
    if (tenant == room.by_tenant.end()) tenant = room.by_tenant.emplace(name, 0).first;
    room.used += sign * size;
    tenant->second += sign * size;
    if (tenant->second == 0) room.by_tenant.erase(tenant);
  }
}

}  // namespace kvtarn::meta
