#include "node/eviction/evictor.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

// Bounds one turn's work, and so how long the data path can be kept waiting.
constexpr int kMostStepsPerPoll = 512;

}  // namespace

Shortfall ShortfallOf(uint64_t free_bytes, uint64_t waiting_bytes, uint64_t headroom_bytes) {
  const auto lack = [&](uint64_t bytes) { return bytes - std::min(bytes, free_bytes); };
  return {.needed_bytes = lack(waiting_bytes),
          .ahead_bytes = lack(waiting_bytes + headroom_bytes),
          .ahead_limit = lack(waiting_bytes + 2 * headroom_bytes)};
}

void Evictor::Published(Replica& replica, Instant when) {
  recency_.Used(replica, when);
  recency_.Insert(replica);
}

void Evictor::Demoting(const Replica& replica) {
  const auto it = proposals_.find(replica.id);
  if (it != proposals_.end()) SetDemoting(it->second, FootprintOf(replica));
}

void Evictor::SetDemoting(Proposal& proposal, uint64_t bytes) {
  demotions_ += (bytes > 0) - (proposal.demoting_bytes > 0);
  demoting_bytes_ += bytes - std::exchange(proposal.demoting_bytes, bytes);
}

void Evictor::Kept(Replica& replica, const wire::Verdict& verdict, Instant now) {
  if (!EndProposal(replica.id)) return;
  silent_.erase(sessions_.LeaderOf(replica.object.key));
  const Instant looked_up = now - FromMicros(verdict.idle_us());
  if (verdict.by_wish()) {
    // A longer gap is a stall, or a time in which no space was wanted. Neither is the wishes' doing.
    held_by_wishes_ += std::min<Duration>(now - last_wish_at_.value_or(now), timing_.resend);
    last_wish_at_ = now;
    replica.found_no_ssd_space = false;
  } else if (looked_up > replica.last_used + timing_.resend) {  // It was read from another node.
    replica.was_read = true;
    recency_.Credit(replica);
  }
  recency_.Used(replica, looked_up);
  SetAside(replica, now + std::clamp<Duration>(FromMicros(verdict.retry_after_us()), 1ms, timing_.grace));
}

void Evictor::Forget(const Replica& replica) {
  held_by_wishes_ = {};
  last_wish_at_.reset();
  recency_.Remove(replica);
  if (EndProposal(replica.id)) silent_.erase(sessions_.LeaderOf(replica.object.key));
}

bool Evictor::EndProposal(ReplicaId id) {
  const auto it = proposals_.find(id);
  if (it == proposals_.end()) return false;
  expected_bytes_ -= it->second.expected_bytes;
  held_up_ -= it->second.held_up;
  SetDemoting(it->second, 0);
  proposals_.erase(it);
  return true;
}

Instant Evictor::Poll(Instant now, const Shortfall& shortfall) {
  writers_wait_ = shortfall.needed_bytes > 0;
  overrides_wishes_ = writers_wait_ && shortfall.overrides_wishes;
  for (const ReplicaId id : std::exchange(demoted_, {})) {
    const auto proposal = proposals_.find(id);
    if (proposal == proposals_.end()) continue;
    Replica& spare = *table_.Find(id);
    if (sessions_.IsOpen(spare.object.key) && !Send(spare, proposal->second, now)) Retract(spare, now);
  }

  for (const ReplicaId id : std::exchange(offered_, {})) {
    Replica* spare = table_.Find(id);
    if (spare != nullptr && table_.Find(spare->counterpart) != nullptr && CanAskAbout(*spare) &&
        recency_.Remove(*spare))
      Propose(*spare, now);
  }

  int steps = kMostStepsPerPoll;
  for (; !aside_.empty() && aside_.begin()->first <= now && steps > kMostStepsPerPoll / 2; --steps) {
    Replica* replica = table_.Find(aside_.begin()->second);
    aside_.erase(aside_.begin());
    if (replica != nullptr && replica->state == ReplicaState::kPublished) recency_.Insert(*replica);
  }

  for (; steps > 0 && proposals_.size() - held_up_ < shortfall.most_proposals; --steps) {
    Replica* replica = recency_.Coldest();
    if (replica == nullptr) break;
    const uint64_t bytes = FootprintOf(*replica);
    // A demotion that is overdue is no longer expected, but may still come and take its room.
    const bool fits = std::max(expected_bytes_, demoting_bytes_) + bytes <= shortfall.ahead_room ||
                      table_.Find(replica->counterpart) != nullptr;
    const bool ahead =
        expected_bytes_ < shortfall.ahead_bytes && expected_bytes_ + bytes <= shortfall.ahead_limit && fits;
    const uint64_t slow_bytes = shortfall.await_demotions ? 0 : std::min(demoting_bytes_, expected_bytes_);
    if (expected_bytes_ - slow_bytes >= shortfall.needed_bytes && !ahead) break;

    recency_.Remove(*replica);
    if (!CanAskAbout(*replica) || BeingCopied(*replica) || OutlivesCounterpart(*replica)) {
      SetAside(*replica, now + timing_.resend);
      continue;
    }
    Propose(*replica, now);
    if (KVTARN_MUTANT("free_without_verdict")) {
      EndProposal(replica->id);
      table_.Drop(*replica);
      return now;
    }
  }

  if (steps == 0) return now + 1ms;
  return aside_.empty() || shortfall.needed_bytes == 0 ? kNever : std::max(now, aside_.begin()->first);
}

void Evictor::Tick(Instant now, const std::function<bool(DriveId)>& held_up) {
  silent_.clear();
  // A late answer more often means a leader that is behind than a lost proposal. If a thousand nodes then
  // repeated theirs, and proposed others too, it would never catch up. So each repeat to one leader comes
  // later than the last, and a node that can afford to, waits from the start.
  const bool can_wait = !writers_wait_ && Age(now) >= timing_.unhurried_age;
  std::vector<const Replica*> staying;
  for (auto& [id, proposal] : proposals_) {
    Replica& replica = *table_.Find(id);
    const bool waits = BeingCopied(replica) && held_up && held_up(table_.Find(replica.counterpart)->drive);
    held_up_ += waits - std::exchange(proposal.held_up, waits);
    if (BeingCopied(replica)) {  // That was the leader's answer.
      proposal.sent = now;
      proposal.repeats = 0;
      if (waits) expected_bytes_ -= std::exchange(proposal.expected_bytes, 0);
      continue;
    }
    if (OutlivesCounterpart(replica)) {
      expected_bytes_ -= std::exchange(proposal.expected_bytes, 0);
      continue;
    }
    if (proposal.sent_in != sessions_.EpochOf(replica.object.key)) proposal.repeats = 0;
    const Duration patience = can_wait ? timing_.claim_term : timing_.ResendAfter(proposal.repeats + 1);
    const bool due = now - proposal.sent >= patience;
    if (due) expected_bytes_ -= std::exchange(proposal.expected_bytes, 0);
    if (proposal.expected_bytes > 0 || !sessions_.IsOpen(replica.object.key)) continue;
    silent_.insert(sessions_.LeaderOf(replica.object.key));
    if (!due) continue;
    KVTARN_REACHED("eviction_repeated");
    ++proposal.repeats;
    if (!Send(replica, proposal, now)) staying.push_back(&replica);
  }
  for (const Replica* replica : staying) Retract(*replica, now);
}

uint64_t Evictor::ReportedAge(Instant now, uint64_t used_bytes, uint64_t capacity_bytes) const {
  return CountsAsFull(used_bytes, capacity_bytes) ? std::max<uint64_t>(1, ToMicros(Age(now))) : 0;
}

bool Evictor::BeingCopied(const Replica& replica) const {
  const Replica* counterpart = table_.Find(replica.counterpart);
  return counterpart != nullptr && counterpart->state < ReplicaState::kPublished;
}

// It is then no spare, and cannot be demoted until the other has been freed. So its leader would take a
// proposal for a wish to evict the whole object.
bool Evictor::OutlivesCounterpart(const Replica& replica) const {
  const Replica* counterpart = table_.Find(replica.counterpart);
  return counterpart != nullptr && counterpart->damaged && !replica.damaged;
}

bool Evictor::CanAskAbout(const Replica& replica) const {
  return sessions_.IsOpen(replica.object.key) && !silent_.contains(sessions_.LeaderOf(replica.object.key));
}

void Evictor::Propose(Replica& replica, Instant now) {
  expected_bytes_ += FootprintOf(replica);
  if (!Send(replica, proposals_[replica.id] = {.expected_bytes = FootprintOf(replica)}, now))
    Retract(replica, now);
}

void Evictor::Retract(const Replica& replica, Instant now) {
  EndProposal(replica.id);
  SetAside(replica, now + timing_.resend);
}

bool Evictor::Send(Replica& replica, Proposal& proposal, Instant now) {
  if (OutlivesCounterpart(replica)) return true;
  const Replica* counterpart = table_.Find(replica.counterpart);
  const std::optional<wire::Eviction::Demotion> wish =
      counterpart != nullptr ? wire::Eviction::NONE : wish_for_(replica, now);
  if (!wish) return false;
  proposal.sent = now;
  proposal.sent_in = sessions_.EpochOf(replica.object.key);
  auto& eviction = sessions_.Tell(replica.object.key, &wire::Message::add_evictions);
  eviction.set_replica(Raw(replica.id));
  eviction.set_demotion(*wish);
  // A writer waits for a claim term at most.
  eviction.set_overrides_wish(overrides_wishes_ && held_by_wishes_ >= timing_.claim_term / 5);
  eviction.set_spare(counterpart != nullptr && !counterpart->damaged);
  // Lookups of a promoted object are for its replica in memory, and no reason to keep the one on SSD.
  if (!eviction.spare() || replica.tier == wire::MEMORY)
    eviction.set_idle_us(ToMicros(now - replica.last_used));
  SetDemoting(proposal, wish == wire::Eviction::WANTED ? FootprintOf(replica) : 0);
  return true;
}

}  // namespace kvtarn::node
