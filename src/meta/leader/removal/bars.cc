#include "meta/leader/removal/bars.h"

#include "base/check.h"
#include "base/log.h"
#include "base/namespaces.h"
#include "base/probe.h"
#include "meta/leader/removal/bar_pack.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kBarsPerSweepStep = 256;
// The room for Removes is so many times that for members.
constexpr uint64_t kPartForMembers = 8;

}  // namespace

Bars::Bars(Leadership& leadership, Sessions& sessions, Removals& removals, Succession succession)
    : leadership_(leadership), sessions_(sessions), removals_(removals) {
  const bool has_none = succession == Succession::kFirst || leadership.shared_state().archive == nullptr;
  if (!known() && (has_none || KVTARN_MUTANT("bars_lost_in_rebuild")))
    leadership.Commit(SetBarState{.format_unsaved = true});
  must_read_ = !known();
  if (known()) written_back_in_ = leadership.index().bar_state()->written_back_in;
}

bool Bars::Covers(const Object& object, const Key& key) const {
  KVTARN_CHECK(known());
  const Bar* bar = leadership_.index().bars().Find(key);
  return bar != nullptr && eras().Before(object.birth(), bar->cutoff) &&
         !KVTARN_MUTANT("barred_replica_adopted");
}

bool Bars::HasRoomFor(const Key& key) const { return Fits(key, BarKind::kRemove); }

bool Bars::Fits(const Key& key, BarKind kind) const {
  const BarTable& bars = leadership_.index().bars();
  if (const Bar* bar = bars.Find(key); bar != nullptr && (bar->kind == kind || bar->kind == BarKind::kRemove))
    return true;
  const SharedState& shared_state = leadership_.shared_state();
  const uint64_t room = shared_state.most_bars / (kind == BarKind::kMember ? kPartForMembers : 1);
  const uint64_t tenants = bars.RoomUsedBy(TenantOf(leadership_.namespaces().NameOf(key.name_space)), kind);
  return bars.room_used(kind) + tenants < room / shared_state.shard_count;
}

void Bars::Add(const Key& key, Birth cutoff, const Caller& remover) {
  KVTARN_CHECK(known());
  Raise({key, cutoff, LatestGeneration(key.name_space)}, leadership_.namespaces().NameOf(key.name_space));
  saved_.Save(key, cutoff, remover);
}

void Bars::BarMembers(const Object& run, MemberSet members) {
  KVTARN_CHECK(known());
  ForEachPlace(members, [&](uint32_t place) {
    const Key key = run.KeyAt(place);
    if (!Fits(key, BarKind::kMember)) {
      if (!std::exchange(warned_of_room_, true)) {
        KVTARN_LOG(kWarn,
                   "a shard has no room to bar grouped keys that are put again, so a rebuild may give their "
                   "earlier bytes; a Clear makes room",
                   {"key", ToString(key)});
      }
      return;
    }
    saved_.SaveUnasked(key);
    Raise({key, {run.epoch, ObjectId{Raw(run.id) + 1}}, LatestGeneration(key.name_space), BarKind::kMember},
          leadership_.namespaces().NameOf(key.name_space));
  });
}

// Only this shard's copies remember a FREE that cannot be sent, and they may all be lost before it can.
bool Bars::MayOutliveItsFrees(const Record& record) const {
  const auto hears = [&](const Replica& replica) { return sessions_.IsReachable(replica.slot); };
  const Object& object = record.object;
  if (KVTARN_MUTANT("replaced_object_gets_no_bar")) return false;
  if (!object.has_parity())
    return record.replicas.size() < object.wanted_replicas || !std::ranges::all_of(record.replicas, hears);
  return CountPieces(record, hears) + object.data_pieces <= object.piece_count();
}

void Bars::DropForGood(Record& record, Cause cause, MemberSet keys) {
  const bool whole = keys == record.live() || KVTARN_MUTANT("replaced_member_takes_its_run");
  if (!whole || (cause == Cause::kReplaced && MayOutliveItsFrees(record)))
    BarMembers(leadership_.index().WithList(record.object), keys);
  if (whole) return removals_.DropAll(record, cause);
  ForEachPlace(keys, [&](uint32_t place) { removals_.DropKey(record, cause, place); });
  TellDropped(record.object.key);
}

bool Bars::Reconcile(const wire::Inventory::Replica& offered) {
  if (offered.object().member_count() == 0) return false;
  std::optional<Record> record = leadership_.index().Find(FromWire(offered.object().key()));
  if (!record || record->Find(ReplicaId{offered.id()}) == nullptr) return false;
  if (const MemberSet gone = record->live() & offered.dropped()) {
    KVTARN_REACHED("node_knew_of_dropped_member");
    DropForGood(*record, Cause::kSuperseded, gone);
  }
  return (record->dropped & ~offered.dropped()) != 0;
}

void Bars::TellDropped(const Key& run, std::optional<Slot> only) {
  const std::optional<Record> record = leadership_.index().Find(run);
  if (!record) return;
  removals_.dropped_members().Add(run);
  for (const Replica& replica : record->replicas) {
    if (only.value_or(replica.slot) != replica.slot || !sessions_.IsOpen(replica.slot)) continue;
    sessions_.TellVerdict(replica.slot, record->object, replica.id, wire::Verdict::PUBLISHED)
        .set_needs_no_answer(true);
  }
}

// Each object loses all its keys in one step, since one that is freed needs no bars.
void Bars::Supersede(const Object& younger, MemberSet keys, Cause cause) {
  absl::btree_map<Key, MemberSet> taken;
  ForEachPlace(keys, [&](uint32_t place) {
    if (const std::optional<Removals::Found> earlier = removals_.FindKey(younger.KeyAt(place))) {
      if (IsFragment(earlier->record)) KVTARN_REACHED("fragment_superseded");
      taken[earlier->record.object.key] |= OnlyMember(earlier->home.place);
    }
  });
  for (const auto& [name, members] : taken) {
    Record earlier = removals_.Find(name).value();
    DropForGood(earlier, cause, members);
  }
}

void Bars::Raise(Bar bar, std::string_view name) {
  const BarTable& bars = leadership_.index().bars();
  if (const Bar* earlier = bars.Find(bar.key)) {
    const BarKind kind = bar.kind == earlier->kind ? bar.kind : BarKind::kRemove;
    if (!eras().Before(earlier->cutoff, bar.cutoff)) bar = *earlier;
    bar.kind = kind;
    if (bar == *earlier) return;
  }
  leadership_.Commit(SetBar{bar, std::string(bars.NameOf(bar.key.name_space).empty() ? name : "")});
}

// Any prefix may cover a namespace whose name is unknown.
Generation Bars::LatestGeneration(NamespaceId id) const {
  Generation latest = leadership_.GenerationOf(id);
  if (leadership_.namespaces().NameOf(id).empty()) {
    for (const auto& [pattern, cleared] : leadership_.shared_state().log.cleared_prefixes())
      latest = eras().Later(latest, cleared.generation);
  }
  return latest;
}

// The server forgets the name of a namespace that has no objects, so this goes by the name that the bars
// keep.
bool Bars::IsCleared(NamespaceId id, Generation generation, Epoch epoch) const {
  if (leadership_.IsCleared(id, generation, epoch)) return true;
  const ShardLog& log = leadership_.shared_state().log;
  const std::string_view name = leadership_.index().bars().NameOf(id);
  return !name.empty() && std::ranges::any_of(log.cleared_prefixes(), [&](const auto& prefix) {
    return kvtarn::Covers(prefix.first, name) &&
           eras().Before(log.GenerationForClears(generation, epoch), prefix.second.cleared_before);
  });
}

bool Bars::sweeping() {
  const uint64_t clears = leadership_.namespaces().clears_version();
  if (known() && !sweep_from_ && std::exchange(clears_swept_, clears) != clears &&
      leadership_.index().bars().size() > 0)
    sweep_from_ = Key{};
  return sweep_from_.has_value();
}

// A step stays within one namespace, whose bars mostly share their generation and epoch.
void Bars::SweepStep() {
  const BarTable& bars = leadership_.index().bars();
  const Bar* bar = bars.FirstFrom(sweep_from_.value());
  const NamespaceId id = bar != nullptr ? bar->key.name_space : NamespaceId{};
  if (!IsCleared(id, Generation{}, Epoch{})) bar = bars.FirstAfter({id, UINT64_MAX, UINT64_MAX});
  absl::btree_map<std::pair<Generation, Epoch>, bool> verdicts;
  for (size_t i = 0; i < kBarsPerSweepStep && bar != nullptr && bar->key.name_space == id; ++i) {
    const Key key = bar->key;
    const auto [cleared, is_new] = verdicts.try_emplace(std::pair(bar->generation, bar->cutoff.epoch));
    if (is_new) cleared->second = IsCleared(id, bar->generation, bar->cutoff.epoch);
    if (cleared->second || KVTARN_MUTANT("earlier_clear_lifts_bar")) {
      KVTARN_REACHED("bar_covered_by_clear");
      leadership_.Commit(EraseBar{key});
    }
    bar = bars.FirstAfter(key);
  }
  sweep_from_ = bar != nullptr ? std::optional(bar->key) : std::nullopt;
}

void Bars::BeginReading() {
  SharedState& shared_state = leadership_.shared_state();
  reading_ = std::make_shared<Reading>();
  reading_->state.written_back_in = written_back_in_;
  shared_state.archive->List(saved_.Prefix(),
                             [&shared_state, reading = reading_,
                              shard = leadership_.shard()](std::optional<std::vector<std::string>> values) {
                               reading->ended = true;
                               reading->packs = std::move(values);
                               shared_state.archive_answered.push_back(shard);
                             });
}

bool Bars::TakeUp(const std::string& value) {
  std::optional<BarPack> pack = DecodePack(value);
  if (!pack) return false;
  KVTARN_REACHED("bars_read_from_archive");
  SetBarState& state = reading_->state;
  state.horizon = std::max(state.horizon, pack->horizon);
  state.format_unsaved =
      state.format_unsaved && (pack->is_format_0 || KVTARN_MUTANT("every_rebuild_is_the_first"));
  state.stored += std::max<size_t>(pack->bars.size(), 1);
  for (Bar& bar : pack->bars) {
    if (pack->is_format_0) bar.generation = LatestGeneration(bar.key.name_space);
    Raise(bar, pack->names[bar.key.name_space]);
    removals_.recent_removes.Add(bar.key);
    if (auto found = removals_.FindKey(bar.key); found && Covers(found->record.object, bar.key))
      removals_.DropKey(found->record, Cause::kRemoved, found->home.place);
  }
  return true;
}

// Takes up a full pack's worth at each call.
Instant Bars::Load() {
  const Instant now = leadership_.now();
  if (!reading_ && now < read_again_at_) return read_again_at_;
  if (!reading_) BeginReading();
  if (!reading_->ended) return kNever;
  const auto read_again_after = [&](Duration wait) {
    reading_.reset();
    return read_again_at_ = now + wait;
  };
  if (!reading_->packs) return read_again_after(leadership_.timing().resend);

  std::vector<std::string>& packs = *reading_->packs;
  const uint64_t enough = reading_->state.stored + leadership_.shared_state().bars_per_pack;
  for (; !packs.empty(); packs.pop_back()) {
    if (reading_->state.stored >= enough) return now;
    if (!leadership_.Admits(Leadership::Priority::kBackground))
      return now + leadership_.timing().copy_heartbeat;
    if (!TakeUp(packs.back())) {
      KVTARN_LOG(kError, "a shard stays closed, since its Removes in etcd are damaged or of a later format",
                 {"keys", saved_.Prefix()});
      return read_again_after(leadership_.timing().grace);
    }
  }
  reading_->state.drops_unsaved = saved_.has_unasked();
  leadership_.Commit(std::exchange(reading_, nullptr)->state);
  must_read_ = false;
  return now;
}

// While objects are held because etcd has lost writes, other servers may put lost packs back. Each then
// begins an era (control/restitution.h). One that was cut off may do so after the release.
void Bars::FollowHold() {
  const SharedState& shared_state = leadership_.shared_state();
  const ShardLog& log = shared_state.log;
  const uint64_t newest = eras().by_rank().empty() ? 0 : eras().by_rank().back().base;
  const auto era = log.IsHeld(Epoch{}) ? std::optional(newest) : std::nullopt;
  if (shared_state.archive == nullptr) return;
  const bool written_back = std::exchange(written_back_in_, log.written_back_in()) != log.written_back_in();
  if (std::exchange(read_under_hold_, era) == era && !written_back) return;
  must_read_ = true;
  reading_.reset();
  saved_.StartAfresh();
}

Instant Bars::Poll() {
  FollowHold();
  if (must_read_) return Load();
  if (leadership_.rebuilding() || leadership_.shared_state().log.AwaitsFence()) return kNever;
  // A rewrite could erase a pack that is being put back, and would copy the bars that a sweep is about to
  // erase.
  return saved_.Poll(/*may_begin_rewrite=*/!read_under_hold_ && !sweep_from_);
}

}  // namespace kvtarn::meta
