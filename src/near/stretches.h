// The stretches of a region that are not taken. No step takes longer because it is full.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>

namespace kvtarn::near {

class Stretches {
 public:
  // The beginning of the shortest in which so many bytes fit.
  std::optional<uint64_t> BestFit(uint64_t bytes) const;
  // Where they fit, as near to `offset` as its own stretch allows; or failing that, the best fit.
  std::optional<uint64_t> FitAround(uint64_t offset, uint64_t bytes) const;
  // The beginning and the end of the lowest.
  std::optional<std::pair<uint64_t, uint64_t>> First() const;
  // The end of the one that has this byte, or else `offset`.
  uint64_t EndAround(uint64_t offset) const;
  // Any of these bytes may be taken already.
  void Take(uint64_t begin, uint64_t end);
  // All of these must be.
  void GiveBack(uint64_t begin, uint64_t end);
  // Any of these may be.
  void Include(uint64_t begin, uint64_t end);
  // The beginning and the end of the lowest part of one that lies within these bytes.
  std::optional<std::pair<uint64_t, uint64_t>> FirstWithin(uint64_t begin, uint64_t end) const;
  uint64_t total_bytes() const { return total_bytes_; }

 private:
  void Insert(uint64_t from, uint64_t to);
  // Returns its beginning.
  uint64_t Erase(uint64_t end);

  absl::btree_map<uint64_t, uint64_t> begin_by_end_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> by_length_;  // With its beginning.
  uint64_t total_bytes_ = 0;
};

}  // namespace kvtarn::near
