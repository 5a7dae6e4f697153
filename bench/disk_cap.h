// A slow disk for each of several processes: the kernel's own throttle on a disk that they share.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <cstdint>
#include <string>

#include "net/socket.h"

namespace kvtarn::bench {

// From now on the process reads at most so many bytes a second from the disk that holds `folder`, and writes
// as many. It is moved into a control group of its own, which goes once the result is closed and the process
// has ended. Needs root.
absl::StatusOr<net::Fd> CapDisk(pid_t process, const std::string& folder, uint64_t bytes_per_s);

}  // namespace kvtarn::bench
