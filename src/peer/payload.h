// Sending and receiving an object's raw bytes, summing them while they are still in the processor's cache.
#pragma once

#include <functional>

#include "base/parity.h"
#include "net/stream.h"
#include "peer/link.h"

namespace kvtarn {

// No frame on a connection to a node is longer.
inline constexpr uint32_t kMaxNodeFrameBytes = 4096;

// Told how many more bytes have just been moved.
using Progress = std::function<void(uint64_t bytes)>;

// Both take turns with the loop's other connections. `summer` may be null when sending. With a `lender`, the
// bytes are lent rather than copied.
net::Task<bool> SendPayload(net::Stream& stream, ConstPieces from, PayloadSummer* summer, Progress progress,
                            Pace& pace, net::Lender* lender = nullptr);
net::Task<bool> ReceivePayload(net::Stream& stream, Pieces into, PayloadSummer& summer, Progress progress,
                               Pace& pace, XorFilter* filter = nullptr);
// Sends what the filter makes of the bytes. A `filter` likewise comes between the summer and `into`, above.
net::Task<bool> SendXored(net::Stream& stream, ConstPieces from, XorFilter& filter, Progress progress,
                          Pace& pace);

}  // namespace kvtarn
