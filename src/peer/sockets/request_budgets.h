// How fast a node reads each narrow token's requests.
//
// The link's order shares payload, but a request costs the node's lock whether or not it moves any. So a
// token's headers are paid for with time or with payload. While a token is in debt, its connections wait in a
// line and are not read.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "peer/carrier.h"

namespace kvtarn {

class RequestBudgets {
 public:
  // About a fifth of what one thread can take.
  static constexpr int64_t kHeaderBytesPerSecond = 2'000'000;
  // An idle token saves up this much, which is over a thousand requests.
  static constexpr int64_t kSavedBytes = 200'000;
  // So reads and writes of 256 KiB pay for themselves.
  static constexpr uint64_t kPayloadPerHeaderByte = 1024;

  void Charge(Instant now, uint64_t token, uint64_t header_bytes, uint64_t payload_bytes);
  // The token is in debt until then.
  Instant PaidAt(uint64_t token) const;
  void HoldBack(uint64_t token, ConnectionId connection) { lines_[token].push_back(connection); }
  // Takes the first connection out of each line whose debt is paid. Returns when to call again.
  Instant Poll(Instant now, absl::FunctionRef<void(ConnectionId)> resume);

 private:
  absl::btree_map<uint64_t, Instant> paid_at_;  // A token that has saved up all it can may be left out.
  absl::btree_map<uint64_t, std::deque<ConnectionId>> lines_;  // None is empty.
  Instant sweep_at_{};
};

}  // namespace kvtarn
