// Object ids that tell which of two objects of one key is the younger.
//
// An id is the end of its leader's epoch, a count of that leader's tickets, and random bits. The first two
// wrap round, so the order holds for objects under 2,048 epochs and 134 million tickets apart, and not
// across a recovery of etcd (R12). A wrong order costs no more than having none.
#pragma once

#include "base/ids.h"
#include "base/random.h"

namespace kvtarn::meta {

class ObjectIds {
 public:
  ObjectId Next(Epoch epoch, Random& random) {
    count_ = count_ == 0 ? 1 + random.Below(kCounts) : count_ + 1;
    const uint64_t order = (Raw(epoch) << kCountBits) | (count_ % kCounts);
    return ObjectId{(order << kRandomBits) | (1 + random.Below((1 << kRandomBits) - 1))};
  }

  static bool IsYounger(ObjectId one, ObjectId other) {
    constexpr int kEpochShift = kCountBits + kRandomBits;
    const uint64_t epochs = (Raw(one) >> kEpochShift) - (Raw(other) >> kEpochShift);
    if (epochs != 0) return static_cast<int64_t>(epochs << kEpochShift) > 0;
    const uint64_t counts = (Raw(one) >> kRandomBits) - (Raw(other) >> kRandomBits);
    return static_cast<int64_t>(counts << (64 - kCountBits)) > 0;
  }

 private:
  static constexpr int kCountBits = 28;
  static constexpr int kRandomBits = 24;
  static constexpr uint64_t kCounts = uint64_t{1} << kCountBits;

  uint64_t count_ = 0;  // It starts anywhere, so that shards do not share ids.
};

}  // namespace kvtarn::meta
