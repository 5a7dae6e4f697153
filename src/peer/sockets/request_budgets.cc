#include "peer/sockets/request_budgets.h"

namespace kvtarn {
namespace {

constexpr Duration kTimePerByte = Duration(1s) / RequestBudgets::kHeaderBytesPerSecond;
constexpr Duration kSavedTime = kTimePerByte * RequestBudgets::kSavedBytes;

}  // namespace

void RequestBudgets::Charge(Instant now, uint64_t token, uint64_t header_bytes, uint64_t payload_bytes) {
  const Instant richest = now - kSavedTime;
  if (now >= sweep_at_) {
    sweep_at_ = now + kSavedTime;
    absl::erase_if(paid_at_, [&](const auto& entry) { return entry.second <= richest; });
  }
  const int64_t bytes =
      static_cast<int64_t>(header_bytes) - static_cast<int64_t>(payload_bytes / kPayloadPerHeaderByte);
  paid_at_.insert_or_assign(token, std::max(PaidAt(token), richest) + kTimePerByte * bytes);
}

Instant RequestBudgets::Poll(Instant now, absl::FunctionRef<void(ConnectionId)> resume) {
  Instant again_at = kNever;
  for (auto it = lines_.begin(); it != lines_.end();) {
    auto& [token, line] = *it;
    if (PaidAt(token) <= now) {
      resume(line.front());
      line.pop_front();
    }
    if (!line.empty()) again_at = std::min(again_at, std::max(PaidAt(token), now));
    it = line.empty() ? lines_.erase(it) : std::next(it);
  }
  return again_at;
}

Instant RequestBudgets::PaidAt(uint64_t token) const {
  const auto found = paid_at_.find(token);
  return found == paid_at_.end() ? Instant::min() : found->second;
}

}  // namespace kvtarn
