// How much memory the machine, and each cgroup of this process, has. Past that the kernel kills a process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace kvtarn {

struct MemoryLimit {
  std::string owner;  // As in "this machine has".
  uint64_t total_bytes;
  uint64_t available_bytes;  // With the page cache that the kernel would drop.
};

// `root` is where /proc and /sys are. What cannot be read there is no limit.
std::vector<MemoryLimit> MemoryLimits(const std::filesystem::path& root = "/");

}  // namespace kvtarn
