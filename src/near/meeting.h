// How a client finds the node of its own server, and gets its token's region (docs/near-copies.md).
//
// Anybody on the machine can listen under the node's names, and could pass both sides' proofs on. So the
// region does not travel on that connection. The client sends one end of a pair of sockets, which its proof
// names, and the node writes the region to that, with a proof that names the region.
#pragma once

#include <absl/status/statusor.h>

#include "base/token.h"
#include "near/link.h"

namespace kvtarn::near {

// The sockets at which a pool's node listens, in the order in which clients try them: one in the network
// namespace, and one in a folder that a container can be given. With no name, it is whichever node was first.
std::vector<std::string> MeetingPlaces(PoolId pool, std::string_view node_name);

// ---- The client's side ----

struct Met {
  std::shared_ptr<Link> link;
  net::Fd region;
};

// NotFound if there is no node here, or it has no region for this client. Any other error is worth a line in
// the log. A client whose ranks share their fetches gives the room that they need as `least_bytes`.
net::Task<absl::StatusOr<Met>> MeetNode(PoolId pool, std::string node_name, Credential credential,
                                        uint64_t least_bytes);

// ---- The node's side ----

// A caller that has proved its token.
struct Guest {
  std::shared_ptr<Link> link;
  std::string pool_token;  // Empty if the pool has none.
  Credential credential;
  uint64_t least_bytes = 0;

  // Returns whether the region has been sent. Without one, it tells the guest that it gets none.
  bool Answer(const net::Fd* region);

  std::string transcript;
  net::Fd letterbox;
};

// Nothing if the caller has none of these tokens, means another pool, or takes too long.
net::Task<std::optional<Guest>> GreetCaller(Local::socket socket, PoolId pool,
                                            std::vector<std::string> pool_tokens);

}  // namespace kvtarn::near
