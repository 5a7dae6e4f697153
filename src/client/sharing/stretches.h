// The stretches of the buffers in which no slot is busy. No step takes longer because they are full.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>

namespace kvtarn::client::sharing {

class Stretches {
 public:
  explicit Stretches(uint64_t size_bytes) { Insert(0, size_bytes); }

  // Where so many bytes fit, if anywhere. It prefers the first place from `hand` on, going round.
  std::optional<uint64_t> Find(uint64_t hand, uint64_t bytes) const;
  void Take(uint64_t begin, uint64_t end);
  void GiveBack(uint64_t begin, uint64_t end);

 private:
  void Insert(uint64_t begin, uint64_t end);
  // Returns its beginning.
  uint64_t Erase(uint64_t end);

  absl::btree_map<uint64_t, uint64_t> begin_by_end_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> by_length_;  // With its beginning.
};

}  // namespace kvtarn::client::sharing
