// A run is one object that holds the bytes of several keys, its members (docs/runs.md). They are of one
// publish, shard and size. The run has a key of its own, by which it is ticketed, leased, moved and evicted.
//
// Each member is cut into pieces as if it were alone. A replica of the run is one piece of every member, end
// to end, so a member has the same range in all of them, and no parity mixes two members.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/key.h"

namespace kvtarn {

inline constexpr uint32_t kMaxRunMembers = 64;
// A run's own key is no caller's, so its checksum is bound to nothing.
inline constexpr Checksum kRunBinding{};

// Some of a run's members, as a bit for each place. The one key of a plain object is place 0.
using MemberSet = uint64_t;

constexpr MemberSet OnlyMember(size_t place) { return MemberSet{1} << place; }
constexpr MemberSet FirstMembers(size_t count) {
  return count < kMaxRunMembers ? OnlyMember(count) - 1 : ~MemberSet{0};
}

// In a message, each is these four words, little-endian.
struct RunMember {
  uint64_t high = 0;  // These two are of its key.
  uint64_t low = 0;
  Checksum checksum;  // Zero whenever the run's is.

  bool operator==(const RunMember&) const = default;
  Key KeyIn(NamespaceId name_space) const { return {name_space, high, low}; }
};

// A run's list, which never changes, so copies share it.
class RunMembers {
 public:
  RunMembers() = default;
  explicit RunMembers(std::vector<RunMember> list)
      : list_(std::make_shared<const std::vector<RunMember>>(std::move(list))) {}

  std::span<const RunMember> list() const { return list_ ? std::span(*list_) : std::span<const RunMember>{}; }
  bool operator==(const RunMembers& other) const { return std::ranges::equal(list(), other.list()); }

 private:
  std::shared_ptr<const std::vector<RunMember>> list_;
};

}  // namespace kvtarn
