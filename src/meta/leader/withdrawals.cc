#include "meta/leader/withdrawals.h"

#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxAwaited = 256;
// A client that still waits has repeated itself twice by then.
constexpr int kResendsOfPatience = 12;

}  // namespace

void Withdrawals::Await(const Key& key, Birth horizon, const Caller& remover) {
  if (awaited_.size() >= kMaxAwaited && !awaited_.contains({key, horizon}))
    return Defer(tenure_.commons().outbox, remover.peer, remover.tag, wire::Deferral::OVERLOADED);
  Awaited& awaited = awaited_.try_emplace({key, horizon}, Awaited{.repeat_at = tenure_.now()}).first->second;
  awaited.remover = remover;
  awaited.give_up_at = tenure_.now() + kResendsOfPatience * tenure_.timing().resend;
}

void Withdrawals::Withdrawn(Slot from, const wire::Withdrawal& answer) {
  const auto found = awaited_.find({FromWire(answer.key()), FromWire(answer.horizon())});
  if (found == awaited_.end()) return;
  found->second.answered.resize(tenure_.fleet().size());
  found->second.answered[Raw(attachments_.NodeIdOf(from))] = true;
}

bool Withdrawals::Covers(const Object& object) const {
  const auto later = awaited_.upper_bound({object.key, object.birth()});
  return later != awaited_.end() && later->first.first == object.key;
}

Instant Withdrawals::Poll() {
  const Instant now = tenure_.now();
  Instant next = kNever;
  for (auto each = awaited_.begin(); each != awaited_.end();) {
    auto& [name, awaited] = *each;
    const bool complete = IsComplete(awaited);
    if (complete) tenure_.Answer<wire::Done>(awaited.remover);
    if (complete || now >= awaited.give_up_at) {
      each = awaited_.erase(each);
      continue;
    }
    if (now >= awaited.repeat_at) Ask(name, awaited);
    next = std::min({next, awaited.repeat_at, awaited.give_up_at});
    ++each;
  }
  return next;
}

// A node that is present but not yet attached owes its answer too.
bool Withdrawals::Owes(const Awaited& awaited, NodeId node) const {
  const bool answered = Raw(node) < awaited.answered.size() && awaited.answered[Raw(node)];
  return !answered && tenure_.fleet()[node].present();
}

bool Withdrawals::IsComplete(Awaited& awaited) const {
  if (KVTARN_MUTANT("remove_confirmed_early")) return true;
  const Fleet& fleet = tenure_.fleet();
  for (uint32_t i = 0; i < fleet.size(); ++i, awaited.laggard = (awaited.laggard + 1) % fleet.size()) {
    if (Owes(awaited, NodeId{awaited.laggard})) return false;
  }
  return fleet.KnowsWhoIsAbsent();
}

// One Remove is as many answers as there are nodes, so it yields to all else.
void Withdrawals::Ask(const Name& name, Awaited& awaited) {
  const bool admitted = tenure_.Admits(Tenure::Priority::kBackground);
  awaited.repeat_at = tenure_.now() + (admitted ? tenure_.timing().resend : tenure_.timing().copy_heartbeat);
  for (uint32_t node = 0; admitted && node < tenure_.fleet().size(); ++node) {
    const std::optional<Slot> slot = attachments_.OpenOf(NodeId{node});
    if (!slot || !Owes(awaited, NodeId{node})) continue;
    auto& withdrawal = attachments_.Tell<wire::Withdrawal>(*slot);
    ToWire(name.first, withdrawal.mutable_key());
    ToWire(name.second, withdrawal.mutable_horizon());
  }
}

}  // namespace kvtarn::meta
