// How a caller's key becomes the fixed-size name that the pool uses. The key itself never leaves the client.
#pragma once

#include <bit>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/checksum.h"
#include "base/ids.h"

namespace kvtarn {

// The first half of the SHA-256 of namespace and key, beside the namespace's own id. Servers check that id
// against a connection's rights, so it is part of a key's identity.
//
// The lowest 16 bits of `high` choose the shard, if the pool's shards are a power of two. A grouped key
// (kvtarn/keys.h) takes those bits from its tag and its namespace.
struct Key {
  NamespaceId name_space{};
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const Key&) const = default;
  template <typename H>
  friend H AbslHashValue(H state, const Key& key) {
    return H::combine(std::move(state), key.name_space, key.high, key.low);
  }
};

struct HashedKey {
  Key key;
  // The second half of the SHA-256. Servers do not keep it: it goes into an object's checksum
  // (base/parity.h), so even two keys with one digest cannot pass for each other.
  Checksum binding;
  bool grouped = false;

  // Object::unpacked_bytes go into the checksum too. So raw bytes never pass for packed ones, nor the
  // reverse.
  Checksum BindingFor(uint32_t unpacked_bytes) const { return binding + Checksum{.low = unpacked_bytes}; }
};

// The bits of `high` that the keys of one group share.
inline constexpr uint64_t kShardBits = 0xffff;

NamespaceId HashNamespace(std::string_view name_space);
HashedKey HashKey(std::string_view name_space, std::string_view key);

// The first chunk of the group that a prompt's `chunk` is in. Groups begin at 0, 2, 4, 8 and every 16th
// chunk.
//
// Prompts that part within a group all have the rest of it on one shard. The first groups are short so that a
// prompt adds no more chunks to such a shard than it shares, however short the system prompt.
constexpr size_t FirstOfKeyGroup(size_t chunk) {
  constexpr size_t kLongestGroup = 16;
  return chunk < kLongestGroup ? 2 * std::bit_floor(chunk / 2) : chunk - chunk % kLongestGroup;
}

inline ShardId ShardOf(const Key& key, uint32_t shard_count) {
  return static_cast<ShardId>(key.high % shard_count);
}

// The digest as 32 hexadecimal digits.
std::string ToString(const Key& key);

}  // namespace kvtarn
