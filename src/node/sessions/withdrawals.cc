#include "node/sessions/withdrawals.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr size_t kQuestionsPerTick = 64;

bool IsOffered(const Replica& replica) {
  return replica.state == ReplicaState::kPublished && !replica.withdrawn;
}

}  // namespace

void Withdrawals::Begin(Instant now, const Address& from, const wire::Withdrawal& request) {
  const auto in_scope = [&](const auto& removed) {
    return sessions_.Accept(from, request.scope(), FromWire(removed.key()));
  };
  if (request.removed().empty() || !std::ranges::all_of(request.removed(), in_scope)) return;
  const ShardId shard{request.scope().shard()};
  for (const auto& removed : request.removed()) {
    for (const ReplicaId id : table_.BornBefore(FromWire(removed.key()), FromWire(removed.cutoff()))) {
      if (Replica* replica = table_.Find(id)) Withdraw(now, *replica);
      if (request.has_horizon()) erasing_[shard].push_back(id);
    }
  }
  Reach(shard, FromWire(request.horizon()));
  unanswered_[Raw(shard)] = request;
}

wire::Inventory::Dating Withdrawals::Review(Instant now, ShardId shard, Birth horizon, Replica& replica) {
  if (replica.object.birth() >= horizon || KVTARN_MUTANT("horizon_ignored")) return wire::Inventory::DATED;
  if (reached_.Of(shard) >= horizon) {
    const auto doubts = doubts_.find(shard);
    if (doubts == doubts_.end() || doubts->second.all_taken) return wire::Inventory::DATED;
    const auto doubt = doubts->second.replicas.find(replica.id);
    return doubt != doubts->second.replicas.end() ? doubt->second : wire::Inventory::DATED;
  }
  const SsdStore* store = replica.tier == wire::SSD ? &ssd_.store(replica.drive) : nullptr;
  if (store != nullptr ? !store->lacks_horizons() : memory_horizons_.has_value()) {
    const Horizons& own = store != nullptr ? store->horizons() : *memory_horizons_;
    if (own.Of(shard) >= horizon) return wire::Inventory::DATED;
  } else if (IsOffered(replica)) {
    Doubts& doubts = doubts_[shard];
    doubts.all_taken = false;
    return doubts.replicas[replica.id] = DatingOfUndated(shard);
  }
  if (replica.state < ReplicaState::kSealed) return wire::Inventory::DATED;
  KVTARN_REACHED("replica_behind_horizon");
  Withdraw(now, replica);
  if (replica.tier == wire::SSD) erasing_[shard].push_back(replica.id);
  return wire::Inventory::DATED;
}

// Memory is kept only from one process to the next, so it says most about which release that was. Another
// drive says nothing: it may have been dated in an upgrade during which this one was full.
wire::Inventory::Dating Withdrawals::DatingOfUndated(ShardId shard) const {
  const bool dated = memory_horizons_ && memory_horizons_->Of(shard) != Birth{};
  return dated ? wire::Inventory::STRAY : wire::Inventory::UPGRADED;
}

void Withdrawals::Attached(const wire::Attached& attached, Birth horizon) {
  const ShardId shard{attached.scope().shard()};
  if (const auto doubts = doubts_.find(shard); doubts != doubts_.end())
    doubts->second.all_taken |= attached.took_all_undated() || KVTARN_MUTANT("dated_before_refusals");
  Reach(shard, horizon);
}

void Withdrawals::Listed(ShardId shard, const Replica& replica) {
  const auto doubts = doubts_.find(shard);
  if (doubts != doubts_.end() && IsOffered(replica)) doubts->second.replicas.erase(replica.id);
}

void Withdrawals::Tick() {
  size_t steps = 0, questions = 0;
  for (auto shard = doubts_.begin(); shard != doubts_.end();) {
    auto& [replicas, all_taken] = shard->second;
    for (auto it = replicas.begin();
         it != replicas.end() && steps < kReplicasPerStep && questions < kQuestionsPerTick; ++steps) {
      const Replica* replica = table_.Find(it->first);
      if (replica != nullptr && !sessions_.IsOpen(replica->object.key)) break;
      const bool offered = replica != nullptr && IsOffered(*replica);
      if (offered ? all_taken : IsDurable(it->first)) {
        it = replicas.erase(it);
        continue;
      }
      if (offered) {
        KVTARN_REACHED("undated_replica_asked_about");
        ++questions;
        sessions_.Tell(replica->object.key, &wire::Message::add_verdict_requests).set_replica(Raw(it->first));
      }
      ++it;
    }
    shard = replicas.empty() ? doubts_.erase(shard) : std::next(shard);
  }
}

void Withdrawals::Reach(ShardId shard, Birth horizon) {
  if (horizon <= reached_.Of(shard)) return;
  reached_.Raise(shard, horizon);
  if (memory_horizons_) memory_horizons_->Raise(shard, horizon);
  erasing_.try_emplace(shard);
}

void Withdrawals::Withdraw(Instant now, Replica& replica) {
  if (replica.state < ReplicaState::kSealed) {
    KVTARN_REACHED("write_ended_by_withdrawal");
    return (replica.tier == wire::SSD ? ssd_.reservation_queue(replica.drive) : reservation_queue_)
        .Cancel(replica);
  }
  if (!std::exchange(replica.withdrawn, true)) verdict_poller_.Add(now, replica.id);
  if (replica.catalogued) ssd_.store(replica.drive).Withdraw(replica.id);
}

bool Withdrawals::Poll() {
  bool raised = false;
  for (auto it = erasing_.begin(); it != erasing_.end();) {
    auto& [shard, ids] = *it;
    while (!ids.empty() && IsDurable(ids.back())) ids.pop_back();
    for (size_t i = 0; ids.empty() && i < ssd_.drive_count(); ++i) {
      ssd_.store(static_cast<DriveId>(i)).RaiseHorizon(shard, reached_.Of(shard));
      raised = true;
    }
    it = ids.empty() ? erasing_.erase(it) : std::next(it);
  }

  absl::erase_if(unanswered_, [&](const auto& entry) {
    const wire::Withdrawal& request = entry.second;
    const Key key = FromWire(request.removed(0).key());
    if (!sessions_.IsOpen(key)) return true;
    const int64_t own = request.removed_size() - int64_t{request.earlier_removes()};
    bool unnoted = !memory_horizons_;
    std::vector<uint32_t> unfinished;
    for (int i = 0; i < request.removed_size(); ++i) {
      if (IsDurable(request.removed(i)) || (i < own && KVTARN_MUTANT("withdrawal_not_durable"))) continue;
      if (ssd_.prompt() || (i < own && !request.may_answer_in_part())) return false;
      if (i < own) unfinished.push_back(static_cast<uint32_t>(i));
      unnoted = true;
    }
    for (size_t i = 0; i < ssd_.drive_count(); ++i) {
      const SsdStore& store = ssd_.store(static_cast<DriveId>(i));
      if (!store.usable() || store.horizons().Of(ShardId{entry.first}) >= FromWire(request.horizon()))
        continue;
      if (!unnoted && store.can_store_horizons()) return false;
      unnoted = true;
    }
    wire::Withdrawal& answer = sessions_.TellLeaderOf(key, &wire::Message::add_withdrawn);
    answer.set_id(request.id());
    answer.set_horizon_unnoted(unnoted);
    answer.mutable_unfinished()->Assign(unfinished.begin(), unfinished.end());
    return true;
  });
  return DateTheUndated() || raised;
}

bool Withdrawals::HasUndatedDrive() const {
  for (size_t i = 0; i < ssd_.drive_count(); ++i) {
    if (ssd_.store(static_cast<DriveId>(i)).lacks_horizons()) return true;
  }
  return false;
}

// The memory comes last, even if it began empty. If it were dated beside a drive that cannot note its
// horizons, that would seem to be a stray at the next start.
bool Withdrawals::DateTheUndated() {
  const bool drives = HasUndatedDrive();
  if (drives && !memory_kept_) memory_horizons_.reset();
  if ((!drives && memory_horizons_) || !erasing_.empty() || !doubts_.empty() || !sessions_.AllOpen())
    return false;
  bool stored = true;
  for (size_t i = 0; i < ssd_.drive_count(); ++i) {
    SsdStore& store = ssd_.store(static_cast<DriveId>(i));
    store.NoteHorizons();
    stored &= !store.usable() || !store.horizons_unstored();
  }
  if (stored && !memory_horizons_) memory_horizons_ = reached_;
  return drives;
}

bool Withdrawals::IsDurable(const wire::Withdrawal::Removed& removed) const {
  const std::vector<ReplicaId> ids = table_.BornBefore(FromWire(removed.key()), FromWire(removed.cutoff()));
  return std::ranges::all_of(ids, [&](ReplicaId id) { return IsDurable(id); });
}

bool Withdrawals::IsDurable(ReplicaId id) const {
  const Replica* replica = table_.Find(id);
  return replica != nullptr ? !replica->catalogued : !table_.Lingers(id);
}

}  // namespace kvtarn::node
