#include "client/known_nodes.h"

#include "base/probe.h"
#include "wire/unreachable.h"

namespace kvtarn::client {
namespace {

constexpr size_t kMostNodes = 1 << 15;

}  // namespace

KnownNode& KnownNodes::operator[](const Address& address) {
  const auto [it, added] = nodes_.try_emplace(address);
  if (added) it->second = {.address = address};
  return it->second;
}

void KnownNodes::Trim() {
  if (nodes_.size() <= kMostNodes) return;
  failed_.clear();
  nodes_.clear();
}

void KnownNodes::NoteFailure(Instant now, KnownNode& node) {
  node.record.Note(now, Ending::kBroke, timing_);
  if (!std::exchange(node.unreachable, !KVTARN_MUTANT("unreachable_node_forgotten"))) node.tried_at = now;
  std::erase_if(failed_, [&](const KnownNode* each) {
    return each == &node || (!each->unreachable && each->record.failed_at() <= now - timing_.node_absent);
  });
  if (std::ssize(failed_) == kMostUnreachableNodes) {
    StopAvoiding(failed_.front()->address);
    failed_.erase(failed_.begin());
  }
  failed_.push_back(&node);
}

void KnownNodes::StopAvoiding(const Address& address) {
  const auto found = nodes_.find(address);
  if (found == nodes_.end()) return;
  found->second.unreachable = found->second.failed_probe = false;
  found->second.record.NoteRecovery();
}

std::vector<Address> KnownNodes::Failed(Instant now) const {
  std::vector<Address> addresses;
  for (const KnownNode* node : failed_) {
    if (node->record.failed_at() > now - timing_.node_absent) addresses.push_back(node->address);
  }
  return addresses;
}

}  // namespace kvtarn::client
