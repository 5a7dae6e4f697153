// The first exchange on every connection: TLS if the pool uses it, the protocol's version, and a credential.
#pragma once

#include <absl/status/status.h>

#include <optional>

#include "net/identity.h"
#include "net/refusal.h"
#include "net/stream.h"
#include "wire/rights.h"

namespace kvtarn::net {

// Servers hang up on a peer that takes longer over it.
inline constexpr Duration kHandshakeTimeout = 5s;

// Connects and says hello. The error is PermissionDenied if the server said no or is not to be trusted, one
// for which IsOtherProtocol holds, or else Unavailable. The address may be a Via, or pinned.
Task<absl::Status> Dial(Stream& stream, std::string address, const Identity& identity);

// After that, if `address` has a host's name: what Actor::Dialled is told. Otherwise nothing.
std::vector<std::string> PinnedAddresses(const Stream& stream, const std::string& address);

// Starts TLS on a connection that the peer opened, if this server uses it.
Task<absl::Status> AcceptTls(Stream& stream, const Identity& identity);

// The server's side, which begins with that. Returns what the peer may do, unless it must go, and
// leaves its greeting in `hello`.
Task<std::optional<Rights>> Admit(Stream& stream, const Identity& identity, Instant listening_since,
                                  wire::Hello& hello);

}  // namespace kvtarn::net
