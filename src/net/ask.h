// One question to one server, on a connection of its own: for operators' tools. Blocks; thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include "net/identity.h"
#include "net/refusal.h"
#include "wire/actor.h"
#include "wire/payload.pb.h"

namespace kvtarn::net {

// The first frame that comes back. The error is a refusal (refusal.h), or else Unavailable.
absl::StatusOr<wire::Message> AskMeta(const Address& server, const Identity& identity,
                                      const wire::Message& question, Duration timeout);
absl::StatusOr<wire::NodeMessage> AskNode(const Address& node, const Identity& identity,
                                          const wire::NodeMessage& question, Duration timeout);
// Only the handshake.
absl::Status Greet(const Address& server, const Identity& identity, Duration timeout);

}  // namespace kvtarn::net
