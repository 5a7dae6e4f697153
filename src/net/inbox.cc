#include "net/inbox.h"

namespace kvtarn::net {
namespace {

// A client's share is about a millisecond's work, so one that floods the server delays the others by no more.
constexpr std::array<size_t, kUrgencies> kShareBytes = {4 << 20, 256 << 10, 32 << 10, 32 << 10, 1 << 10};
// Counted for each frame, so that empty ones are bounded too.
constexpr size_t kOverheadBytes = 128;

// Protobuf writes fields in the order of their numbers, so the first byte names the lowest that is present.
Urgency UrgencyOf(std::string_view frame) {
  switch (frame.empty() ? 0 : static_cast<uint8_t>(frame.front()) >> 3) {
    case wire::Message::kReplicationFieldNumber:
      return kReplication;
    case wire::Message::kLookupsFieldNumber:
    case wire::Message::kMapRequestFieldNumber:
      return kNewLookups;
    case wire::Message::kClaimsFieldNumber:
      return kNewPuts;
    default:
      return kWorkUnderWay;
  }
}

}  // namespace

void Inbox::Add(const LinePtr& line, std::string_view frame) {
  // A status is dear, and a queue of them would hold up the nodes' heartbeats.
  const Urgency urgency = line->rights.monitors() ? kMonitoring : UrgencyOf(frame);
  Add(urgency == kReplication && !line->rights.unlimited() ? kNewPuts : urgency, {line, std::string(frame)});
}

// It follows the connection's heartbeats, so that none of them undoes the news.
void Inbox::AddEnd(const LinePtr& line) { Add(kWorkUnderWay, {.line = line, .ended = true}); }

void Inbox::Add(Urgency urgency, Arrival arrival) {
  arrival.line->waiting_bytes[urgency] += arrival.frame.size() + kOverheadBytes;
  std::unique_lock lock(mutex_);
  added_.emplace_back(urgency, std::move(arrival));
  const bool first = added_.size() == 1;
  lock.unlock();
  if (first) wake_();
}

bool Inbox::IsFull(const Line& line) {
  for (size_t urgency = 0; urgency < kUrgencies; ++urgency) {
    if (line.waiting_bytes[urgency] > kShareBytes[urgency]) return true;
  }
  return false;
}

void Inbox::Collect() {
  std::unique_lock lock(mutex_);
  spare_.swap(added_);
  lock.unlock();
  for (auto& [urgency, arrival] : spare_) {
    __builtin_prefetch(arrival.line.get());
    __builtin_prefetch(arrival.frame.data());
    collected_[urgency].push_back(std::move(arrival));
  }
  spare_.clear();
}

Inbox::Arrival Inbox::Take(Urgency urgency) {
  Arrival arrival = std::move(collected_[urgency].front());
  collected_[urgency].pop_front();
  arrival.line->waiting_bytes[urgency] -= arrival.frame.size() + kOverheadBytes;
  return arrival;
}

}  // namespace kvtarn::net
