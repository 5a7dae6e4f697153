#include "node/evictor.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostProposals = 4096;
// Bounds one turn's work, and so how long the data path can be kept waiting.
constexpr int kMostStepsPerPoll = 512;

}  // namespace

void Evictor::Published(Replica& replica, Instant now) {
  recency_.Used(replica, now);
  recency_.Insert(replica);
}

void Evictor::Kept(Replica& replica, const wire::Verdict& verdict, Instant now) {
  if (!Withdraw(replica.id)) return;
  silent_.erase(attachments_.LeaderOf(replica.object.key));
  recency_.Used(replica, now - FromMicros(verdict.idle_us()));
  SetAside(replica, now + std::clamp<Duration>(FromMicros(verdict.retry_after_us()), 1ms, timing_.grace));
}

void Evictor::Forget(const Replica& replica) {
  recency_.Remove(replica);
  if (Withdraw(replica.id)) silent_.erase(attachments_.LeaderOf(replica.object.key));
}

bool Evictor::Withdraw(ReplicaId id) {
  const auto it = proposals_.find(id);
  if (it == proposals_.end()) return false;
  expected_bytes_ -= it->second.expected_bytes;
  proposals_.erase(it);
  return true;
}

Instant Evictor::Poll(Instant now, const Shortfall& shortfall) {
  int steps = kMostStepsPerPoll;
  for (; !aside_.empty() && aside_.begin()->first <= now && steps > kMostStepsPerPoll / 2; --steps) {
    Replica* replica = table_.Find(aside_.begin()->second);
    aside_.erase(aside_.begin());
    if (replica != nullptr && replica->state == ReplicaState::kPublished) recency_.Insert(*replica);
  }

  for (; steps > 0 && proposals_.size() < kMostProposals; --steps) {
    Replica* replica = recency_.Coldest();
    if (replica == nullptr) break;
    const uint64_t bytes = table_.memory().Footprint(replica->object.size_bytes);
    const bool ahead =
        expected_bytes_ < shortfall.ahead_bytes && expected_bytes_ + bytes <= shortfall.ahead_limit;
    if (expected_bytes_ >= shortfall.needed_bytes && !ahead) break;

    recency_.Remove(*replica);
    if (!CanAskAbout(*replica)) {
      SetAside(*replica, now + timing_.resend);
      continue;
    }
    Send(*replica, now);
    if (KVTARN_MUTANT("free_without_verdict")) {
      table_.Drop(*replica);
      return now;
    }
    proposals_[replica->id] = {.sent = now, .expected_bytes = bytes};
    expected_bytes_ += bytes;
  }

  if (steps == 0) return now + 1ms;
  return aside_.empty() || shortfall.needed_bytes == 0 ? kNever : std::max(now, aside_.begin()->first);
}

void Evictor::Tick(Instant now) {
  silent_.clear();
  for (auto& [id, proposal] : proposals_) {
    const bool due = now - proposal.sent >= timing_.resend;
    if (due) expected_bytes_ -= std::exchange(proposal.expected_bytes, 0);
    const Replica& replica = *table_.Find(id);
    if (proposal.expected_bytes > 0 || attachments_.OpenAttachment(replica.object.key) == AttachmentId{}) {
      continue;
    }
    silent_.insert(attachments_.LeaderOf(replica.object.key));
    if (!due) continue;
    KVTARN_REACHED("eviction_repeated");
    proposal.sent = now;
    Send(replica, now);
  }
}

bool Evictor::CanAskAbout(const Replica& replica) const {
  return attachments_.OpenAttachment(replica.object.key) != AttachmentId{} &&
         !silent_.contains(attachments_.LeaderOf(replica.object.key));
}

void Evictor::Send(const Replica& replica, Instant now) {
  auto& eviction = attachments_.Tell(replica.object.key, &wire::Message::add_evictions);
  eviction.set_replica(Raw(replica.id));
  eviction.set_idle_us(ToMicros(now - replica.last_used));
}

Duration Evictor::Age(Instant now) const {
  const Replica* coldest = recency_.Coldest();
  return coldest != nullptr ? now - coldest->last_used : Duration::zero();
}

}  // namespace kvtarn::node
