// What a client counts. docs/client.md describes each.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "kvtarn/client.h"

namespace kvtarn::client {

// What a publish waits for: a ticket, another writer of the same key, its bytes to be sent, or the leader's
// word that they are stored.
enum class PublishWait { kClaim, kRival, kSend, kCommit };
inline constexpr size_t kPublishWaits = static_cast<size_t>(PublishWait::kCommit) + 1;

// Written by the client's thread, read by any.
struct Counters {
  using Counter = std::atomic<uint64_t>;

  std::array<Counter, static_cast<size_t>(StopReason::kSize) + 1> restores{};  // By why they stopped.
  std::array<Counter, static_cast<size_t>(PutResult::kUnknown) + 1> puts{};
  std::array<Counter, kPublishWaits> publish_microseconds{};  // Of the calls that have ended.
  Counter lookups = 0;
  Counter restore_microseconds = 0;
  Counter chunks_restored = 0;
  Counter bytes_restored = 0;
  Counter bytes_from_shared_buffers = 0;
  Counter bytes_from_near_copies = 0;
  Counter bytes_prefetched = 0;
  Counter bad_near_copies = 0;
  Counter bytes_packed = 0;
  Counter bytes_overflowed = 0;
  Counter bytes_unpacked = 0;
  Counter bytes_rebuilt = 0;
  Counter bytes_written = 0;
  Counter missing_replicas = 0;
  Counter checksum_failures = 0;
  Counter guards_fired_under_lease = 0;
  Counter slow_transfers_moved = 0;
  Counter broken_transfers = 0;
  Counter relays_failed = 0;

  std::map<std::string, uint64_t> ByName() const;
};

}  // namespace kvtarn::client
