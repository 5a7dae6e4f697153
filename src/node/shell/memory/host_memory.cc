#include "node/shell/memory/host_memory.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "base/memory_limits.h"
#include "base/units.h"

namespace kvtarn::node {

absl::Status CheckMemoryFits(uint64_t memory_bytes, uint64_t held_bytes, const std::filesystem::path& root) {
  // The most that a node takes beside its donation, for its tables (LimitsFor), buffers (BuffersFor) and
  // program. docs/restarts.md and the chart have the same figures.
  const uint64_t own_bytes = memory_bytes / 100 * 3 + (128 << 20);
  const std::string asked =
      absl::StrFormat("--memory asks for %s, and the node needs %s more for itself, but ",
                      FormatSize(memory_bytes), FormatSize(own_bytes));
  const std::vector<MemoryLimit> limits = MemoryLimits(root);
  for (const MemoryLimit& limit : limits) {
    if (memory_bytes + own_bytes <= limit.total_bytes) continue;
    return absl::InvalidArgumentError(
        absl::StrCat(asked, limit.owner, " has only ", FormatSize(limit.total_bytes)));
  }
  for (const MemoryLimit& limit : limits) {
    if (memory_bytes + own_bytes <= limit.available_bytes + held_bytes) continue;
    return absl::ResourceExhaustedError(
        absl::StrCat(asked, limit.owner, " has only ", FormatSize(limit.available_bytes + held_bytes),
                     " available; lower --memory, or stop what is using the rest"));
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::node
