// Decides what this server wants changed in each shard's leader and in-sync set.
#pragma once

#include <absl/container/btree_set.h>

#include "meta/control/membership.h"
#include "meta/replication/copies.h"

namespace kvtarn::meta {

// Who may change a shard's entry, and why that is safe (R9, R10):
//   its leader     adds a learner that it counts, removes a backup, or names a successor after it has
//   stopped; a backup       replaces the leader with any backup after it has resigned, or leaves if it has no
//   copy; anyone else    starts it empty, if the old set can finish no more rounds.
// There is no coordinator. Each move that is made for balance evens the counts in the record, which all
// servers share, so they cannot undo each other's work.
class Planner {
 public:
  // `next` is the present record, and is edited in place. Use a planner for one plan.
  Planner(PoolRecord& next, Copies& copies, Peers& peers, Membership& membership, bool stopping);

  // The caller must propose `next` before this turn ends.
  void Plan();

 private:
  // Counts include moves that this server has begun, and exclude the shard being decided.
  struct Load {
    int leads = 0;
    int copies = 0;
  };

  // Logs once for each server, however many shards the plan takes from it.
  void Explain(std::string_view what, Incarnation server, const std::string& reason);
  void Count(ShardId shard, int sign);
  void Tend(ShardId shard, ShardRecord& record, LeaderLog& log);
  void Trim(ShardRecord& record);
  void Recruit(const ShardRecord& record, LeaderLog& log);
  void ConsiderHandover(ShardId shard, const ShardRecord& record);
  void RecruitHeir();
  void Watch(ShardRecord& record, BackupLog& log);
  void Rescue(ShardRecord& record);
  // Begins an epoch under the best of the backups.
  void Succeed(ShardRecord& record);
  void StartEmpty(ShardRecord& record);

  bool Leaving(Incarnation id) const;
  size_t Staying(const ShardRecord& record) const;
  // As many as the usable servers allow.
  size_t WantedCopies() const;
  // Fit to be given more.
  bool Usable(Incarnation id) const;
  // Whether handing it the shard would even things out, and leave this server its share.
  bool DeservesLead(Incarnation id) const;
  // None if no candidate is usable.
  Incarnation FewestLeads(const std::vector<Incarnation>& candidates) const;
  Incarnation EmptiestOutsider(const ShardRecord& record) const;

  PoolRecord& next_;
  Copies& copies_;
  Peers& peers_;
  Membership& membership_;
  const Incarnation self_;
  const bool stopping_;
  std::vector<Incarnation> usable_;
  absl::btree_map<Incarnation, Load> load_;
  absl::btree_set<std::pair<std::string_view, Incarnation>> explained_;
  int lone_ = 0;  // Shards that it leads with no backup.
  int learners_ = 0;
  int copying_ = 0;  // Learners that have yet to catch up.
  int handovers_ = 0;
};

}  // namespace kvtarn::meta
