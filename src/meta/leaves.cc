#include "meta/leaves.h"

#include <algorithm>

namespace kvtarn::meta {
namespace {

// Time for the asker to stop its servers, and for the pool to notice. From then on their absence says no.
constexpr Duration kTerm = 10s;
// Enough for every node of the largest pool to ask at once.
constexpr size_t kMostBytes = 1 << 20;

}  // namespace

void Leaves::Receive(Instant now, const wire::Leave& leave) {
  const auto same = [&](const Entry& entry) { return entry.leave.id() == leave.id(); };
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.until <= now || (same(entry) && leave.servers().empty());
  });
  if (leave.servers().empty()) return;
  if (const auto known = std::ranges::find_if(entries_, same); known != entries_.end()) {
    known->until = now + kTerm;
    return;
  }
  size_t bytes = leave.ByteSizeLong();
  for (const Entry& entry : entries_) bytes += entry.leave.ByteSizeLong();
  if (bytes <= kMostBytes) entries_.push_back({leave, now + kTerm});
}

void Leaves::Report(Instant now, wire::MetaStatus& status) const {
  for (const Entry& entry : entries_) {
    if (now < entry.until) *status.add_leaves() = entry.leave;
  }
}

}  // namespace kvtarn::meta
