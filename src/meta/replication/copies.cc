#include "meta/replication/copies.h"

#include "base/log.h"
#include "base/probe.h"
#include "wire/frame.h"

namespace kvtarn::meta {
namespace {

// That a server sends at once. Few keep its turns short.
constexpr int kMaxSnapshots = 2;

}  // namespace

void Copies::FollowRecord(Instant now) {
  for (uint32_t i = 0; i < copies_.size(); ++i) {
    Copy& copy = copies_[i];
    const ShardRecord& record = record_.shards[i];
    const bool listed = record.Has(peers_.self());
    if (record.epoch != copy.epoch) {
      EnterEpoch(now, ShardId{i});
    } else if (copy.leader) {
      copy.leader->Adopt(record.backups);
      const auto dropped = [&](Incarnation id) { return !record.HasBackup(id); };
      if (std::ranges::any_of(copy.yet_to_vouch, dropped) && !KVTARN_MUTANT("doubted_epoch_kept"))
        RenewEpoch(now, ShardId{i});
    } else if (copy.backup && copy.listed && !listed && !KVTARN_MUTANT("stale_backup_promoted")) {
      DropBackup(ShardId{i});
    } else if (copy.backup) {
      copy.backup->set_resigned(false);  // If it proposed a takeover, this record shows that it lost.
    }
    copy.listed = listed;
  }
}

void Copies::EnterEpoch(Instant now, ShardId shard) {
  Copy& copy = copies_[Raw(shard)];
  const ShardRecord& record = record_.shards[Raw(shard)];
  StopServing(now, shard);

  // A deposed leader may have applied what was never committed, so it keeps its copy only after a handover.
  const bool listed = record.Has(peers_.self());
  const bool emptied = record.emptied_in > copy.epoch;
  std::optional<LogTail> tail;
  if (listed && !emptied && copy.backup) tail = std::move(*copy.backup).TakeTail();
  if (listed && !emptied && copy.yielded) tail.emplace(copy.leader->last());
  if (!tail && (copy.leader || copy.backup)) index_->Discard(shard);
  // A copy is added only with its own help, so one that has missed the emptying was listed by it. And without
  // this copy nothing has been committed since.
  if (listed && emptied) tail.emplace();

  copy = {.epoch = record.epoch};
  if (tail && record.leader == peers_.self()) {
    Lead(now, shard, *std::move(tail));
  } else if (tail) {
    copy.backup = std::make_unique<BackupLog>(shard, record.epoch, 0, *std::move(tail));
  }
}

void Copies::Lead(Instant now, ShardId shard, LogTail tail) {
  for (uint64_t sequence = tail.base() + 1; sequence <= tail.last(); ++sequence) {
    const Batch& batch = tail[sequence];
    if (batch.entries.empty() || index_->Apply(batch.learned_at, shard, batch.entries)) continue;
    KVTARN_LOG(kError, "a shard's log is malformed; dropping this copy", {"shard", shard});
    index_->Discard(shard);
    return;
  }
  // The first batch after a rebuild holds the grace period. A leader that lacks it must begin its own.
  const ShardRecord& record = record_.shards[Raw(shard)];
  const Succession succession = tail.last() > 0                      ? Succession::kInherited
                                : record.emptied_in == kNeverEmptied ? Succession::kFirst
                                                                     : Succession::kRebuilt;
  Copy& copy = copies_[Raw(shard)];
  copy.leader = std::make_unique<LeaderLog>(shard, record, std::move(tail), peers_, timing_);
  copy.serving = true;
  KVTARN_LOG(kDebug, "leading a shard", {"shard", shard}, {"epoch", record.epoch});
  index_->StartLeading(now, shard, record.epoch, succession);
}

void Copies::StopServing(Instant now, ShardId shard) {
  if (std::exchange(copies_[Raw(shard)].serving, false)) index_->StopLeading(now, shard);
}

void Copies::DropBackup(ShardId shard) {
  copies_[Raw(shard)].backup.reset();
  index_->Discard(shard);
}

Copies::Copy* Copies::Find(uint32_t shard, uint64_t epoch) {
  return shard < copies_.size() && copies_[shard].epoch == Epoch{epoch} ? &copies_[shard] : nullptr;
}

void Copies::Receive(Instant now, const wire::Replication& frame) {
  const Incarnation from{frame.from()};
  for (const wire::LogBatch& batch : frame.batches()) Accept(now, frame, batch);
  for (const wire::LogAck& ack : frame.acks()) {
    const Copy* copy = Find(ack.shard(), ack.epoch());
    if (copy == nullptr || !copy->leader || copy->leader->Acknowledge(now, from, ack)) continue;
    dismissals_.emplace_back(from, ack);
  }
  for (const wire::LogAck& dismissal : frame.dismissals()) {
    const Copy* copy = Find(dismissal.shard(), dismissal.epoch());
    if (copy == nullptr || !copy->backup || copy->listed ||
        copy->backup->joined_at() != dismissal.joined_at())
      continue;
    KVTARN_REACHED("learner_dismissed");
    if (!KVTARN_MUTANT("stale_backup_promoted")) DropBackup(ShardId{dismissal.shard()});
  }
}

void Copies::Accept(Instant now, const wire::Replication& frame, const wire::LogBatch& batch) {
  const ShardId shard{batch.shard()};
  Copy* copy = Find(batch.shard(), batch.epoch());
  if (copy == nullptr || record_.shards[batch.shard()].leader != Incarnation{frame.from()}) return;

  // A join begins only on a record as new as the leader's, so no older record can end it.
  if (batch.joined_at() > copy->newest_join && !copy->listed && frame.record_version() <= record_.version) {
    if (copy->backup) DropBackup(shard);
    copy->newest_join = batch.joined_at();
    copy->backup =
        std::make_unique<BackupLog>(shard, copy->epoch, batch.joined_at(), LogTail(batch.joined_at() - 1));
  }
  if (!copy->backup || copy->backup->joined_at() != batch.joined_at()) return;
  if (!copy->backup->Accept(now, batch, *index_)) {
    KVTARN_LOG(kError, "a shard's log is malformed; dropping this copy", {"shard", shard});
    DropBackup(shard);
  }
}

bool Copies::Advance(Instant now) {
  bool ready_for_change = false;
  for (uint32_t i = 0; i < copies_.size(); ++i) {
    Copy& copy = copies_[i];
    if (!copy.leader) continue;
    LeaderLog& log = *copy.leader;
    if (log.Commit() && copy.serving) index_->RoundDone(now, ShardId{i}, Round{log.committed()});
    ready_for_change |= log.AdvanceLearner();

    if (copy.heir == Incarnation{} || copy.yielded) continue;
    if (copy.serving && !index_->WindDown(ShardId{i}) &&
        peers_.awake() - copy.handover_began < timing_.claim_term &&
        !KVTARN_MUTANT("handover_ignores_claims")) {
      copy.wound_down = peers_.awake();
      continue;
    }
    if (log.Drained() || peers_.awake() - copy.wound_down > timing_.copy_heartbeat)
      StopServing(now, ShardId{i});
    copy.yielded = log.Drained();
    ready_for_change |= copy.yielded;
  }
  return ready_for_change;
}

bool Copies::Flush(Instant now, bool heartbeat) {
  bool more = false;
  int64_t budget_bytes = wire::kMaxFrameBytes / 4;
  auto snapshots = std::ranges::count_if(
      copies_, [](const Copy& copy) { return copy.serving && copy.leader->InMidSnapshot(); });
  for (uint32_t i = 0; i < copies_.size(); ++i) {
    Copy& copy = copies_[i];
    if (copy.leader) {
      const bool sealed = copy.leader->Seal();
      // A leader that may have named its successor stays stopped.
      KVTARN_INVARIANT(!copy.yielded || (!copy.serving && !sealed));
      if (KVTARN_MUTANT("answer_before_round") && sealed && copy.serving) {
        index_->RoundDone(now, ShardId{i}, Round{copy.leader->last()});
        more = true;
      } else if (copy.serving) {
        snapshots += copy.leader->AddSnapshotPart(now, *index_, snapshots < kMaxSnapshots);
      }
      if (heartbeat) copy.leader->Nudge();
      copy.leader->Send(budget_bytes);
    } else if (copy.backup && (copy.backup->ack_due() || (heartbeat && !copy.listed))) {
      const Incarnation leader = record_.shards[i].leader;
      if (!peers_.Gone(leader)) copy.backup->Acknowledge(*peers_.FrameTo(leader).add_acks());
    }
  }
  for (auto& [learner, ack] : std::exchange(dismissals_, {})) {
    if (!peers_.Gone(learner)) *peers_.FrameTo(learner).add_dismissals() = std::move(ack);
  }
  return more || budget_bytes <= 0;
}

bool Copies::WantsEtcdRead() const {
  return std::ranges::any_of(copies_,
                             [](const Copy& copy) { return copy.leader && copy.leader->WantsEtcdRead(); });
}

void Copies::EtcdAsked(bool proves) {
  for (Copy& copy : copies_) {
    if (copy.leader) copy.leader->EtcdAsked(proves);
  }
}

void Copies::EtcdAnswered() {
  for (Copy& copy : copies_) {
    if (copy.leader) copy.leader->EtcdAnswered();
  }
}

void Copies::BeginHandover(ShardId shard, Incarnation heir) {
  copies_[Raw(shard)].heir = heir;
  copies_[Raw(shard)].handover_began = copies_[Raw(shard)].wound_down = peers_.awake();
}

void Copies::RenewEpoch(Instant now, ShardId shard) {
  if (!Serving(shard)) return;
  StopServing(now, shard);
  if (Heir(shard) == Incarnation{}) BeginHandover(shard, peers_.self());
}

void Copies::RenewEarlyEpochs(Instant now) {
  if (record_.least_epoch() == Epoch{} || KVTARN_MUTANT("early_epoch_kept")) return;
  for (uint32_t i = 0; i < copies_.size(); ++i) {
    if (copies_[i].epoch < record_.least_epoch()) RenewEpoch(now, ShardId{i});
  }
}

void Copies::DoubtEpochs(Instant now) {
  for (uint32_t i = 0; i < copies_.size(); ++i) {
    if (!copies_[i].leader) continue;
    copies_[i].yet_to_vouch = record_.shards[i].backups;
    if (copies_[i].yet_to_vouch.empty() && !KVTARN_MUTANT("lone_epoch_kept")) RenewEpoch(now, ShardId{i});
  }
}

void Copies::HearBackupsVouch() {
  for (Copy& copy : copies_)
    std::erase_if(copy.yet_to_vouch,
                  [&](Incarnation id) { return peers_.Has(id, record_, record_.version); });
}

void Copies::CallOffHandovers(Instant now) {
  for (uint32_t i = 0; i < copies_.size(); ++i) {
    Copy& copy = copies_[i];
    if (!std::exchange(copy.yielded, false)) continue;
    KVTARN_REACHED("handover_called_off");
    KVTARN_LOG(kWarn, "keeping a shard, since etcd cannot record its handover", {"shard", i});
    copy.heir = {};
    copy.serving = true;
    index_->StartLeading(now, ShardId{i}, copy.epoch, Succession::kInherited);
  }
}

bool Copies::BetweenLeaders() const {
  return std::ranges::any_of(
      copies_, [](const Copy& copy) { return copy.leader && (!copy.serving || copy.heir != Incarnation{}); });
}

Generation Copies::CurrentGeneration(NamespaceId name_space) const {
  const auto it = record_.namespaces.find(name_space);
  return it == record_.namespaces.end() ? Generation{} : it->second.generation;
}

bool Copies::IsCleared(NamespaceId name_space, Generation generation) const {
  const auto it = record_.namespaces.find(name_space);
  return it != record_.namespaces.end() && record_.eras.Before(generation, it->second.cleared_before);
}

}  // namespace kvtarn::meta
