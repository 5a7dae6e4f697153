#include "meta/leader/writes/warnings.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxWarnings = 32'768;
constexpr size_t kMostInAWarning = 32;  // Of each kind.

// Returns whether any was new.
bool Merge(std::span<const NodeId> nodes, std::vector<NodeId>& into) {
  const size_t before = into.size();
  for (const NodeId node : nodes) {
    if (std::ranges::count(into, node) == 0) into.push_back(node);
  }
  return into.size() > before;
}

// The earliest make way.
void KeepLatest(std::span<const NodeId> nodes, std::vector<NodeId>& kept) {
  Merge(nodes.last(std::min(nodes.size(), kMostInAWarning)), kept);
  if (kept.size() > kMostInAWarning) kept.erase(kept.begin(), kept.end() - kMostInAWarning);
}

}  // namespace

void Warnings::Add(Instant until, const Key& key, const std::vector<NodeId>& avoid_nodes,
                   const std::vector<NodeId>& unreachable_nodes) {
  if ((avoid_nodes.empty() && unreachable_nodes.empty()) || expiries_.size() >= kMaxWarnings) return;
  Warning& warning = warnings_[key];
  KeepLatest(avoid_nodes, warning.avoid_nodes);
  KeepLatest(unreachable_nodes, warning.unreachable_nodes);
  warning.until = until;
  expiries_.Set(until, key);
}

std::optional<Writer> Warnings::Warn(const Writer& writer) const {
  if (warnings_.empty()) return std::nullopt;
  std::optional<Writer> warned;
  bool news = false;
  for (uint32_t place = 0; place < writer.wanted.key_count(); ++place) {
    const auto found = warnings_.find(writer.wanted.KeyAt(place));
    if (found == warnings_.end()) continue;
    if (!warned) warned = writer;
    news |= Merge(found->second.avoid_nodes, warned->avoid_nodes);
    news |= Merge(found->second.unreachable_nodes, warned->unreachable_nodes);
  }
  return news ? warned : std::nullopt;
}

void Warnings::Expire(Instant now) {
  while (const std::optional<Key> key = expiries_.TakeDue(now)) {
    const auto found = warnings_.find(*key);
    if (found != warnings_.end() && found->second.until <= now) warnings_.erase(found);
  }
}

}  // namespace kvtarn::meta
