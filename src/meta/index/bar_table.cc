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
    rows_[*next] = bar;
  } else {
    if (vacant_rows_.empty()) {
      vacant_rows_.push_back(static_cast<uint32_t>(rows_.size()));
      rows_.emplace_back();
    }
    rows_[vacant_rows_.back()] = bar;
    by_key_.insert(next, vacant_rows_.back());
    vacant_rows_.pop_back();
    ++name_space.bars;
  }
  CountRoom(name_space, +1);
}

void BarTable::Erase(const Key& key) {
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return;
  vacant_rows_.push_back(*found);
  by_key_.erase(found);

  const auto name_space = namespaces_.find(key.name_space);
  CountRoom(name_space->second, -1);
  --name_space->second.bars;
  CountRoom(name_space->second, +1);
  if (name_space->second.bars == 0) namespaces_.erase(name_space);
  rows_[vacant_rows_.back()] = {};
  KVTARN_INVARIANT(by_key_.empty() == (room_used_ == 0));
}

std::string_view BarTable::NameOf(NamespaceId id) const {
  const auto found = namespaces_.find(id);
  return found == namespaces_.end() ? std::string_view() : found->second.name;
}

uint64_t BarTable::RoomUsedBy(std::string_view tenant) const {
  const auto found = room_by_tenant_.find(tenant);
  return found == room_by_tenant_.end() ? 0 : found->second;
}

void BarTable::CountRoom(const Namespace& name_space, int sign) {
  if (name_space.bars == 0) return;
  const uint64_t room = name_space.bars + 1 + name_space.name.size() / sizeof(Bar);
  const std::string_view name = TenantOf(name_space.name);
  auto tenant = room_by_tenant_.find(name);
  if (tenant == room_by_tenant_.end()) tenant = room_by_tenant_.emplace(name, 0).first;
  room_used_ += sign * room;
  tenant->second += sign * room;
  if (tenant->second == 0) room_by_tenant_.erase(tenant);
}

}  // namespace kvtarn::meta
