#include "node/ssd/ssd_store.h"

#include "base/log.h"
#include "base/probe.h"
#include "node/replicas/long_lists.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostWaitingChecks = 4096;
constexpr int kMostChecks = 2;  // At once.
constexpr int64_t kNotebookBytesPerSecond = 64 << 10;

Disk::Done WithoutSums(Disk::Loaded loaded) {
  return [loaded = std::move(loaded)](Instant now, const absl::Status& status) {
    status.ok() ? loaded(now, StrideSums{}) : loaded(now, status);
  };
}

}  // namespace

SsdStore::SsdStore(ReplicaTable& table, DriveId drive, Disk& disk, const Timing& timing,
                   Duration scrub_period, Events events)
    : table_(table),
      drive_(drive),
      disk_(disk),
      timing_(timing),
      events_(std::move(events)),
      health_(timing),
      reads_(disk, health_, timing, std::bind_front(&SsdStore::Recheck, this)),
      scrubber_(table, drive, scrub_period) {}

void SsdStore::Open(PoolId pool, const std::shared_ptr<const Standings>& standings) {
  disk_.Open(pool, [this, standings, operation = health_.Begin()](Instant now,
                                                                  absl::StatusOr<DiskContents> contents) {
    health_.End(operation, DiskHealth::Kind::kRead, absl::OkStatus());
    if (opening()) Opened(now, std::move(contents), standings);
  });
}

void SsdStore::Opened(Instant now, absl::StatusOr<DiskContents> contents,
                      std::shared_ptr<const Standings> standings) {
  if (!contents.ok()) return Fail(contents.status());
  state_ = State::kRestoring;
  if (contents->entries.empty() || contents->opened_whole) MakeHorizonsFinal();
  found_notebook_ = std::move(contents->notebook);
  table_.OpenDrive(drive_, contents->capacity_bytes, kSectorBytes);
  if (!KVTARN_MUTANT("restart_forgets_wipes")) wiper_.Opened(now);
  restoring_ = {
      .contents = *std::move(contents), .standings = std::move(standings), .began = now, .used = now};
  walked_ = ReplicaId{};
  RestoreSome();
}

void SsdStore::Restore(const CatalogueEntry& entry) {
  if (HoldsHorizons(entry.replica)) {
    if (!horizons_) horizons_ = entry.horizons;  // The newer entry comes first.
    return;
  }
  Replica* replica =
      table_.Restore(wire::SSD, entry.replica, entry.object, entry.payload_sum, entry.extents, drive_);
  if (replica == nullptr) {
    ++restoring_.rejected;
    const Replica* same = table_.Find(entry.replica);
    if (same == nullptr || !same->IsOn(drive_)) Erase(entry.replica);
    return;
  }
  table_.owners().Learn(entry.object.key.name_space, std::string(entry.name_space));
  replica->last_used = replica->rank = restoring_.used -= 1us;
  const Standings& standings = *restoring_.standings;
  if (const auto kept = std::ranges::lower_bound(standings, replica->id, {}, &Standing::replica);
      kept != standings.end() && kept->replica == replica->id) {
    replica->last_used = restoring_.began - kept->idle;
    replica->rank = restoring_.began - kept->rank;
    replica->merit = std::min(kept->merit, Recency::kMostMerit);
  }
  replica->dropped = replica->erased = entry.erased;
  if (!KVTARN_MUTANT("drive_forgets_dropped_members")) replica->dropped |= entry.dropped;
  eraser_.Restored(*replica);
  scrubber_.Restored(*replica, restoring_.contents.closed_cleanly);
  events_.restored(*replica);
}

void SsdStore::RestoreSome() {
  // Newest first, since of two entries that claim one sector it is the newer that is right.
  std::vector<CatalogueEntry>& entries = restoring_.contents.entries;
  for (size_t step = 0; step < kReplicasPerStep && !entries.empty(); ++step, PopAndRelease(entries)) {
    restoring_.records += 1 + RecordsOfList(entries.back().object);
    Restore(entries.back());
  }
  if (!entries.empty()) return;

  // Replicas that were kept in memory remember their counterparts, which the catalogue does not.
  walked_ = table_.Walk(walked_.value(), [this](const Replica& replica) {
    if (replica.counterpart == ReplicaId{} || replica.state == ReplicaState::kFreeing) return;
    if (Replica* counterpart = table_.Find(replica.object.key, replica.counterpart))
      counterpart->counterpart = replica.id;
  });
  if (walked_) return;

  state_ = State::kOpen;
  if (const uint64_t rejected = std::exchange(restoring_, {}).rejected; rejected > 0) {
    KVTARN_LOG(kWarn, "dropped SSD catalogue entries that overlap or make no sense", {"entries", rejected});
  }
  if (table_.drive(drive_).unchecked_replicas > 0) {
    KVTARN_LOG(kInfo, "SSD was not closed cleanly; checking its replicas in the background",
               {"replicas", table_.drive(drive_).unchecked_replicas},
               {"bytes", table_.drive(drive_).unchecked_bytes});
  }
}

void SsdStore::Copy(Replica& from, Replica& to, Copied copied) {
  // Nobody can read what the disk is to write to, and nobody can write to what it is to read.
  KVTARN_INVARIANT(from.state >= ReplicaState::kSealed && to.state == ReplicaState::kReserved);
  scrubber_.NoteOtherWork();
  to.payload_sum = from.payload_sum;
  to.dropped = to.erased = from.erased;
  const uint64_t size = from.object.piece_bytes();
  const Pin in_memory(table_, from.tier == wire::MEMORY ? from : to);
  Disk::Loaded done = Begin({Pin(table_, from), Pin(table_, to), std::move(copied)});
  if (to.tier == wire::SSD) {
    to.catalogued = true;
    disk_.Store(EntryOf(table_, to), AsConst(in_memory.bytes(0, size)), WithoutSums(std::move(done)));
  } else {
    disk_.Load(EntryOf(table_, from), in_memory.bytes(0, size), std::move(done));
  }
}

std::unique_ptr<Source> SsdStore::Read(Instant now, Replica& replica, const wire::Read& request, Party reader,
                                       Store::Wake wake) {
  scrubber_.NoteOtherWork();
  return WithoutErased(reads_.Open(now, Pin(table_, replica), request.offset(), request.length(),
                                   {reader, request.job().id()}, std::move(wake)),
                       replica, request.offset());
}

void SsdStore::Recheck(ReplicaId id) {
  if (to_check_.size() < kMostWaitingChecks) to_check_.insert(id);
}

void SsdStore::Probe(Replica* replica) {
  if (!usable() || probes_ > 0) return;
  ProbeWrite(replica);
  if (replica == nullptr) return;
  ++probes_;
  disk_.Load(EntryOf(table_, *replica), {}, Begin({.from = Pin(table_, *replica), .probes = true}));
}

// The sector is a free one, or else the replica's. An error does not count toward giving the drive up: a mere
// question must not cost replicas that can still be read. A lack of room is no fault of the drive.
void SsdStore::ProbeWrite(Replica* replica) {
  const std::optional<Extents> lent = table_.LendGranule(drive_);
  probe_failed_ = !lent && replica == nullptr;
  if (probe_failed_) return;
  if (!lent) rewritten_.emplace(table_, *replica);
  ++probes_;
  disk_.Rewrite((lent ? *lent : replica->extents).front().offset, lent.has_value(),
                [this, lent, operation = health_.Begin()](Instant, const absl::Status& status) {
                  health_.Forget(operation);
                  if (lent) table_.TakeBack(drive_, *lent);
                  rewritten_.reset();
                  --probes_;
                  probe_failed_ = !status.ok() && !absl::IsResourceExhausted(status);
                  if (probe_failed_) {
                    KVTARN_LOG(kError, "SSD operation failed", {"error", std::string(status.message())});
                  }
                });
}

// In an idle pool, no write would show that somebody has freed some space.
void SsdStore::CheckRoom() {
  const std::optional<Extents> lent = table_.LendGranule(drive_);
  if (!lent) return;
  disk_.Rewrite(lent->front().offset, /*is_free=*/true, [this, lent](Instant, const absl::Status& status) {
    table_.TakeBack(drive_, *lent);
    if (status.ok()) health_.NoteRoom();
  });
}

Disk::Loaded SsdStore::Begin(Work work) {
  const DiskHealth::Operation operation = health_.Begin();
  work_.emplace(operation, std::move(work));
  return [this, operation](Instant now, const absl::StatusOr<StrideSums>& sums) {
    Finish(now, operation, sums);
  };
}

void SsdStore::Finish(Instant now, DiskHealth::Operation operation, const absl::StatusOr<StrideSums>& sums) {
  const absl::Status& status = sums.status();
  const Work work = std::move(work_.extract(operation).mapped());
  Replica& from = work.from.replica();
  const bool wrote = from.tier == wire::MEMORY;
  health_.End(operation, wrote ? DiskHealth::Kind::kWrite : DiskHealth::Kind::kRead, status);

  const bool sound = wrote ? !absl::IsDataLoss(status) : status.ok();
  if (from.state != ReplicaState::kFreeing && (wrote || !failed())) {
    if (!wrote) Verified(from, sound);
    if (!sound && !from.damaged) from.unreadable = !absl::IsDataLoss(status);
    const bool asked = !work.to && !work.scrubs && !work.probes;
    if (!sound || asked) events_.checked(now, from, sound, sums.value_or(StrideSums{}));
  }
  if (work.to) {
    work.copied(now, status.ok());
  } else if (work.scrubs) {
    scrubber_.Finished(now);
  } else if (work.probes) {
    --probes_;
  } else {
    --checks_;
    to_check_.erase(from.id);
  }
}

// A bad replica stays unchecked until it is freed. By then its leader counts the object as short of a
// replica, so there is no moment at which neither of them knows of anything wrong.
void SsdStore::Verified(Replica& replica, bool sound) {
  if (replica.damaged) return;
  if (sound) return table_.SetUnchecked(replica, false);
  if (!replica.unchecked) scrubber_.DoubtAll(replica);
}

void SsdStore::Check(Replica& replica, bool scrubs) {
  disk_.Load(EntryOf(table_, replica), {}, Begin({.from = Pin(table_, replica), .scrubs = scrubs}));
}

void SsdStore::Erase(ReplicaId id) {
  if (KVTARN_MUTANT("ssd_entry_outlives_space")) return wiper_.Freed({}, table_.Uncatalogued(drive_, id));
  disk_.Erase(id, [this, id, operation = health_.Begin()](Instant now, const absl::Status& status) {
    health_.End(operation, DiskHealth::Kind::kErase, status);
    status.ok() ? wiper_.Freed(now, table_.Uncatalogued(drive_, id)) : erase_again_.push_back(id);
  });
}

// It does not count toward the drive's health: a fault in free space must not cost replicas that can still be
// read.
void SsdStore::WipeSome(Instant now) {
  const Extents extents = wiper_.Next(now);
  if (extents.empty()) return;
  KVTARN_REACHED("free_space_wiped");
  disk_.Zero(extents, [this](Instant then, const Zeroing& zeroing) {
    wiper_.Finished(then, zeroing);
    if (zeroing.status.ok()) return;
    KVTARN_LOG(kWarn, "SSD's free space could not be wiped; trying again",
               {"error", std::string(zeroing.status.message())});
  });
}

void SsdStore::MakeHorizonsFinal() {
  if (std::exchange(horizons_, Horizons::Final()) != Horizons::Final()) storing_horizons_ = Storing::kWanted;
}

void SsdStore::StoreHorizons(ReplicaId entry) {
  storing_horizons_ = Storing::kNotWanted;
  const auto stored = [this, entry, operation = health_.Begin()](Instant, const absl::Status& status) {
    health_.End(operation, DiskHealth::Kind::kErase, status);
    if (!status.ok()) storing_horizons_ = Storing::kWantedAtTick;
    if (status.ok() && entry == kSpareHorizonsEntry) StoreHorizons(kHorizonsEntry);
  };
  disk_.Store({.replica = entry, .horizons = Horizons::Final()}, {}, stored);
}

Instant SsdStore::Poll(Instant now) {
  if (state_ == State::kRestoring) RestoreSome();
  const uint64_t listed = opening() ? disk_.listed_records() : 0;
  table_.ExpectRecords(drive_, listed - std::min(listed, restoring_.records));
  if (giving_up()) GiveUpSome();
  for (const ReplicaId id : table_.TakeErasable(drive_)) {
    if (!failed()) Erase(id);
  }

  while (usable() && checks_ < kMostChecks && !to_check_.empty()) {
    Replica* replica = table_.Find(to_check_.extract(to_check_.begin()).value());
    if (replica == nullptr || replica->damaged) continue;
    ++checks_;
    Check(*replica, /*scrubs=*/false);
  }

  if (!usable()) return walked_ ? now : kNever;
  if (storing_horizons_ == Storing::kWanted) StoreHorizons(kSpareHorizonsEntry);
  for (Replica* replica : scrubber_.Next(now)) Check(*replica, /*scrubs=*/true);
  WipeSome(now);
  const Instant eraser_due = eraser_.Poll(now);
  return scrubber_.doubting() ? now : std::min({scrubber_.due(), wiper_.due(), eraser_due});
}

void SsdStore::KeepNotebook(Instant now, const std::shared_ptr<const std::string>& notebook) {
  if (!notebook || notebook == stored_notebook_ || now < next_notebook_ || !usable()) return;
  next_notebook_ = kNever;
  disk_.StoreNotebook(*notebook, [this, notebook](Instant then, const absl::Status& status) {
    if (status.ok()) stored_notebook_ = notebook;
    next_notebook_ = then + (status.ok() ? timing_.node_heartbeat : timing_.node_absent) +
                     Duration(1s) * std::ssize(*notebook) / kNotebookBytesPerSecond;
  });
}

void SsdStore::Tick(Instant now) {
  reads_.Tick(now);
  disk_.SetSpareBuffers(table_.UnusedRoomOfADrive());
  if (state_ == State::kOpening) {
    const uint64_t progress = disk_.progress();
    if (std::exchange(open_progress_, progress) != progress) health_.Advanced();
  }
  if (state_ != State::kFailed) {
    health_.Tick(now);
    if (!health_.failure().ok()) Fail(health_.failure());
  }
  if (evacuating()) ReviewEvacuation();
  if (takes_writes()) {
    for (size_t step = 0; step < kReplicasPerStep && !erase_again_.empty(); ++step, erase_again_.pop_back())
      Erase(erase_again_.back());
    if (storing_horizons_ == Storing::kWantedAtTick) storing_horizons_ = Storing::kWanted;
    if (health_.TakeCheckOfRoom()) CheckRoom();
  }
}

void SsdStore::ReviewEvacuation() {
  const uint64_t left = table_.drive(drive_).replicas;
  if (!std::exchange(evacuation_logged_, true)) {
    KVTARN_LOG(kError, "SSD takes no writes; moving its replicas to other nodes", {"folder", disk_.name()},
               {"replicas", left});
  }
  if (left == 0) Fail(health_.write_failure());
}

void SsdStore::Fail(const absl::Status& why) {
  KVTARN_INVARIANT(!health_.failure().ok() || table_.drive(drive_).replicas == 0);  // R7
  KVTARN_REACHED("disk_failed");
  LogSsdFailure(disk_.name(), why);
  restoring_ = {};
  if (std::exchange(state_, State::kFailed) == State::kOpening) return;
  walked_ = ReplicaId{};
  GiveUpSome();
}

void SsdStore::GiveUpSome() {
  walked_ = table_.Walk(walked_.value(), [this](Replica& replica) {
    if (!replica.IsOn(drive_)) return;
    const bool dropped = replica.state == ReplicaState::kFreeing;
    table_.AbandonEntry(replica);
    if (!dropped) events_.lost(replica);
  });
  if (!walked_) events_.failed(drive_);
}

size_t SsdStore::CountStranded() const {
  if (!failed()) return 0;
  absl::btree_set<ReplicaId> stranded;
  if (rewritten_) stranded.insert(rewritten_->replica().id);
  for (const auto& [id, pin] : eraser_.pinned()) stranded.insert(id);
  for (const auto& [operation, work] : work_) {
    stranded.insert(work.from.replica().id);
    if (work.to) stranded.insert(work.to->replica().id);
  }
  return std::ranges::count_if(stranded, [&](ReplicaId id) { return table_.Find(id) == nullptr; });
}

}  // namespace kvtarn::node
