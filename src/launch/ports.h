// Loopback ports for servers that are yet to start, and that must find them free again when they restart.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

namespace kvtarn::launch {

// Addresses on which nothing listens. They lie below the ports that the kernel gives to outgoing connections,
// and this user's calls hand them out in rotation, so that none is given twice until twenty thousand others
// have been. Hence neither a pool that starts at the same moment nor one that starts while these servers are
// down takes them.
absl::StatusOr<std::vector<std::string>> FreeAddresses(size_t count);

// Whether a connection to this loopback address is accepted.
bool IsListening(const std::string& address);

}  // namespace kvtarn::launch
