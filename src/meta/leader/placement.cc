#include "meta/leader/placement.h"

#include <algorithm>

namespace kvtarn::meta {
namespace {

constexpr double kMaxCorrection = 2;
constexpr int kDrawsBeforeSearching = 16;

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
  if (several_racks_ && !holders.empty()) {
    if (const auto apart = Draw(fits_apart)) return apart;
  }
  return Draw(fits);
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
    age_sum += static_cast<double>(node.stats.eviction_age_us());
    full_nodes += node.stats.eviction_age_us() > 0;
    if (first_rack == nullptr) first_rack = &node.rack;
    several_racks_ |= node.rack != *first_rack;
  }

  weight_up_to_.clear();
  double total = 0;
  for (uint32_t i = 0; i < fleet_.size(); ++i) {
    const Node& node = fleet_[NodeId{i}];
    const auto age = static_cast<double>(node.stats.eviction_age_us());
    const double correction =
        age == 0 ? kMaxCorrection
                 : std::clamp(age * full_nodes / age_sum, 1 / kMaxCorrection, kMaxCorrection);
    const double capacity =
        static_cast<double>(node.stats.memory_bytes()) + static_cast<double>(node.stats.ssd_bytes());
    if (node.present()) total += capacity * correction;
    weight_up_to_.push_back(total);
  }
}

// Draws by weight until one is accepted. If few would be, it looks at them all, starting anywhere.
std::optional<NodeId> Placement::Draw(absl::FunctionRef<bool(NodeId)> accepts) {
  const auto count = static_cast<uint32_t>(weight_up_to_.size());
  if (count == 0) return std::nullopt;
  for (int draw = 0; draw < kDrawsBeforeSearching; ++draw) {
    const auto drawn = std::ranges::upper_bound(weight_up_to_, random_.Fraction() * weight_up_to_.back());
    const NodeId id{static_cast<uint32_t>(drawn - weight_up_to_.begin())};
    if (Raw(id) < count && accepts(id)) return id;
  }
  const auto start = static_cast<uint32_t>(random_.Below(count));
  for (uint32_t i = 0; i < count; ++i) {
    if (const NodeId id{(start + i) % count}; accepts(id)) return id;
  }
  return std::nullopt;
}

}  // namespace kvtarn::meta
