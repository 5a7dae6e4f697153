// One question to one server, on a connection of its own: for operators' tools. Blocks; thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include "net/identity.h"
#include "wire/actor.h"

namespace kvtarn::net {

// The first frame that comes back. The error is PermissionDenied if the server rejected the handshake, and
// otherwise Unavailable.
absl::StatusOr<wire::Message> AskMeta(const Address& server, const Identity& identity,
                                      const wire::Message& question, Duration timeout);
absl::StatusOr<wire::NodeMessage> AskNode(const Address& node, const Identity& identity,
                                          const wire::NodeMessage& question, Duration timeout);

}  // namespace kvtarn::net
