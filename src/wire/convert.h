// Between the wire's values and the types of base/.
#pragma once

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

// The length of each of its replicas.
inline uint32_t PieceBytesOf(const wire::Object& object) {
  return PieceBytes(object.size_bytes(), std::max(object.data_pieces(), 1u));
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
          .checksum = FromWire(object.checksum())};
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
}

}  // namespace kvtarn
