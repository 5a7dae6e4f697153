// Between the wire's values and the types of base/.
#pragma once

#include "base/checksum.h"
#include "base/key.h"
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

}  // namespace kvtarn
