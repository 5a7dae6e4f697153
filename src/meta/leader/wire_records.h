// Between the index's values and the wire's.
#pragma once

#include "meta/index/record.h"
#include "wire/convert.h"

namespace kvtarn::meta {

using kvtarn::FromWire;
using kvtarn::ToWire;

inline Tier FromWire(wire::Tier tier) { return tier == wire::SSD ? Tier::kSsd : Tier::kMemory; }
inline wire::Tier ToWire(Tier tier) { return tier == Tier::kSsd ? wire::SSD : wire::MEMORY; }

inline Object FromWire(const wire::Object& object) {
  return {.key = FromWire(object.key()),
          .generation = Generation{object.generation()},
          .id = ObjectId{object.id()},
          .size_bytes = object.size_bytes(),
          .wanted_replicas = object.wanted_replicas(),
          .checksum = FromWire(object.checksum())};
}

inline void ToWire(const Object& object, wire::Object* out) {
  ToWire(object.key, out->mutable_key());
  out->set_generation(Raw(object.generation));
  out->set_id(Raw(object.id));
  out->set_size_bytes(object.size_bytes);
  out->set_wanted_replicas(object.wanted_replicas);
  if (object.checksum != Checksum{}) ToWire(object.checksum, out->mutable_checksum());
}

inline void ToWire(const Replica& replica, const std::string& address, wire::Location* out) {
  out->set_node(address);
  out->set_replica(Raw(replica.id));
  out->set_tier(ToWire(replica.tier));
}

}  // namespace kvtarn::meta
