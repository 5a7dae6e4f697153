// What the kernel knows of a connection's lost packets, and what it can be told to do about them.
#pragma once

#include "net/socket.h"

namespace kvtarn::net {

struct PacketCounts {
  // Totals, which wrap around. The first includes the second, and neither includes bare acknowledgements.
  uint32_t sent = 0;
  uint32_t repeated = 0;
  Duration queue{};  // By how much the smoothed round trip exceeds the quickest.
};
PacketCounts CountPackets(const Fd& socket);

// Undoes PreferCubic, and calls RetransmitPromptly.
void TuneForLoss(const Fd& socket);
// Undoes that.
void TuneForSpeed(const Fd& socket);

}  // namespace kvtarn::net
