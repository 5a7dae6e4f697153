#include "meta/control/planner.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// Of the moves that one leader makes for balance. Few keep leaders from overshooting together.
constexpr int kMaxReliefs = 2;
constexpr int kMaxHandovers = 2;
constexpr Incarnation kNobody{};

constexpr std::string_view kFailingOver = "failing over from a leader";
constexpr std::string_view kDroppingBackup = "going on without a backup";

}  // namespace

Planner::Planner(PoolRecord& next, Copies& copies, Peers& peers, Membership& membership, bool stopping)
    : next_(next),
      copies_(copies),
      peers_(peers),
      membership_(membership),
      self_(peers.self()),
      stopping_(stopping) {
  for (const ServerRecord& server : next_.servers) {
    load_[server.id] = {};
    if (!Leaving(server.id) && peers_.Responsive(server.id) && !peers_.Shunned(server.id))
      usable_.push_back(server.id);
  }
  for (uint32_t i = 0; i < next_.shards.size(); ++i) Count(ShardId{i}, +1);
}

void Planner::Explain(std::string_view what, Incarnation server, const std::string& reason) {
  if (!explained_.emplace(what, server).second) return;
  const ServerRecord* known = next_.Server(server);
  KVTARN_LOG(kWarn, what, {"server", known != nullptr ? known->name : "(gone)"}, {"reason", reason});
}

void Planner::Count(ShardId shard, int sign) {
  const ShardRecord& record = next_.shards[Raw(shard)];
  const bool handing_over = record.leader == self_ && copies_.Heir(shard) != kNobody;
  load_[handing_over ? copies_.Heir(shard) : record.leader].leads += sign;
  handovers_ += handing_over ? sign : 0;
  load_[record.leader].copies += sign;
  for (const Incarnation backup : record.backups) load_[backup].copies += sign;

  const LeaderLog* log = copies_.Leading(shard);
  const Follower* learner = log != nullptr ? log->learner() : nullptr;
  lone_ += log != nullptr && record.backups.empty() ? sign : 0;
  if (learner == nullptr) return;
  if (!record.Has(learner->id)) load_[learner->id].copies += sign;
  learners_ += sign;
  copying_ += learner->standing == FollowerStanding::kCopying ? sign : 0;
}

void Planner::Plan() {
  for (uint32_t i = 0; i < next_.shards.size(); ++i) {
    const ShardId shard{i};
    ShardRecord& record = next_.shards[i];
    Count(shard, -1);
    if (LeaderLog* leading = copies_.Leading(shard)) {
      Tend(shard, record, *leading);
    } else if (record.leader == self_) {
      KVTARN_REACHED("leader_without_a_copy");
      Explain(kFailingOver, self_, "it was named as leader, and has no copy of the shard");
      record.backups.empty() ? StartEmpty(record) : Succeed(record);
    } else if (BackupLog* following = copies_.Following(shard);
               following != nullptr && (record.HasBackup(self_) || KVTARN_MUTANT("stale_backup_promoted"))) {
      Watch(record, *following);
    } else if (record.HasBackup(self_)) {
      KVTARN_REACHED("backup_without_a_copy");
      std::erase(record.backups, self_);
    } else {
      Rescue(record);
    }
    Count(shard, +1);
  }
  if (learners_ == 0 && handovers_ == 0) RecruitHeir();
}

void Planner::Tend(ShardId shard, ShardRecord& record, LeaderLog& log) {
  std::erase_if(record.backups, [&](Incarnation backup) {
    const bool slow = log.Stalled(backup) && !peers_.isolated();
    if (slow) peers_.Shun(backup);
    const bool failed = peers_.Failed(backup);
    if (slow || failed)
      Explain(kDroppingBackup, backup, failed ? peers_.WhyFailed(backup) : "it is holding up the log");
    return slow || failed || peers_.Stopping(backup);
  });
  if (copies_.Yielded(shard)) {
    KVTARN_REACHED("leadership_handed_over");
    if (!stopping_ || record.backups.empty()) record.backups.push_back(self_);
    return Succeed(record);
  }

  const Follower* learner = log.learner();
  if (learner != nullptr && learner->standing >= FollowerStanding::kReady && peers_.Responsive(learner->id) &&
      !log.Stalled(learner->id)) {
    record.backups.push_back(learner->id);
  }
  Trim(record);
  log.Propose(record.backups);

  if (copies_.Heir(shard) != kNobody) return;
  if (log.learner() == nullptr || Leaving(self_)) ConsiderHandover(shard, record);
  if (log.learner() == nullptr && copies_.Heir(shard) == kNobody) Recruit(record, log);
}

// Removes a backup that is retiring, or one too many, once the shard can spare it.
void Planner::Trim(ShardRecord& record) {
  if (record.backups.empty()) return;
  const auto rank = [&](Incarnation id) {
    return std::tuple(Leaving(id), !DeservesLead(id), load_[id].copies);
  };
  const Incarnation extra = std::ranges::max(record.backups, {}, rank);
  const size_t staying = Staying(record);
  if (Leaving(extra) ? staying >= WantedCopies() : staying > kCopies) {
    std::erase(record.backups, extra);
  }
}

// Every missing copy is begun at once, so that one swap can list many. Copies sends them a few at a time.
void Planner::Recruit(const ShardRecord& record, LeaderLog& log) {
  if (stopping_) return;
  if (lone_ > 0 && !record.backups.empty()) return;  // One more failure would lose those.
  const Incarnation recruit = EmptiestOutsider(record);
  if (recruit == kNobody) return;
  const bool relieves =
      std::ranges::any_of(record.backups, [&](auto id) { return load_[id].copies > load_[recruit].copies; });
  if (Staying(record) < kCopies || (relieves && copying_ < kMaxReliefs)) log.Invite(recruit);
}

void Planner::ConsiderHandover(ShardId shard, const ShardRecord& record) {
  const Incarnation heir = FewestLeads(record.backups);
  if (heir == kNobody) return;
  // Copies come before balance: an heir's swaps would have to compete with this server's.
  const bool safe = lone_ == 0 && Staying(record) >= WantedCopies();
  if (Leaving(self_) || (safe && DeservesLead(heir) && handovers_ < kMaxHandovers))
    copies_.BeginHandover(shard, heir);
}

// A server that leads too few shards may be a backup of none of this server's.
void Planner::RecruitHeir() {
  const Incarnation heir = FewestLeads(usable_);
  --load_[self_].leads;
  if (heir == kNobody || !DeservesLead(heir)) return;
  for (uint32_t i = 0; i < next_.shards.size(); ++i) {
    LeaderLog* log = copies_.Leading(ShardId{i});
    if (copies_.Serving(ShardId{i}) && !next_.shards[i].Has(heir)) return log->Invite(heir);
  }
}

void Planner::Watch(ShardRecord& record, BackupLog& log) {
  const auto failed = [&](Incarnation id) { return peers_.Failed(id); };
  // A leader that has lost etcd confirms no Remove or Clear. Nor can it drop a backup that it does not hear,
  // and then it is as stuck as if it had died itself.
  const auto lost = [&](Incarnation id) { return failed(id) || peers_.Misses(record.leader, id); };
  const bool stuck = peers_.EtcdLost(record.leader) && std::ranges::any_of(record.backups, lost);
  if (!failed(record.leader) && !stuck && !peers_.CutOffFromEtcd(record.leader)) return;
  const std::string loss =
      stuck ? "it has lost both etcd and a backup" : "it has lost etcd, and this server has not";
  KVTARN_REACHED("backup_takes_over");
  Explain(kFailingOver, record.leader, failed(record.leader) ? peers_.WhyFailed(record.leader) : loss);
  log.set_resigned(true);
  std::erase_if(record.backups, failed);
  if (KVTARN_MUTANT("stale_backup_promoted") && !record.HasBackup(self_)) record.backups = {self_};
  Succeed(record);
}

void Planner::Rescue(ShardRecord& record) {
  std::vector<Incarnation> members = record.backups;
  members.push_back(record.leader);
  if (!std::ranges::all_of(members, [&](auto id) { return peers_.Silent(id); })) return;
  // A swap alone stops only a leader that reads etcd's log in every round. One that has backups does not, nor
  // does a sole server. Those are fenced only when one of the set is gone.
  const ServerRecord* leader = next_.Server(record.leader);
  const bool sole = leader != nullptr && leader->sole && !KVTARN_MUTANT("sole_server_replaced");
  const bool fenced = (record.backups.empty() && !sole) ||
                      std::ranges::any_of(members, [&](auto id) { return peers_.Gone(id); });
  if (!fenced && !KVTARN_MUTANT("no_fence")) return KVTARN_REACHED("shard_awaits_fence");

  bool all_lost = true;
  for (const Incarnation id : members) {
    if (next_.Server(id) != nullptr) all_lost &= membership_.Challenge(id, next_);
  }
  if (!all_lost || !membership_.Settled() || !Usable(self_)) return;
  if (record.epoch != Epoch{}) Explain(kFailingOver, record.leader, "every server with a copy has failed");
  StartEmpty(record);
}

void Planner::Succeed(ShardRecord& record) {
  Incarnation heir = FewestLeads(record.backups);
  if (heir == kNobody) heir = record.HasBackup(self_) ? self_ : record.backups.front();
  std::erase(record.backups, heir);
  record.leader = heir;
  record.epoch = Epoch{next_.version + 1};
}

void Planner::StartEmpty(ShardRecord& record) {
  if (record.epoch != Epoch{}) KVTARN_REACHED("shard_rebuilt");
  const Epoch epoch{next_.version + 1};
  const Epoch emptied_in = record.epoch == Epoch{} ? kNeverEmptied : epoch;
  const Incarnation leader = FewestLeads(usable_);
  record = {.epoch = epoch, .leader = leader == kNobody ? self_ : leader, .emptied_in = emptied_in};
  while (record.backups.size() + 1 < kCopies && EmptiestOutsider(record) != kNobody) {
    record.backups.push_back(EmptiestOutsider(record));
  }
}

bool Planner::Leaving(Incarnation id) const {
  const ServerRecord* server = next_.Server(id);
  return server == nullptr || server->retiring || (id == self_ ? stopping_ : peers_.Stopping(id));
}

size_t Planner::Staying(const ShardRecord& record) const {
  return !Leaving(record.leader) +
         std::ranges::count_if(record.backups, [&](auto id) { return !Leaving(id); });
}

size_t Planner::WantedCopies() const { return std::clamp<size_t>(usable_.size(), 1, kCopies); }

bool Planner::Usable(Incarnation id) const { return std::ranges::count(usable_, id) > 0; }

bool Planner::DeservesLead(Incarnation id) const {
  const int mine = load_.at(self_).leads;
  return !membership_.config().keep_leaders && Usable(id) && !peers_.HearsFewerNodes(id) &&
         mine > load_.at(id).leads && mine >= static_cast<int>(next_.shards.size() / usable_.size());
}

Incarnation Planner::FewestLeads(const std::vector<Incarnation>& candidates) const {
  const auto rank = [&](Incarnation id) { return std::pair(peers_.HearsFewerNodes(id), load_.at(id).leads); };
  Incarnation best = kNobody;
  for (const Incarnation id : candidates) {
    if (!Usable(id) || peers_.EtcdLost(id)) continue;
    if (best == kNobody || rank(id) < rank(best)) best = id;
  }
  return best;
}

Incarnation Planner::EmptiestOutsider(const ShardRecord& record) const {
  Incarnation best = kNobody;
  for (const Incarnation id : usable_) {
    if (!record.Has(id) && (best == kNobody || load_.at(id).copies < load_.at(best).copies)) best = id;
  }
  return best;
}

}  // namespace kvtarn::meta
