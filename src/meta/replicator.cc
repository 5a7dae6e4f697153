#include "meta/replicator.h"

#include "base/log.h"
#include "base/probe.h"
#include "meta/control/give_back.h"
#include "meta/control/planner.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kHandoverLimit = 2s;
// Each swap leaves a copy of the record on etcd's disk, and has every node fetch the map.
constexpr int64_t kMarkedBytesPerSecond = 64 << 10;

int64_t CountLed(const PoolRecord& record, Incarnation server) {
  return std::ranges::count(record.shards, server, &ShardRecord::leader);
}

int64_t CountHeld(const PoolRecord& record, Incarnation server) {
  return std::ranges::count_if(record.shards, [&](const ShardRecord& shard) { return shard.Has(server); });
}

}  // namespace

Replicator::Replicator(MetaConfig config, Random& random, Etcd& etcd, Outbox& outbox, MakeIndex make_index)
    : config_(std::move(config)),
      random_(random),
      make_index_(std::move(make_index)),
      peers_(random.NewId<Incarnation>(), config_.timing, outbox),
      record_store_(
          etcd, config_.timing,
          {.changed = [this](Instant now, const PoolRecord& previous) { RecordChanged(now, previous); },
           .answered =
               [this](Instant now) {
                 if (!copies_) return;
                 if (record_store_.era_due() && record_store_.can_swap()) {
                   copies_->DoubtEpochs(now);
                   membership_.Listen();
                 }
                 if (!record_store_.era_due() && membership_.HasListened()) witnesses_.ForgetSilentNodes(now);
                 copies_->EtcdAnswered();
               },
           // As after a swap that lost to another, the backups that resigned for it take batches again.
           .refused =
               [this](Instant now) {
                 review_due_ = true;
                 if (copies_) copies_->FollowRecord(now);
               }}),
      membership_(config_, peers_, random),
      clears_(record_store_.record(), peers_, changes_, random, outbox),
      quota_changes_(record_store_.record(), changes_, outbox),
      order_changes_(record_store_.record(), changes_, outbox),
      retirements_(record_store_.record(), peers_, changes_),
      releases_(record_store_.record(), changes_, outbox),
      witnesses_(record_store_.record(), config_.timing, outbox) {}

void Replicator::RecordChanged(Instant now, const PoolRecord& previous) {
  peers_.AdvanceClock(now);
  peers_.Track(record());
  membership_.Follow(previous, record());
  // What a server saw before it joined is no evidence of a loss: its first glance may be of any age.
  witnesses_.FollowRecord(copies_ ? previous : record());
  review_due_ = true;
  if (!membership_.enrolled()) return;
  if (!copies_) {
    KVTARN_LOG(kInfo, "joined the pool", {"shards", record().shards.size()},
               {"replicas", record().default_replicas}, {"servers", record().servers.size()});
    if (record().shards.size() != config_.shards || record().default_replicas != config_.replicas ||
        record().shape != config_.shape) {
      KVTARN_LOG(kWarn,
                 "the pool was created with other --shards, --replicas, --parities or --data-pieces, and "
                 "keeps them");
    }
    witnesses_.Listen(now);
    copies_.emplace(record(), peers_, config_.timing);
    copies_->Drive(make_index_(record(), *copies_));
  }
  copies_->FollowRecord(now);
  LogChanges(previous);
}

void Replicator::LogChanges(const PoolRecord& previous) {
  if (record().hold() > previous.hold()) {
    KVTARN_LOG(kError,
               "etcd has been restored or has lost writes, so earlier objects are held; repeat each "
               "Remove and Clear since the backup, then run `kvtarn release`");
  }
  for (size_t i = 0; i < previous.shards.size(); ++i) {
    const ShardRecord& shard = record().shards[i];
    if (shard.leader != peers_.self() || shard.epoch == previous.shards[i].epoch) continue;
    const Incarnation predecessor = previous.shards[i].leader;
    failovers_ += predecessor != Incarnation{} && !shard.Has(predecessor) && !peers_.Stopping(predecessor);
    if (shard.emptied_in == shard.epoch) {
      KVTARN_LOG(kWarn, "every copy of a shard was lost; rebuilding it from the nodes", {"shard", i});
    }
  }
  const int64_t leads = CountLed(record(), peers_.self());
  const int64_t held = CountHeld(record(), peers_.self());
  if (leads != CountLed(previous, peers_.self()) || held != CountHeld(previous, peers_.self())) {
    KVTARN_LOG(kInfo, "this server's shards have changed", {"leads", leads}, {"in_sync", held});
  }
}

void Replicator::Receive(Instant now, const wire::Replication& frame) {
  if (!copies_ || PoolId{frame.pool()} != record().id) return;
  peers_.AdvanceClock(now);
  if (frame.record_version() > record().version && !frame.record().empty())
    record_store_.Overhear(now, frame.record());
  const bool waited = swap_turns_.MustWait(record_store_.overtaken());
  swap_turns_.Hear(Incarnation{frame.from()}, frame.overtaken());
  review_due_ |= waited && !swap_turns_.MustWait(record_store_.overtaken());
  const bool was_stopping = peers_.Stopping(Incarnation{frame.from()});
  if (!peers_.Hear(frame)) return;
  review_due_ |= frame.stopping() && !was_stopping;
  copies_->Receive(now, frame);
}

void Replicator::Disconnected(Instant now, const Address& peer) {
  peers_.AdvanceClock(now);
  review_due_ |= peers_.Disconnected(peer);
}

void Replicator::Advance(Instant now) {
  peers_.AdvanceClock(now);
  if (copies_ && record_store_.can_swap()) copies_->RenewEarlyEpochs(now);
  if (copies_ && !record_store_.era_due()) copies_->HearBackupsVouch();
  if (copies_) review_due_ |= copies_->Advance(now);
  // Or those shards would be down until etcd was well again.
  if (copies_ && !record_store_.can_swap() && !record_store_.undecided()) copies_->CallOffHandovers(now);
  clears_.Answer();
  quota_changes_.Answer();
  releases_.Answer();
  order_changes_.Answer();
  for (Address& asker : retirements_.Answer()) retire_askers_.push_back(std::move(asker));
}

Instant Replicator::Flush(Instant now) {
  const bool heartbeat = peers_.Beat(now);
  review_due_ |= heartbeat;
  if (!record_store_.reachable()) membership_.EtcdFailed();
  bool more = copies_ && copies_->Flush(now, heartbeat);
  swap_turns_.set_has_clear(clears_.WantsSwap());
  if (!record_store_.busy()) more |= TalkToEtcd(now);
  const uint32_t plea = swap_turns_.PleaFor(record_store_.overtaken());
  const bool starved = plea >= SwapTurns::kStarved;
  if (std::exchange(starved_, starved) != starved) peers_.GreetAll();
  if (copies_ || starved) {
    peers_.Send({record(), record_store_.bytes(), !record_store_.can_swap(), stop_by_ != kNever, plea});
  }
  if (stop_by_ != kNever) stopped_ = now >= stop_by_ || HasHandedOver();
  return more ? now : peers_.next_beat();
}

void Replicator::PlanEra(PoolRecord& next) {
  const uint64_t missing = witnesses_.newest_missing();
  const bool era_is_full = next.version + 1 - Eras::BaseOf(next.version) >= Eras::kMaxCount;
  const bool has_fallen = record_store_.slack_has_fallen();
  const bool begins = record_store_.era_due() || missing != 0 || era_is_full || has_fallen;
  if (begins) {
    next.BeginEra(KVTARN_MUTANT("era_without_a_tag") ? 0 : random_.Next(), missing);
    if (has_fallen) HoldBefore(next.version, next);
    witnesses_.Plan(next);
  }
  if (begins || !next.HasSlackBound()) record_store_.NoteSlack(next);
}

void Replicator::PlanMark(Instant now, PoolRecord& next) {
  if (!record_store_.mark_due() || KVTARN_MUTANT("removes_leave_no_mark")) return;
  if ((now < next_mark_ || swap_turns_.MustWait(record_store_.overtaken())) && next == record()) return;
  next.mark = random_.Next();
  next_mark_ = now + config_.timing.node_heartbeat +
               Duration(1s) * std::ssize(record_store_.bytes()) / kMarkedBytesPerSecond;
}

// It goes with any other swap. Only one server makes a swap for it alone.
void Replicator::PlanCalendar(Instant now, PoolRecord& next) const {
  if (const Epoch emptied = NewlyAllEmptiedBy(record(), next);
      emptied != Epoch{} && !calendar_.is_set() && !KVTARN_MUTANT("guess_ages_older_objects"))
    next.calendar.unvoted_before = emptied;
  Duration longest{};
  for (const auto& [pattern, each] : next.max_ages)
    longest = std::max(longest, each.removed() ? 0s : each.age);
  const std::optional<StoredCalendar> latest = calendar_.ToStore(now, next.calendar, longest);
  if (!copies_ || !latest || latest->floor < next.calendar.floor) return;
  const bool is_due =
      next.shards.front().leader == self() && Calendar::IsOutdated(next.calendar, *latest, longest > 0s);
  if (!is_due && next == record()) return;
  if (next.calendar.skips != latest->skips) {
    for (auto& [pattern, each] : next.max_ages) {
      if (each.expired_before != Date{})
        each.expired_before = Later(each.expired_before, latest->skips.back().length);
    }
  }
  next.calendar = *latest;
}

// A plan may resign a backup or stop a leader, so none is made while etcd seems to be down or full: the
// shards then go on as they are. Returns whether a plan was made, which may have begun work for the next
// turn.
bool Replicator::TalkToEtcd(Instant now) {
  peers_.NoteEtcdProofs(record_store_.logged_calls());
  if ((record_store_.MayHaveLapsed(now) && !KVTARN_MUTANT("swap_follows_pause")) ||
      (record_store_.gauge_due() && record_store_.can_swap())) {
    record_store_.Glance();
    if (copies_) copies_->EtcdAsked(/*proves=*/false);
    return false;
  }
  // That holds in this turn alone, so the plan cannot wait for a heartbeat.
  review_due_ |= std::ranges::any_of(record().servers, [&](const ServerRecord& server) {
    return peers_.CutOffFromEtcd(server.id) && CountLed(record(), server.id) > 0;
  });
  const bool planned = (review_due_ || record_store_.era_due()) && record_store_.can_swap();
  if (planned) {
    review_due_ = false;
    PoolRecord next = record();
    PlanEra(next);
    if (copies_ && !membership_.Listening(record(), witnesses_.AllHeard(now)))
      Planner(next, *copies_, peers_, membership_, stop_by_ != kNever).Plan();
    witnesses_.PlanUnwitnessed(next);
    if (swap_turns_.MustWait(record_store_.overtaken())) {
      KVTARN_REACHED("requests_wait_for_a_starved_server");
    } else {
      clears_.Plan(next);
      // A raise keeps expired what the listed age had expired. Only the nodes can show that this age is no
      // longer in force, and that etcd has lost its raise.
      const bool may_raise = (calendar_.IsSure() && witnesses_.HasHalf() && !witnesses_.MayLackFacts()) ||
                             KVTARN_MUTANT("raise_unwitnessed");
      quota_changes_.Plan(next, may_raise ? std::optional(calendar_.At(now).date) : std::nullopt);
      order_changes_.Plan(next);
    }
    releases_.Plan(next);
    retirements_.Plan(next);
    membership_.Plan(next);
    PlanMark(now, next);
    PlanCalendar(now, next);
    record_store_.Propose(std::move(next));
  }
  // Rounds may rest on a glance only where no swap could have replaced their leader. A sole server still
  // takes one, so that it stops soon if it has wrongly been given up for dead.
  const bool glance_will_do = membership_.Sole(record()) || KVTARN_MUTANT("lone_leader_trusts_a_glance");
  const bool rounds_wait = copies_ && copies_->WantsEtcdRead();
  bool proves = true;
  if (!record_store_.busy() && now >= next_probe_ && std::exchange(probe_wanted_, false)) {
    next_probe_ = now + config_.timing.resend;  // A token that only watches must not keep etcd's disks busy.
    record_store_.Read();
  }
  if (!record_store_.busy() &&
      record_store_.ReadDue(now, rounds_wait ? Duration::zero() : EtcdPollInterval())) {
    (rounds_wait && !glance_will_do) || peers_.OneLacksEtcd() ? record_store_.Read() : record_store_.Glance();
    proves = rounds_wait;
  }
  if (record_store_.busy() && copies_) copies_->EtcdAsked(proves);
  return planned;
}

// Peers pass on every change, so while all are heard the poll only has to notice a challenge or a rollback.
// When one goes quiet, this server must know whether etcd is there before it acts.
Duration Replicator::EtcdPollInterval() const {
  return config_.timing.copy_silence * (copies_ && peers_.calm() ? 3 : 1);
}

void Replicator::Stop(Instant now) {
  if (stop_by_ != kNever) return;
  stop_by_ = now + kHandoverLimit;
  review_due_ = true;
  peers_.BeatNow();
}

bool Replicator::HasHandedOver() const {
  if (!copies_ || !record_store_.can_swap()) return true;
  const auto could_take_it = [&](Incarnation id) {
    return id != peers_.self() && peers_.Responsive(id) && !peers_.Stopping(id);
  };
  return std::ranges::none_of(record().shards, [&](const ShardRecord& shard) {
    return shard.Has(peers_.self()) &&
           (could_take_it(shard.leader) || std::ranges::any_of(shard.backups, could_take_it));
  });
}

std::optional<absl::Status> Replicator::outcome() const {
  if (!record_store_.verdict().ok()) return record_store_.verdict();
  if (membership_.dismissal()) return membership_.dismissal();
  if (stopped_) return absl::OkStatus();
  return std::nullopt;
}

std::string Replicator::Unready() const {
  if (stop_by_ != kNever || outcome()) return "it is stopping";
  if (!copies_) return "it has not joined the pool";
  const auto live = [&](Incarnation id) { return record().Server(id) != nullptr; };
  const auto covered = [&](const ShardRecord& shard) {
    const size_t copies = live(shard.leader) + std::ranges::count_if(shard.backups, live);
    return shard.Has(peers_.self()) || copies >= kCopies;
  };
  return std::ranges::all_of(record().shards, covered)
             ? ""
             : "it is not yet in sync with every shard that needs it";
}

void Replicator::ListPeersInTouch(wire::Pong& pong) const {
  for (const ServerRecord& server : record().servers) {
    if (server.id != peers_.self() && peers_.Responsive(server.id)) pong.add_hears(server.address);
  }
}

void Replicator::FillStatus(wire::MetaStatus& status) const {
  status.set_name(config_.name);
  status.set_incarnation(Raw(peers_.self()));
  status.set_etcd_reachable(record_store_.can_swap());
  status.set_etcd_full(record_store_.full());
  status.set_etcd_proofs(1 + record_store_.logged_calls());
  if (!copies_) return;
  *status.mutable_map() = MapOf(record());
  status.set_hold(record().hold());
  for (const Incarnation id : record().unfenced) status.add_unfenced(record().Server(id)->name);
  status.set_in_sync(CountHeld(record(), peers_.self()));
  (*status.mutable_counters())["failovers"] = failovers_;
  (*status.mutable_counters())["etcd_failed_calls"] = record_store_.failed_calls();

  size_t staying = 0;
  for (const ServerRecord& server : record().servers) {
    if (server.retiring) status.add_retiring(server.name);
    staying += !server.retiring;
  }
  for (uint32_t i = 0; i < record().shards.size(); ++i) {
    if (!copies_->Serving(ShardId{i})) continue;
    wire::MetaStatus::Shard& out = *status.add_leads();
    out.set_id(i);
    out.set_epoch(Raw(record().shards[i].epoch));
    out.set_wanted_copies(std::min(staying, kCopies));
    for (const ServerRecord& server : record().servers) {
      if (record().shards[i].Has(server.id) && !peers_.Silent(server.id)) out.add_in_sync(server.name);
    }
    // A round needs every backup, or etcd if there is none, and only etcd can take a silent backup off the
    // list. That is said even if no request is waiting yet.
    const std::vector<Incarnation>& backups = record().shards[i].backups;
    const bool needs_etcd =
        backups.empty() || std::ranges::any_of(backups, [&](Incarnation id) { return peers_.Silent(id); });
    const bool etcd_serves =
        membership_.Sole(record()) ? record_store_.reachable() : record_store_.can_swap();
    out.set_stalled(copies_->Stuck(ShardId{i}) || (needs_etcd && !etcd_serves));
  }
}

}  // namespace kvtarn::meta
