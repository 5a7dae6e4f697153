#include "meta/replication/leader_log.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// Of one shard, to one follower.
constexpr uint64_t kMaxBytesInFlight = 512 << 10;
constexpr uint64_t kCongestedBytes = 4 << 20;
constexpr uint64_t kMaxLearnerBacklogBytes = 16 << 20;

}  // namespace

LeaderLog::LeaderLog(ShardId shard, const ShardRecord& record, LogTail tail, Peers& peers,
                     const Timing& timing)
    : shard_(shard),
      epoch_(record.epoch),
      peers_(peers),
      timing_(timing),
      tail_(std::move(tail)),
      committed_(tail_.base()),
      may_be_alone_(record.backups.empty()) {
  for (uint64_t sequence = committed_ + 1; sequence <= last(); ++sequence)
    tail_[sequence].sealed_at = peers_.awake();
  for (const Incarnation id : record.backups)
    followers_.push_back({.id = id, .acked = committed_, .sent = committed_});
}

Duration LeaderLog::Lag(uint64_t sequence) const {
  return sequence == last() ? Duration::zero() : peers_.awake() - tail_[sequence + 1].sealed_at;
}

bool LeaderLog::Congested() const {
  return pending_.size() + tail_.Bytes(committed_, last()) > kCongestedBytes || Stuck();
}

bool LeaderLog::Stuck() const { return Lag(committed_) > timing_.Failover(); }

bool LeaderLog::Seal() {
  if (!round_wanted_ && pending_.empty()) return false;
  tail_.Push({.made_in = epoch_, .entries = pending_, .sealed_at = peers_.awake()});
  pending_.clear();  // It keeps its capacity.
  round_wanted_ = false;
  return true;
}

// One part at a time, because the learner's server has other shards' rounds to acknowledge behind it.
bool LeaderLog::AddSnapshotPart(Instant now, Replicated& index, bool may_begin) {
  if (learner() == nullptr) return false;
  Follower& follower = followers_.back();
  const bool begins = follower.joined_at == 0;
  if (follower.snapshot_end != 0 || follower.acked < follower.last_part || (begins && !may_begin))
    return false;
  // On a slow link the parts themselves delay its echoes. A pause lets the queue empty before it is called
  // slow.
  if (peers_.Lags(follower.id)) return false;
  if (begins) {
    follower.joined_at = last() + 1;
    follower.snapshot_began = now;
    follower.acked = follower.sent = last();
  }
  Batch part{.made_in = epoch_, .is_part = true, .sealed_at = peers_.awake()};
  const bool more =
      index.Snapshot(now, shard_, follower.cursor, part.entries, peers_.ItemsPerPart(follower.id));
  tail_.Push(std::move(part));
  follower.last_part = last();
  if (!more) follower.snapshot_end = last();
  return begins;
}

bool LeaderLog::InMidSnapshot() const {
  return learner() != nullptr && learner()->joined_at != 0 && learner()->snapshot_end == 0;
}

void LeaderLog::Send(int64_t& budget_bytes) {
  for (Follower& follower : followers_) {
    if (follower.standing == FollowerStanding::kCopying && follower.joined_at == 0) continue;
    if (follower.sent == last() || peers_.Gone(follower.id)) continue;
    if (follower.sent == follower.acked) follower.waiting_since = peers_.awake();
    while (budget_bytes > 0 && follower.sent < last() &&
           tail_.Bytes(follower.acked, follower.sent) < kMaxBytesInFlight) {
      SendBatch(follower, ++follower.sent);
      budget_bytes -= static_cast<int64_t>(tail_.Bytes(follower.sent - 1, follower.sent));
    }
  }
}

wire::LogBatch& LeaderLog::SendHeader(const Follower& follower, uint64_t sequence) {
  const Batch& batch = tail_[sequence];
  wire::LogBatch& out = *peers_.FrameTo(follower.id).add_batches();
  out.set_shard(Raw(shard_));
  out.set_epoch(Raw(epoch_));
  out.set_sequence(sequence);
  out.set_made_in(Raw(batch.made_in));
  out.set_committed(committed_);
  out.set_joined_at(follower.joined_at);
  out.set_is_part(batch.is_part);
  out.set_pass(follower.pass);
  return out;
}

void LeaderLog::SendBatch(const Follower& follower, uint64_t sequence) {
  const Batch& batch = tail_[sequence];
  wire::LogBatch& out = SendHeader(follower, sequence);
  if (!batch.is_part || follower.standing == FollowerStanding::kCopying) out.set_entries(batch.entries);
}

void LeaderLog::Nudge() {
  if (const Follower* follower = learner();
      follower != nullptr && follower->standing != FollowerStanding::kProposed) {
    const Duration patience =
        (follower->standing == FollowerStanding::kCopying ? 4 : 1) * timing_.copy_silence;
    const bool stuck =
        follower->joined_at != 0 &&
        (Lag(follower->acked) > patience || tail_.Bytes(follower->acked, last()) > kMaxLearnerBacklogBytes);
    if (stuck || peers_.Silent(follower->id) || peers_.Slow(follower->id) || peers_.Stopping(follower->id)) {
      KVTARN_REACHED("learner_given_up");
      peers_.Shun(follower->id);
      followers_.pop_back();
    }
  }
  // A batch is far more often late than lost, so it goes again only if the answer to this says so (R15).
  for (Follower& follower : followers_) {
    if (follower.acked == follower.sent || peers_.Silent(follower.id)) continue;
    if (peers_.awake() - follower.waiting_since < timing_.copy_heartbeat) continue;
    SendHeader(follower, follower.sent).set_is_probe(true);
  }
}

bool LeaderLog::Acknowledge(Instant now, Incarnation from, const wire::LogAck& ack) {
  const auto follower = std::ranges::find(followers_, from, &Follower::id);
  if (follower == followers_.end() || follower->joined_at != ack.joined_at()) return false;
  if (follower->standing == FollowerStanding::kCopying && follower->joined_at == 0) return false;
  if (ack.matched() < follower->acked || ack.matched() > last()) return true;
  if (follower->acked < follower->snapshot_end && ack.matched() >= follower->snapshot_end) {
    // A learner counts a lease from when it arrives (R5), so its leases end later than ours by at most this.
    KVTARN_LOG(kDebug, "a shard was copied", {"shard", shard_},
               {"took_us", ToMicros(now - follower->snapshot_began)});
  }
  if (follower->acked < follower->last_part && ack.matched() >= follower->last_part)
    peers_.NotePart(from, Lag(follower->last_part - 1));
  if (ack.matched() > follower->acked) {
    follower->acked = ack.matched();
    follower->sent = std::max(follower->sent, follower->acked);
    follower->waiting_since = peers_.awake();
  }
  if (ack.gap() && ack.pass() == follower->pass) {
    KVTARN_REACHED("log_resent");
    follower->sent = follower->acked;
    ++follower->pass;
  }
  return true;
}

// A round is done when every server that could be the next leader has it. That is more than the listed
// backups:
//   1. This leader proposes a swap that lists a learner, and the call times out.
//   2. It finishes a round without the learner, and answers a client.
//   3. The swap takes effect after all. This leader dies, and the learner takes over without that round.
// So a learner is waited for from kCounted on, which is before it can be proposed. In the same way, a leader
// that has proposed to drop its last backup may be alone from then on, and its rounds also wait for a read of
// etcd.
bool LeaderLog::Commit() {
  if (tail_.base() == last()) return false;
  uint64_t done = may_be_alone_ && !KVTARN_MUTANT("lone_leader_skips_etcd") ? confirmed_ : last();
  uint64_t everywhere = last();
  for (const Follower& follower : followers_) {
    if (follower.standing != FollowerStanding::kCopying) done = std::min(done, follower.acked);
    if (follower.standing != FollowerStanding::kCopying || follower.joined_at != 0)
      everywhere = std::min(everywhere, follower.acked);
  }
  const bool advanced = done > committed_;
  if (advanced) committed_ = done;
  while (tail_.base() < std::min(committed_, everywhere)) tail_.PopFront();
  KVTARN_INVARIANT(tail_.base() <= committed_ && committed_ <= last());
  // A learner that etcd may come to list has every round that is done.
  KVTARN_INVARIANT(learner() == nullptr || learner()->standing < FollowerStanding::kReady ||
                   learner()->acked >= committed_);
  return advanced;
}

bool LeaderLog::AdvanceLearner() {
  if (learner() == nullptr) return false;
  Follower& follower = followers_.back();
  if (follower.snapshot_end == 0 || follower.acked < follower.snapshot_end) return false;
  if (follower.standing == FollowerStanding::kCopying && Lag(follower.acked) < timing_.copy_silence / 2) {
    follower.standing = FollowerStanding::kCounted;
  }
  if (follower.standing != FollowerStanding::kCounted || follower.acked < committed_ ||
      committed_ < follower.snapshot_end)
    return false;
  follower.standing = FollowerStanding::kReady;
  return true;
}

void LeaderLog::Propose(const std::vector<Incarnation>& backups) {
  may_be_alone_ |= backups.empty();
  if (learner() == nullptr || learner()->standing != FollowerStanding::kReady) return;
  if (std::ranges::count(backups, learner()->id) == 0) {
    followers_.pop_back();
  } else if (!KVTARN_MUTANT("proposed_learner_forgotten")) {
    followers_.back().standing = FollowerStanding::kProposed;
  }
}

void LeaderLog::Adopt(const std::vector<Incarnation>& backups) {
  const auto listed = [&](const Follower& follower) { return std::ranges::count(backups, follower.id) > 0; };
  std::erase_if(followers_, [&](const Follower& follower) {
    return follower.standing == FollowerStanding::kListed && !listed(follower);
  });
  for (Follower& follower : followers_) {
    if (listed(follower)) {
      follower.standing = FollowerStanding::kListed;
    } else if (follower.standing == FollowerStanding::kProposed) {
      follower.standing = FollowerStanding::kReady;
    }
  }
  may_be_alone_ = backups.empty();
}

void LeaderLog::Invite(Incarnation id) {
  if (std::ranges::count(followers_, id, &Follower::id) > 0) return;
  followers_.push_back({.id = id, .standing = FollowerStanding::kCopying});
}

const Follower* LeaderLog::learner() const {
  return followers_.empty() || followers_.back().standing == FollowerStanding::kListed ? nullptr
                                                                                       : &followers_.back();
}

bool LeaderLog::Stalled(Incarnation id) const {
  const auto follower = std::ranges::find(followers_, id, &Follower::id);
  return follower != followers_.end() && Lag(follower->acked) > peers_.LagAllowed(id);
}

}  // namespace kvtarn::meta
