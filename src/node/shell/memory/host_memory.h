// Whether the machine, and the node's cgroup, have the memory that it is to donate.
//
// A node touches all of its memory at start-up. Without this check, asking for too much would end with the
// kernel killing it, or killing the inference server beside it.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <filesystem>

namespace kvtarn::node {

// InvalidArgument if it could never fit, and ResourceExhausted if it does not just now. `held_bytes` is in
// use but is the node's own to take back. `root` is where /proc and /sys are; what cannot be read there is no
// limit. It only warns if the node can start, but might outgrow a limit.
absl::Status CheckMemoryFits(uint64_t memory_bytes, uint64_t held_bytes,
                             const std::filesystem::path& root = "/");

}  // namespace kvtarn::node
