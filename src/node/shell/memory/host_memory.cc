#include "node/shell/memory/host_memory.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>

#include "base/log.h"
#include "base/memory_limits.h"
#include "base/units.h"

namespace kvtarn::node {

absl::Status CheckMemoryFits(uint64_t memory_bytes, uint64_t held_bytes, const std::filesystem::path& root) {
  // The least and the most that a node takes beside its donation, for its tables (LimitsFor), buffers
  // (BuffersFor) and program. docs/restarts.md has the same figures. To raise the first would stop nodes in
  // the middle of an upgrade.
  const uint64_t own_bytes = memory_bytes / 100 + (64 << 20);
  const uint64_t most_own_bytes = memory_bytes / 100 * 3 + (128 << 20);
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
  for (const MemoryLimit& limit : limits) {
    const uint64_t room = std::min(limit.total_bytes, limit.available_bytes + held_bytes);
    if (memory_bytes + most_own_bytes <= room) continue;
    KVTARN_LOG(kWarn, "the node may run out of memory under load; lower --memory, or give it more",
               {"limit", limit.owner}, {"has", FormatSize(room)},
               {"may_need", FormatSize(memory_bytes + most_own_bytes)});
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::node
