// One question to one server, on a connection of its own: for operators' tools. Blocks; thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include "net/identity.h"
#include "wire/actor.h"

namespace kvtarn::net {

// The first frame that comes back. The error is PermissionDenied if the server rejected the handshake, and
// otherwise Unavailable.
//
// A server ignores what it does not know. So for a question that came with a version of the protocol, give
// that as `since_version`: an older server is then not asked, and the error is FailedPrecondition.
absl::StatusOr<wire::Message> AskMeta(const Address& server, const Identity& identity,
                                      const wire::Message& question, Duration timeout,
                                      uint32_t since_version = 0);
absl::StatusOr<wire::NodeMessage> AskNode(const Address& node, const Identity& identity,
                                          const wire::NodeMessage& question, Duration timeout,
                                          uint32_t since_version = 0);

}  // namespace kvtarn::net
