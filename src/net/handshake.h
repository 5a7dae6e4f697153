// The first exchange on every connection: TLS if the pool uses it, the protocol's version, and a credential.
// Afterwards the stream knows which version the two sides agreed on.
#pragma once

#include <absl/status/status.h>

#include <optional>

#include "net/identity.h"
#include "net/stream.h"
#include "wire/rights.h"

namespace kvtarn::net {

// Servers hang up on a peer that takes longer over it.
inline constexpr Duration kHandshakeTimeout = 5s;

// Connects and says hello. The error is PermissionDenied if the server said no or is not to be trusted, and
// otherwise Unavailable. The address may be a Via. With `only_version`, no other is offered.
Task<absl::Status> Dial(Stream& stream, std::string address, const Identity& identity,
                        uint32_t only_version = 0);

// Starts TLS on a connection that the peer opened, if this server uses it.
Task<absl::Status> AcceptTls(Stream& stream, const Identity& identity);

// The newest version in which this server can talk to another.
using VersionWith = std::function<uint32_t(const std::string& server)>;

// The server's side, which begins with that. Returns what the peer may do, unless it must go, and
// leaves its greeting in `hello`. A peer that asks to be passed on gets no version that the far server lacks.
Task<std::optional<Rights>> Admit(Stream& stream, const Identity& identity, wire::Hello& hello,
                                  VersionWith version_with = nullptr);

}  // namespace kvtarn::net
