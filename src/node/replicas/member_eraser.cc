#include "node/replicas/member_eraser.h"

#include "base/probe.h"
#include "base/timing.h"
#include "node/replicas/erased_members.h"

namespace kvtarn::node {
namespace {

// Transfers wait for a step, which ends with the first replica that it erases in memory.
constexpr int kReplicasTriedPerStep = 64;
constexpr Duration kStepPeriod = 2ms;

// By difference, so that it vouches for no damage elsewhere.
Checksum SumAfter(const Pin& pin, MemberSet members) {
  const Object& run = pin.replica().object;
  Checksum sum = pin.replica().payload_sum;
  for (uint32_t place = 0; place < run.member_count; ++place) {
    if ((members & OnlyMember(place)) == 0) continue;
    const uint64_t offset = uint64_t{place} * run.stride();
    const Checksum before = PayloadSum(AsConst(pin.bytes(offset, run.stride())), offset, run.grid());
    sum = Checksum{sum.high - before.high, sum.low - before.low} + SumOfZeros(run, place);
  }
  return sum;
}

}  // namespace

void MemberEraser::Drop(Instant now, Replica& replica, MemberSet members, Duration leased_for) {
  members &= FirstMembers(replica.object.member_count) & ~replica.dropped;
  if (members == 0) return;
  replica.dropped |= members;
  if (KVTARN_MUTANT("members_not_erased")) return;
  leased_.emplace(now + Guarded(leased_for), std::pair(replica.id, members));
}

void MemberEraser::Restored(const Replica& replica) {
  if (const MemberSet left = replica.dropped & ~replica.erased) restored_.emplace_back(replica.id, left);
}

bool MemberEraser::Erase(Replica& replica, MemberSet members) {
  if (replica.state != ReplicaState::kPublished) return false;
  if (replica.tier == wire::SSD) return on_ssd_(replica, members);
  if (replica.pins > 0) return false;
  KVTARN_REACHED("members_erased_in_memory");
  const Pin pin(table_, replica);
  replica.payload_sum = SumAfter(pin, members);
  replica.erased |= members;
  ZeroMembers(replica.object, members, pin.bytes(0, replica.object.piece_bytes()));
  return true;
}

Instant MemberEraser::Poll(Instant now) {
  for (const auto& each : std::exchange(restored_, {})) leased_.emplace(now + Guarded(max_lease_), each);
  while (!leased_.empty() && leased_.begin()->first <= now) {
    const auto [replica, members] = leased_.extract(leased_.begin()).mapped();
    due_[replica] |= members;
  }
  const size_t tries = now < next_step_ ? 0 : std::min<size_t>(kReplicasTriedPerStep, due_.size());
  for (size_t tried = 0; tried < tries; ++tried) {
    next_step_ = now + kStepPeriod;
    auto next = due_.upper_bound(last_);
    if (next == due_.end()) next = due_.begin();
    last_ = next->first;
    Replica* replica = table_.Find(last_);
    if (replica != nullptr && !Erase(*replica, next->second)) continue;
    due_.erase(next);
    if (replica != nullptr && replica->tier == wire::MEMORY) break;
  }
  return std::min(leased_.empty() ? kNever : leased_.begin()->first, due_.empty() ? kNever : next_step_);
}

}  // namespace kvtarn::node
