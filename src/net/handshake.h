// The first exchange on every connection: the protocol's version, and a credential.
#pragma once

#include <absl/status/status.h>

#include <optional>

#include "net/identity.h"
#include "net/stream.h"
#include "wire/rights.h"

namespace kvtarn::net {

inline constexpr uint32_t kProtocolVersion = 1;
// Servers hang up on a peer that takes longer over it.
inline constexpr Duration kHandshakeTimeout = 5s;

// Connects and says hello. The error is PermissionDenied if the server said no, and otherwise Unavailable.
Task<absl::Status> Dial(Stream& stream, std::string address, const Identity& identity);

// The server's side. Returns what the peer may do, unless it must go.
Task<std::optional<Rights>> Admit(Stream& stream, const Identity& identity);

}  // namespace kvtarn::net
