#include "meta/leader/reads/tree.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::meta {

Member* Tree::Find(NodeId node) {
  const auto found = members_.find(node);
  return found == members_.end() ? nullptr : &found->second;
}

void Tree::Add(NodeId node, ReplicaId copy, Relay parent, bool fixed, Instant now) {
  const ReplicaId parents_copy = parent ? members_.at(*parent).copy : ReplicaId{};
  const bool is_new = members_.emplace(node, Member{copy, parent, parents_copy, fixed, now}).second;
  KVTARN_CHECK(is_new);
}

Relay Tree::Above(const Member& member, Instant now) const {
  if (!member.parent || !(member.fixed || member.IsFilling(now))) return std::nullopt;
  const auto parent = members_.find(*member.parent);
  const bool kept = parent != members_.end() && parent->second.copy == member.parents_copy;
  return kept ? member.parent : std::nullopt;
}

void Tree::Offer(NodeId node, Instant until) {
  Member& member = members_.at(node);
  member.offered_until = std::min(until, member.plan_ends);
  member.kept_until = std::max(member.kept_until, member.offered_until);
  if (!std::exchange(member.listed, true)) offered_.push_back(node);
}

uint32_t Tree::TakeLeaf(Instant now, Instant until) {
  uint32_t leaf = leaves_;
  if (!leaves_taken_.empty() && leaves_taken_.front().first <= now) {
    leaf = leaves_taken_.front().second;
    leaves_taken_.pop_front();
  } else {
    ++leaves_;
  }
  leaves_taken_.emplace_back(until, leaf);
  return leaf;
}

// Nothing here depends on the table's order.
Instant Tree::Sweep(Instant now) {
  Instant used{};
  whole_ = 0;
  absl::erase_if(members_, [&](auto& entry) {
    Member& member = entry.second;
    const bool kept = now < member.kept_until;
    used = std::max(used, member.used);
    member.listed &= kept && member.IsOffered(now);
    whole_ += member.listed && !member.IsFilling(now);
    return !kept;
  });
  std::erase_if(offered_, [&](NodeId node) {
    const Member* member = Find(node);
    return member == nullptr || !member->listed;
  });
  KVTARN_INVARIANT(whole_ <= offered_.size() && offered_.size() <= members_.size());
  return used;
}

}  // namespace kvtarn::meta
