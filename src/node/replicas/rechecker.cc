#include "node/replicas/rechecker.h"

#include <algorithm>

namespace kvtarn::node {
namespace {

constexpr size_t kLongestQueue = 256;

}  // namespace

void Rechecker::Add(ReplicaId id) {
  if (queue_.size() < kLongestQueue && std::ranges::find(queue_, id) == queue_.end()) queue_.push_back(id);
}

bool Rechecker::Step(Instant now) {
  if (queue_.empty()) return false;
  Replica* replica = table_.Find(queue_.front());
  if (replica != nullptr && replica->tier == wire::MEMORY && replica->state >= ReplicaState::kSealed) {
    if (!check_) check_.emplace(table_, *replica);
    PayloadSummer& summer = check_->summer;
    const uint64_t begin = summer.summed_bytes();
    const uint64_t end =
        std::min<uint64_t>(replica->object.grid().Next(begin), replica->object.piece_bytes());
    for (const auto piece : check_->pin.bytes(begin, end - begin)) summer.Add(piece);
    if (end < replica->object.piece_bytes()) return true;
    checked_(now, *replica, summer.sum() == replica->payload_sum, summer.stride_sums());
  }
  check_.reset();
  queue_.pop_front();
  return true;
}

}  // namespace kvtarn::node
