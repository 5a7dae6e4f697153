#include "client/backlog.h"

namespace kvtarn::client {
namespace {

// A shorter transfer measures the round trip, not the pace, and so little is not worth holding back; unless
// there are very many.
constexpr uint64_t kLeastBytes = 1 << 20;
constexpr int kManyTransfers = 32;
constexpr Duration kMemory = 500ms;

}  // namespace

bool Backlog::Admits(Instant now, uint64_t bytes, Instant deadline, Duration longest) const {
  if (bytes_per_s_ == 0 || (bytes < kLeastBytes && transfers_ < kManyTransfers)) return true;
  const double needed_s = static_cast<double>(outstanding_bytes_ + bytes) / bytes_per_s_;
  // With nothing under way, only trying can correct a pace that is out of date.
  if (outstanding_bytes_ == 0) return needed_s < ToSeconds(deadline - now) || now - timed_at_ > kMemory;
  return needed_s < ToSeconds(std::min((deadline - now) / kSafetyFactor, longest));
}

void Backlog::NoteDelivered(Instant now, const Mark& start, uint64_t bytes) {
  delivered_bytes_ += bytes;
  if ((bytes < kLeastBytes && start.transfers < kManyTransfers) || now <= start.at) return;
  const double pace =
      static_cast<double>(delivered_bytes_ - start.delivered_bytes) / ToSeconds(now - start.at);
  if (pace < bytes_per_s_ && now - timed_at_ < kMemory) return;
  bytes_per_s_ = pace;
  timed_at_ = now;
}

}  // namespace kvtarn::client
