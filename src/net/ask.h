// One question to one server, for operators' tools. Blocks; thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "net/identity.h"
#include "net/refusal.h"
#include "wire/actor.h"
#include "wire/payload.pb.h"

namespace kvtarn::net {

// Connections to nodes that stay open between questions, on up to half of the process's descriptors.
class KeptConnections {
 public:
  KeptConnections();
  ~KeptConnections();

  // As AskNode below. It dials only if it has no connection to the node, or that one has ended.
  absl::StatusOr<wire::NodeMessage> AskNode(const Address& node, const Identity& identity,
                                            const wire::NodeMessage& question, Duration timeout);

 private:
  struct Shelf;
  std::unique_ptr<Shelf> shelf_;
};

// Each of these has a connection of its own. The answer is the first frame that comes back. The error is a
// refusal (refusal.h), or else Unavailable. Even with no answer, `pinned` gets what Actor::Dialled is told.
absl::StatusOr<wire::Message> AskMeta(const Address& server, const Identity& identity,
                                      const wire::Message& question, Duration timeout,
                                      std::vector<Address>* pinned = nullptr);
absl::StatusOr<wire::NodeMessage> AskNode(const Address& node, const Identity& identity,
                                          const wire::NodeMessage& question, Duration timeout);
// Only the handshake.
absl::Status Greet(const Address& server, const Identity& identity, Duration timeout);

}  // namespace kvtarn::net
