#include "node/withdrawals.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostUnanswered = 4096;  // The leaders repeat the rest.

}  // namespace

void Withdrawals::Begin(Instant now, const wire::Withdrawal& request) {
  const Name name{FromWire(request.key()), FromWire(request.horizon())};
  for (const ReplicaId id : table_.BornBefore(name.first, name.second)) {
    if (Replica* replica = table_.Find(id)) Withdraw(now, *replica);
  }
  if (unanswered_.size() < kMostUnanswered) unanswered_.insert(name);
}

void Withdrawals::Withdraw(Instant now, Replica& replica) {
  if (replica.state < ReplicaState::kSealed) {
    KVTARN_REACHED("write_ended_by_withdrawal");
    return (replica.tier == wire::SSD ? ssd_.intake() : intake_).Cancel(replica);
  }
  if (!std::exchange(replica.withdrawn, true)) inquiries_.Add(now, replica.id);
  if (replica.catalogued) ssd_.store().Withdraw(replica.id);
}

void Withdrawals::Poll() {
  absl::erase_if(unanswered_, [&](const Name& name) {
    if (!attachments_.IsOpen(name.first)) return true;
    if (!IsDurable(name) && !KVTARN_MUTANT("withdrawal_not_durable")) return false;
    ToWire(name.second, attachments_.Tell(name.first, &wire::Message::add_withdrawn).mutable_horizon());
    return true;
  });
}

bool Withdrawals::IsDurable(const Name& name) const {
  return std::ranges::none_of(table_.BornBefore(name.first, name.second), [&](ReplicaId id) {
    const Replica* replica = table_.Find(id);
    return replica != nullptr ? replica->catalogued : table_.Lingers(id);
  });
}

}  // namespace kvtarn::node
