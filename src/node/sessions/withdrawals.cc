#include "node/sessions/withdrawals.h"

#include "base/probe.h"

namespace kvtarn::node {

void Withdrawals::Begin(Instant now, const Address& from, const wire::Withdrawal& request) {
  const auto in_scope = [&](const auto& removed) {
    return sessions_.Accept(from, request.scope(), FromWire(removed.key()));
  };
  if (request.removed().empty() || !std::ranges::all_of(request.removed(), in_scope)) return;
  for (const auto& removed : request.removed()) {
    for (const ReplicaId id : table_.BornBefore(FromWire(removed.key()), FromWire(removed.cutoff()))) {
      if (Replica* replica = table_.Find(id)) Withdraw(now, *replica);
    }
  }
  unanswered_[request.scope().shard()] = request;
}

void Withdrawals::Withdraw(Instant now, Replica& replica) {
  if (replica.state < ReplicaState::kSealed) {
    KVTARN_REACHED("write_ended_by_withdrawal");
    return (replica.tier == wire::SSD ? ssd_.reservation_queue(replica.drive) : reservation_queue_)
        .Cancel(replica);
  }
  if (!std::exchange(replica.withdrawn, true)) verdict_poller_.Add(now, replica.id);
  if (replica.catalogued) ssd_.store(replica.drive).Withdraw(replica.id);
}

void Withdrawals::Poll() {
  absl::erase_if(unanswered_, [&](const auto& entry) {
    const wire::Withdrawal& request = entry.second;
    const Key key = FromWire(request.removed(0).key());
    if (!sessions_.IsOpen(key)) return true;
    const auto durable = [&](const auto& removed) { return IsDurable(removed); };
    if (!std::ranges::all_of(request.removed(), durable) && !KVTARN_MUTANT("withdrawal_not_durable"))
      return false;
    sessions_.TellLeaderOf(key, &wire::Message::add_withdrawn).set_id(request.id());
    return true;
  });
}

bool Withdrawals::IsDurable(const wire::Withdrawal::Removed& removed) const {
  const std::vector<ReplicaId> ids = table_.BornBefore(FromWire(removed.key()), FromWire(removed.cutoff()));
  return std::ranges::none_of(ids, [&](ReplicaId id) {
    const Replica* replica = table_.Find(id);
    return replica != nullptr ? replica->catalogued : table_.Lingers(id);
  });
}

}  // namespace kvtarn::node
