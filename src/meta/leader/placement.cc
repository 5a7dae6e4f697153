#include "meta/leader/placement.h"

#include <algorithm>

namespace kvtarn::meta {
namespace {

constexpr double kMaxCorrection = 2;
// So that a node which is one large object behind does not get the next thousand small ones.
constexpr uint32_t kLeastTurnBytes = 1 << 20;

}  // namespace

std::optional<NodeId> Placement::Choose(uint32_t size_bytes, std::span<const NodeId> holders,
                                        absl::FunctionRef<bool(NodeId)> suits) {
  if (weighed_version_ != fleet_.version()) Reweigh();
  const auto fits = [&](NodeId id) {
    const Node& node = fleet_[id];
    return node.takes_replicas() && node.stats.memory_bytes() >= size_bytes &&
           std::ranges::find(holders, id) == holders.end() && suits(id);
  };
  const auto fits_apart = [&](NodeId id) {
    const std::string& rack = fleet_[id].rack;
    const auto shares_rack = [&](NodeId holder) { return fleet_[holder].rack == rack; };
    return (rack.empty() || std::ranges::none_of(holders, shares_rack)) && fits(id);
  };
  const auto best = [&](const auto& accepts) {
    const auto brisk = NextInTurn(size_bytes, [&](NodeId id) { return !fleet_[id].slow && accepts(id); });
    return brisk ? brisk : NextInTurn(size_bytes, accepts);
  };
  const auto apart = several_racks_ && !holders.empty() ? best(fits_apart) : std::nullopt;
  return apart ? apart : best(fits);
}

void Placement::Reweigh() {
  weighed_version_ = fleet_.version();
  double age_sum = 0;
  double full_nodes = 0;
  const std::string* first_rack = nullptr;
  several_racks_ = false;
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    const Node& node = fleet_[NodeId{i}];
    if (!node.takes_replicas()) continue;
    if (first_rack == nullptr) first_rack = &node.rack;
    several_racks_ |= node.rack != *first_rack;
    if (node.slow) continue;  // It is given nothing, so its age says nothing.
    age_sum += static_cast<double>(node.stats.eviction_age_us());
    full_nodes += node.stats.eviction_age_us() > 0;
  }

  shares_.resize(fleet_.size());
  turns_.clear();
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    const Node& node = fleet_[NodeId{i}];
    const auto age = static_cast<double>(node.stats.eviction_age_us());
    const double correction =
        age == 0 || age_sum == 0 ? kMaxCorrection
                                 : std::clamp(age * full_nodes / age_sum, 1 / kMaxCorrection, kMaxCorrection);
    if (!node.present() || node.capacity_bytes() == 0) continue;
    Share& share = shares_[i];
    share.weight = node.capacity_bytes() * correction;
    // A newcomer is owed nothing, and each server fits it in somewhere else.
    if (share.due < latest_turn_ || share.due == 0)
      share.due = latest_turn_ + random_.Fraction() * kLeastTurnBytes / share.weight;
    turns_.emplace(share.due, NodeId{i});
  }
}

std::optional<NodeId> Placement::NextInTurn(uint32_t size_bytes, absl::FunctionRef<bool(NodeId)> accepts) {
  const auto turn = std::ranges::find_if(turns_, [&](const auto& each) { return accepts(each.second); });
  if (turn == turns_.end()) return std::nullopt;
  const NodeId id = turn->second;
  turns_.erase(turn);
  Share& share = shares_[Raw(id)];
  latest_turn_ = std::max(latest_turn_, share.due);
  // A little unevenness keeps the order changing, so that no two nodes always hold the same objects.
  share.due =
      latest_turn_ + std::max(size_bytes, kLeastTurnBytes) * (0.9 + 0.2 * random_.Fraction()) / share.weight;
  turns_.emplace(share.due, id);
  return id;
}

}  // namespace kvtarn::meta
