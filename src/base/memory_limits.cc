#include "base/memory_limits.h"

#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include <fstream>
#include <optional>

namespace kvtarn {
namespace {

namespace fs = std::filesystem;

// The names of a cgroup's files and counters, in the two versions of that interface.
struct CgroupFiles {
  const char* mount;
  const char* limit;
  const char* usage;
  const char* active_cache;
  const char* inactive_cache;
};
constexpr CgroupFiles kVersion1{"sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes",
                                "total_active_file", "total_inactive_file"};
constexpr CgroupFiles kVersion2{"sys/fs/cgroup", "memory.max", "memory.current", "active_file",
                                "inactive_file"};

// The number that follows `label` in the file or, with no label, that begins it.
std::optional<uint64_t> NumberIn(const fs::path& path, const std::string& label = "") {
  std::ifstream file(path);
  for (std::string word; word != label && file >> word;) {
  }
  uint64_t number;
  return file >> number ? std::optional(number) : std::nullopt;
}

// A group's ancestors limit it too. In a container the mount may begin part of the way down the path, and
// then the container's own group is the top one.
void AddCgroups(const fs::path& root, const CgroupFiles& files, fs::path group,
                std::vector<MemoryLimit>& limits) {
  for (;; group = group.parent_path()) {
    const fs::path folder = root / files.mount / group.relative_path();
    if (const std::optional<uint64_t> total = NumberIn(folder / files.limit)) {
      const uint64_t used = NumberIn(folder / files.usage).value_or(0);
      const uint64_t cache = NumberIn(folder / "memory.stat", files.active_cache).value_or(0) +
                             NumberIn(folder / "memory.stat", files.inactive_cache).value_or(0);
      const uint64_t taken = std::min(*total, used - std::min(used, cache));
      limits.push_back(
          {absl::StrFormat("its cgroup (%s)", (folder / files.limit).string()), *total, *total - taken});
    }
    if (!group.has_relative_path()) return;
  }
}

}  // namespace

std::vector<MemoryLimit> MemoryLimits(const fs::path& root) {
  std::vector<MemoryLimit> limits;
  if (const std::optional<uint64_t> total = NumberIn(root / "proc/meminfo", "MemTotal:")) {
    const uint64_t available = NumberIn(root / "proc/meminfo", "MemAvailable:").value_or(*total);
    limits.push_back({"this machine", *total * 1024, available * 1024});
  }
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3 || !(fields[1].empty() || fields[1] == "memory")) continue;
    AddCgroups(root, fields[1].empty() ? kVersion2 : kVersion1, fields[2], limits);
  }
  return limits;
}

}  // namespace kvtarn
