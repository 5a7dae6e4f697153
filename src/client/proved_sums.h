// The sums of raw bytes that packed objects' checksums have lately been shown to stand for. A delivery of
// such an object need only match that sum, and saves reading its stored bytes twice (journal/codec.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <utility>

#include "base/checksum.h"

namespace kvtarn::client {

class ProvedSums {
 public:
  // It remembers at least so many of the latest, and at most twice as many: a few MiB.
  static constexpr size_t kLeast = 28'000;

  void Add(const Checksum& checksum, const Checksum& binding, const Checksum& raw_sum) {
    if (newer_.size() == kLeast) older_ = std::exchange(newer_, {});
    newer_.insert_or_assign(NameOf(checksum, binding), raw_sum);
  }

  bool Has(const Checksum& checksum, const Checksum& binding, const Checksum& raw_sum) const {
    const auto is_in = [&](const Sums& sums) {
      const auto found = sums.find(NameOf(checksum, binding));
      return found != sums.end() && found->second == raw_sum;
    };
    return is_in(newer_) || is_in(older_);
  }

 private:
  using Name = std::array<uint64_t, 4>;
  using Sums = absl::flat_hash_map<Name, Checksum>;

  static Name NameOf(const Checksum& checksum, const Checksum& binding) {
    return {checksum.high, checksum.low, binding.high, binding.low};
  }

  Sums newer_;
  Sums older_;
};

}  // namespace kvtarn::client
