// Object ids that tell which of two objects of one key is the younger.
//
// An id is the era of its leader's epoch, the end of that epoch, a count of the leader's tickets, and random
// bits. The first three wrap round, so the order holds for objects under 2,047 eras (eight years), 2,048
// epochs and 134 million tickets apart. A wrong order costs no more than having none.
#pragma once

#include "base/ids.h"
#include "base/random.h"
#include "meta/replicated.h"

namespace kvtarn::meta {

class ObjectIds {
 public:
  ObjectId Next(Epoch epoch, Random& random) {
    count_ = count_ == 0 ? 1 + random.Below(kCounts) : count_ + 1;
    // The first recovery leaps any distance, so zero is kept for the era before it.
    const uint64_t era = Raw(epoch) / kEpochsPerEra;
    const uint64_t short_era = era == 0 ? 0 : 1 + era % kLaterEras;
    const uint64_t order = (short_era * kEpochs + Raw(epoch) % kEpochs) * kCounts + count_ % kCounts;
    return ObjectId{order * kRandoms + 1 + random.Below(kRandoms - 1)};
  }

  static bool IsYounger(ObjectId one, ObjectId other) {
    const Order a = OrderOf(one), b = OrderOf(other);
    if (a.era != b.era) return b.era == 0 || (a.era != 0 && IsAhead(a.era, b.era, kLaterEras));
    return a.epoch != b.epoch ? IsAhead(a.epoch, b.epoch, kEpochs) : IsAhead(a.count, b.count, kCounts);
  }

 private:
  static constexpr uint64_t kLaterEras = (1 << 12) - 1;
  static constexpr uint64_t kEpochs = 1 << 12;
  static constexpr uint64_t kCounts = 1 << 28;
  static constexpr uint64_t kRandoms = 1 << 12;

  struct Order {
    uint64_t era, epoch, count;
  };

  static Order OrderOf(ObjectId id) {
    const uint64_t order = Raw(id) / kRandoms;
    return {order / kCounts / kEpochs, order / kCounts % kEpochs, order % kCounts};
  }

  // By less than half of a circle of this size.
  static bool IsAhead(uint64_t one, uint64_t other, uint64_t circle) {
    const uint64_t lead = (one + circle - other) % circle;
    return lead > 0 && 2 * lead < circle;
  }

  uint64_t count_ = 0;  // It starts anywhere, so that shards do not share ids.
};

}  // namespace kvtarn::meta
