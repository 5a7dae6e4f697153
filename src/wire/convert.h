// Between the wire's values and the types of base/.
#pragma once

#include <cstring>

#include "base/checksum.h"
#include "base/key.h"
#include "base/object.h"
#include "wire/common.pb.h"

namespace kvtarn {

inline Key FromWire(const wire::Key& key) { return {NamespaceId{key.name_space()}, key.high(), key.low()}; }

inline Checksum FromWire(const wire::Checksum& sum) { return {sum.high(), sum.low()}; }

inline void ToWire(const Key& key, wire::Key* out) {
  out->set_name_space(Raw(key.name_space));
  out->set_high(key.high);
  out->set_low(key.low);
}

inline void ToWire(const Checksum& sum, wire::Checksum* out) {
  out->set_high(sum.high);
  out->set_low(sum.low);
}

inline Birth FromWire(const wire::Birth& birth) { return {Epoch{birth.epoch()}, ObjectId{birth.id()}}; }

inline void ToWire(const Birth& birth, wire::Birth* out) {
  out->set_epoch(Raw(birth.epoch));
  out->set_id(Raw(birth.id));
}

// For a `bytes` field that holds items of a fixed layout, end to end. They are copied as they lie in memory.
template <typename Item>
std::string_view Packed(std::span<const Item> items) {
  static_assert(std::has_unique_object_representations_v<Item>, "padding must not be sent");
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

// Calls `visit` with each whole item in such a field.
template <typename Item>
void ForEachPacked(std::string_view bytes, const auto& visit) {
  for (Item item; bytes.size() >= sizeof item; bytes.remove_prefix(sizeof item)) {
    bytes.copy(reinterpret_cast<char*>(&item), sizeof item);
    visit(item);
  }
}

inline std::string MembersToWire(const RunMembers& members) { return std::string(Packed(members.list())); }

// Bytes that cannot be a run's list give an empty one.
inline RunMembers MembersFromWire(std::string_view bytes) {
  const size_t count = bytes.size() / sizeof(RunMember);
  if (count == 0 || count > kMaxRunMembers || bytes.size() % sizeof(RunMember) != 0) return {};
  std::vector<RunMember> list(count);
  std::memcpy(list.data(), bytes.data(), bytes.size());
  return RunMembers(std::move(list));
}

// The length of each of its replicas.
inline uint32_t PieceBytesOf(const wire::Object& object) {
  const uint32_t keys = std::max(object.member_count(), 1U);
  return PieceBytes(object.size_bytes() / keys, std::max(object.data_pieces(), 1U)) * keys;
}

inline Object FromWire(const wire::Object& object) {
  return {.key = FromWire(object.key()),
          .generation = Generation{object.generation()},
          .epoch = Epoch{object.epoch()},
          .id = ObjectId{object.id()},
          .size_bytes = object.size_bytes(),
          .wanted_replicas = object.wanted_replicas(),
          .data_pieces = std::max(object.data_pieces(), 1u),
          .group = GroupId{object.group()},
          .checksum = FromWire(object.checksum()),
          .member_count = object.member_count(),
          .unpacked_bytes = object.unpacked_bytes(),
          .waited_ms = object.waited_ms(),
          .members = MembersFromWire(object.members())};
}

inline void ToWire(const Object& object, wire::Object* out) {
  ToWire(object.key, out->mutable_key());
  out->set_generation(Raw(object.generation));
  out->set_epoch(Raw(object.epoch));
  out->set_id(Raw(object.id));
  out->set_size_bytes(object.size_bytes);
  out->set_wanted_replicas(object.wanted_replicas);
  out->set_data_pieces(object.has_parity() ? object.data_pieces : 0);
  out->set_group(Raw(object.group));
  if (object.checksum != Checksum{}) ToWire(object.checksum, out->mutable_checksum());
  out->set_member_count(object.member_count);
  out->set_unpacked_bytes(object.unpacked_bytes);
  out->set_waited_ms(object.waited_ms);
  object.members.list().empty() ? out->clear_members() : out->set_members(MembersToWire(object.members));
}

}  // namespace kvtarn
