// Shares out places, of which a shard can afford only so many, among holders who do not trust each other.
//
// Each may take `most`, whatever another takes. So no single holder can keep anybody out, or find out from a
// refusal that others are using the shard. Once twice that many are taken, as many as `most` again are kept
// for holders that have only `few`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace kvtarn::meta {

class Shares {
 public:
  Shares(size_t most, size_t few) : most_(most), few_(few) {}

  bool HasPlaceFor(uint64_t holder) const {
    const auto found = held_.find(holder);
    const size_t held = found == held_.end() ? 0 : found->second;
    return taken_ < 3 * most_ && held < (taken_ < 2 * most_ ? most_ : few_);
  }
  void Take(uint64_t holder, size_t places = 1) {
    held_[holder] += places;
    taken_ += places;
  }
  void GiveBack(uint64_t holder, size_t places = 1) {
    if ((held_.at(holder) -= places) == 0) held_.erase(holder);
    taken_ -= places;
  }

 private:
  size_t most_;
  size_t few_;
  size_t taken_ = 0;
  absl::flat_hash_map<uint64_t, size_t> held_;  // None is zero.
};

}  // namespace kvtarn::meta
