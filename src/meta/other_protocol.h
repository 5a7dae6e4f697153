// Keeps a metadata server out of a pool that is running with another protocol.
//
// Servers that cannot talk still share etcd. Each would take the others for dead, and their shards from them.
#pragma once

#include <absl/status/status.h>

#include <string>

#include "net/identity.h"

namespace kvtarn::meta {

// Fails if a server that etcd's record lists answers in another protocol. It writes nothing, and blocks for a
// moment if one is silent.
absl::Status CheckNoServerOfOtherProtocol(const std::string& record, const net::Identity& identity);

}  // namespace kvtarn::meta
