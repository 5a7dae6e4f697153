// Between the index's values and the wire's.
#pragma once

#include "meta/index/record.h"
#include "wire/convert.h"

namespace kvtarn::meta {

using kvtarn::FromWire;
using kvtarn::ToWire;

inline Tier FromWire(wire::Tier tier) { return tier == wire::SSD ? Tier::kSsd : Tier::kMemory; }
inline wire::Tier ToWire(Tier tier) { return tier == Tier::kSsd ? wire::SSD : wire::MEMORY; }

inline void ToWire(const Replica& replica, const std::string& address, wire::Location* out) {
  out->set_node(address);
  out->set_replica(Raw(replica.id));
  out->set_tier(ToWire(replica.tier));
}

}  // namespace kvtarn::meta
