// A shard's log on its leader, for one epoch: who has acknowledged what, and so which rounds are done (R9).
#pragma once

#include <vector>

#include "meta/replicated.h"
#include "meta/replication/log_tail.h"
#include "meta/replication/peers.h"

namespace kvtarn::meta {

// A learner passes through these in order. From kCounted on, rounds wait for it.
enum class FollowerStanding {
  kCopying,
  kCounted,
  kReady,     // It has the snapshot and all that is committed, so it could lead.
  kProposed,  // etcd may list it, now or later.
  kListed,
};

struct Follower {
  Incarnation id{};
  FollowerStanding standing = FollowerStanding::kListed;
  uint64_t joined_at = 0;
  uint64_t last_part = 0;
  uint64_t snapshot_end = 0;  // Zero while parts remain to be made.
  Instant snapshot_began{};
  uint64_t cursor = 0;
  uint64_t acked = 0;
  uint64_t sent = 0;
  Duration waiting_since{};  // For an acknowledgement.
  uint64_t pass = 0;         // As in wire::LogBatch. A gap in an earlier one is being filled.
};

// Each batch is a round, and many may be in flight. A snapshot travels as batches too, between the others, so
// a learner needs no second stream and applies only what is committed.
class LeaderLog {
 public:
  // The index has applied all of `tail`. The first round will make the backups' logs equal to it.
  LeaderLog(ShardId shard, const ShardRecord& record, LogTail tail, Peers& peers, const Timing& timing);

  void Append(std::string_view entries) { pending_.append(entries); }
  Round NextRound() {
    round_wanted_ = true;
    return Round{tail_.last() + 1};
  }
  bool Congested() const;
  bool Stuck() const;

  // Begins the next round, if there is a reason to. Returns whether there was.
  bool Seal();
  // After Seal. Does nothing unless a learner is ready for one. Returns whether this began its snapshot.
  bool AddSnapshotPart(Instant now, Replicated& index, bool may_begin);
  // A snapshot has begun, and parts remain to be made.
  bool InMidSnapshot() const;
  // Stops when the budget is spent.
  void Send(int64_t& budget_bytes);
  // Each heartbeat: prompts followers whose acknowledgement is late, and gives up learners that are stuck.
  void Nudge();
  // Returns false if the sender is not one of the followers.
  bool Acknowledge(Instant now, Incarnation from, const wire::LogAck& ack);
  // Returns whether more rounds are done.
  bool Commit();
  // Returns whether a learner has just become ready.
  bool AdvanceLearner();

  uint64_t last() const { return tail_.last(); }
  uint64_t committed() const { return committed_; }
  // Every in-sync copy has all that this one has.
  bool Drained() const { return committed_ == tail_.last() && pending_.empty() && !round_wanted_; }

  // With no backup to fence it, a leader knows that it still leads only by reading etcd.
  bool WantsEtcdRead() const { return may_be_alone_ && std::max(confirmed_, committed_) < tail_.last(); }
  // `proves`: whether the answer can show that.
  void EtcdAsked(bool proves) { asked_ = proves ? tail_.last() : confirmed_; }
  // Call it only after the answer's record has been adopted.
  void EtcdAnswered() { confirmed_ = asked_; }

  // Before a swap that would give the shard these backups is sent. A ready learner that it omits is let go.
  void Propose(const std::vector<Incarnation>& backups);
  // A later record has been read, which decides every swap that was proposed.
  void Adopt(const std::vector<Incarnation>& backups);

  // There is at most one learner at a time. A backup cannot become one until its removal has been adopted.
  void Invite(Incarnation id);
  const Follower* learner() const;
  // Whether a batch has waited for this follower for too long.
  bool Stalled(Incarnation id) const;

 private:
  // How long the oldest batch after `sequence` has waited.
  Duration Lag(uint64_t sequence) const;
  wire::LogBatch& SendHeader(const Follower& follower, uint64_t sequence);
  void SendBatch(const Follower& follower, uint64_t sequence);

  ShardId shard_;
  Epoch epoch_;
  Peers& peers_;
  const Timing& timing_;
  LogTail tail_;
  std::string pending_;
  bool round_wanted_ = true;
  uint64_t committed_;
  std::vector<Follower> followers_;  // The learner is last.
  bool may_be_alone_;
  uint64_t asked_ = 0;
  uint64_t confirmed_ = 0;
};

}  // namespace kvtarn::meta
