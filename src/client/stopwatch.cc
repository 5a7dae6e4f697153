#include "client/stopwatch.h"

namespace kvtarn::client {

void Stopwatch::WaitsFor(Instant now, Cause cause) {
  now = std::max(now, charged_until_);
  (cause_ == kTransfers ? unclaimed_ : report_.*cause_) += now - std::exchange(charged_until_, now);
  cause_ = cause;
}

void Stopwatch::TransferEnded(Instant now, const KnownNode& node, bool from_ssd, Instant pulled_at) {
  WaitsFor(now, cause_);
  const Duration reading = std::min(unclaimed_, now - std::min(pulled_at, now));
  report_.queue += std::exchange(unclaimed_, {}) - reading;
  (from_ssd ? report_.ssd : report_.memory) += reading;
  if (const Duration total = by_node_[&node] += reading; total > report_.slowest_node_time) {
    report_.slowest_node_time = total;
    slowest_ = &node;
  }
}

RestoreReport Stopwatch::Stop(Instant now) {
  WaitsFor(now, cause_);
  report_.queue += std::exchange(unclaimed_, {});
  if (slowest_ != nullptr) report_.slowest_node = slowest_->address;
  return std::move(report_);
}

}  // namespace kvtarn::client
