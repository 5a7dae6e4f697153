// Cutting a process off from the others on this machine, with nftables. It takes root.
#pragma once

#include <absl/status/status.h>
#include <sys/types.h>

namespace kvtarn::bench {

// Moves this process, and those that it starts later, to a network of their own with only a loopback
// interface, so that the machine's firewall is never touched.
absl::Status EnterPrivateNetwork();

// Drops every packet to and from the ports that the process has now. It can still open new connections.
absl::Status CutOff(pid_t pid);
absl::Status Reconnect();

}  // namespace kvtarn::bench
