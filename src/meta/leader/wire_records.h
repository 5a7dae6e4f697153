// Between the index's values and the wire's.
#pragma once

#include "meta/index/record.h"
#include "wire/convert.h"

namespace kvtarn::meta {

using kvtarn::FromWire;
using kvtarn::ToWire;

// The object's keys that `matches` accepts. A run must have its list.
MemberSet KeysWhere(const Object& object, const auto& matches) {
  MemberSet keys = 0;
  for (uint32_t place = 0; place < object.key_count(); ++place) {
    if (matches(object.KeyAt(place))) keys |= OnlyMember(place);
  }
  return keys;
}

// The members that are not of the group and the shard of their run's own key. Nodes find a member by its
// group.
inline MemberSet StrayMembers(const Object& run, uint32_t shard_count) {
  return KeysWhere(run, [&](const Key& key) {
    return ((key.high ^ run.key.high) & kShardBits) != 0 ||
           ShardOf(key, shard_count) != ShardOf(run.key, shard_count);
  });
}

// Whether an object that a peer describes names all its keys, each once, and none that is a stray.
inline bool HasSoundList(const Object& object, uint32_t shard_count) {
  if (!object.is_run()) return true;
  absl::InlinedVector<Key, kMaxRunMembers + 1> keys = {object.key};
  for (const RunMember& member : object.members.list()) keys.push_back(member.KeyIn(object.key.name_space));
  std::ranges::sort(keys);
  return object.has_list() && std::ranges::adjacent_find(keys) == keys.end() &&
         StrayMembers(object, shard_count) == 0;
}

inline Tier FromWire(wire::Tier tier) { return tier == wire::SSD ? Tier::kSsd : Tier::kMemory; }
inline wire::Tier ToWire(Tier tier) { return tier == Tier::kSsd ? wire::SSD : wire::MEMORY; }

inline void ToWire(const Replica& replica, const std::string& address, wire::Location* out) {
  out->set_node(address);
  out->set_replica(Raw(replica.id));
  out->set_tier(ToWire(replica.tier));
}

}  // namespace kvtarn::meta
