// This server's copy of each shard, if it has one, and the part that the pool's record gives it there.
#pragma once

#include <memory>
#include <vector>

#include "meta/control/record.h"
#include "meta/replication/backup_log.h"
#include "meta/replication/leader_log.h"

namespace kvtarn::meta {

class Copies : public ShardLog {
 public:
  // `record` is always the latest that this server knows.
  Copies(const PoolRecord& record, Peers& peers, const Timing& timing)
      : record_(record), peers_(peers), timing_(timing), copies_(record.shards.size()) {}
  // Before anything else.
  void Drive(Replicated& index) { index_ = &index; }

  // After each change of the record.
  void FollowRecord(Instant now);
  void Receive(Instant now, const wire::Replication& frame);

  // A turn ends with Advance, then the index's own work, then Flush. Advance tells the index which rounds are
  // done, and returns whether some shard is now ready for a change in the record.
  bool Advance(Instant now);
  // Returns whether there is more to do at once.
  bool Flush(Instant now, bool heartbeat);

  // For the rounds of leaders that may have no backup: see LeaderLog.
  bool WantsEtcdRead() const;
  void EtcdAsked(bool proves);
  void EtcdAnswered();

  // Null unless this server has that part.
  LeaderLog* Leading(ShardId shard) { return copies_[Raw(shard)].leader.get(); }
  BackupLog* Following(ShardId shard) { return copies_[Raw(shard)].backup.get(); }

  // The leader winds down, for a claim term at most. It then stops, at a moment when no request is
  // in progress if one comes soon. Once all that it did is committed it has Yielded, and may name a
  // successor.
  void BeginHandover(ShardId shard, Incarnation heir);
  // Stops at once the leaders whose epochs are below the record's least, and has them begin new ones.
  void RenewEarlyEpochs(Instant now);
  // etcd may have lost a history in which this server's leaders were replaced, and later calls must outrank
  // that. So each renews its epoch, unless all its backups show that they know of no such history.
  void DoubtEpochs(Instant now);
  // They show that by having the record, once this server has begun an era in it.
  void HearBackupsVouch();
  // Leaders that have yielded go on in the same epoch, as a successor would in the next. No swap that names a
  // successor may still take effect.
  void CallOffHandovers(Instant now);
  Incarnation Heir(ShardId shard) const { return copies_[Raw(shard)].heir; }
  bool Yielded(ShardId shard) const { return copies_[Raw(shard)].yielded; }
  bool BetweenLeaders() const;
  bool Serving(ShardId shard) const { return copies_[Raw(shard)].serving; }

  void Append(ShardId shard, std::string_view entries) override { Leading(shard)->Append(entries); }
  Round NextRound(ShardId shard) override { return Leading(shard)->NextRound(); }
  bool Congested(ShardId shard) const override { return copies_[Raw(shard)].leader->Congested(); }
  bool Stuck(ShardId shard) const override { return copies_[Raw(shard)].leader->Stuck(); }
  Generation CurrentGeneration(NamespaceId name_space) const override;
  bool IsCleared(NamespaceId name_space, Generation generation) const override;
  Generation GenerationForClears(Generation generation, Epoch epoch) const override {
    return record_.GenerationForClears(generation, epoch);
  }
  const ClearedPrefixes& cleared_prefixes() const override { return record_.prefixes; }
  uint64_t generations_version() const override { return record_.facts_changed_in; }
  const Eras& eras() const override { return record_.eras; }
  bool IsHeld(Epoch epoch) const override { return record_.IsHeld(epoch); }
  bool WasHeld(Epoch epoch) const override { return record_.eras.Before(Raw(epoch), record_.held_before); }
  bool HasLostEras() const override { return Eras::NumberOf(record_.newest_lost) > 0; }
  bool AwaitsFence() const override { return !record_.unfenced.empty(); }
  uint64_t written_back_in() const override { return record_.written_back_in; }

 private:
  struct Copy {
    Epoch epoch{};
    std::unique_ptr<LeaderLog> leader;
    std::unique_ptr<BackupLog> backup;
    bool listed = false;
    uint64_t newest_join = 0;  // Outlives the copy, so that a late batch cannot start an old join again.
    bool serving = false;      // Between the index's StartLeading and StopLeading.
    Incarnation heir{};
    Duration handover_began{};
    Duration wound_down{};  // When it last had work that only it could finish.
    bool yielded = false;
    std::vector<Incarnation> yet_to_vouch;
  };

  void EnterEpoch(Instant now, ShardId shard);
  void Lead(Instant now, ShardId shard, LogTail tail);
  void StopServing(Instant now, ShardId shard);
  void RenewEpoch(Instant now, ShardId shard);
  void DropBackup(ShardId shard);
  void Accept(Instant now, const wire::Replication& frame, const wire::LogBatch& batch);
  // Null unless the shard exists and is in that epoch.
  Copy* Find(uint32_t shard, uint64_t epoch);

  const PoolRecord& record_;
  Peers& peers_;
  const Timing& timing_;
  Replicated* index_ = nullptr;
  std::vector<Copy> copies_;
  std::vector<std::pair<Incarnation, wire::LogAck>> dismissals_;
};

}  // namespace kvtarn::meta
