#include "node/rechecker.h"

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
  if (!check_) {
    Replica* replica = table_.Find(queue_.front());
    if (replica == nullptr || replica->readable_bytes < replica->object.size_bytes) {
      Finish(now, std::nullopt);
      return true;
    }
    check_ = std::make_unique<Check>(
        Check{Pin(table_, *replica), open_(now, *replica), PayloadSummer(0, replica->object.size_bytes)});
  }

  if (check_->unsummed.empty()) {
    Reading::Slice slice = check_->reading->Next(now);
    if (slice.status != wire::OK) {
      Finish(now, slice.status == wire::DAMAGED ? std::optional(false) : std::nullopt);
      return true;
    }
    if (slice.bytes.empty()) return false;
    check_->unsummed = std::move(slice.bytes);
  }
  for (const auto piece : Slice(check_->unsummed, 0, kBlockBytes)) check_->summer.Add(piece);
  check_->unsummed = Slice(check_->unsummed, kBlockBytes, kMaxObjectBytes);

  const Replica& replica = check_->pin.replica();
  if (check_->summer.summed_bytes() == replica.object.size_bytes) {
    Finish(now, check_->summer.sum() == replica.payload_sum);
  }
  return true;
}

void Rechecker::Finish(Instant now, std::optional<bool> sound) {
  check_.reset();
  Replica* replica = table_.Find(queue_.front());
  queue_.pop_front();
  if (replica != nullptr && sound) checked_(now, *replica, *sound);
}

}  // namespace kvtarn::node
