#include "meta/leader/removal/bars.h"

#include <absl/strings/str_cat.h>

#include <cstring>

#include "base/probe.h"
#include "meta/control/stored.pb.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

// In place of a node's name, a bar's tombstone has a zero byte, its stamp and its cutoff.
constexpr size_t kNameBytes = 1 + 2 * sizeof(Birth);
// This one is no bar. In their place it has the horizon, and how far the bars are in the archive. Its key has
// how many those are, and Bars::moved_in_. It is logged only by a leader that knows them all.
constexpr ReplicaId kBoundsId{1};

// The limits, as multiples of the number that is always kept.
constexpr size_t kKeptWhileADriveIsOut = 2;  // That may last for good, and must leave room for a node.
constexpr size_t kKeptWhileANodeIsGone = 4;
constexpr size_t kMost = 6;
constexpr size_t kStepsToForgetThem = 16;

constexpr size_t kBarsAtOnce = 512;  // To the archive, or from it.

// Lost objects are noted only for a node that ran release 0.2.0 this lately, and only so many.
constexpr Duration kLongestUpgrade = 1h;
constexpr size_t kMostLost = size_t{1} << 20;

ReplicaId IdOf(Birth stamp) {
  return ReplicaId{Raw(HashNamespace({reinterpret_cast<const char*>(&stamp), sizeof stamp}))};
}

// One that has been retired, or drained until it was empty, is not expected back.
bool MayReturn(const Node& node) {
  return node.presence == Node::Presence::kGone && !node.name.empty() && !node.retired &&
         !node.keeps_nothing();
}

// As MayReturn, for a drive.
bool HasDriveThatMayReturn(const Node& node) { return node.has_failed_drive && !node.retired; }

std::array<Birth, 2> BirthsIn(const Tombstone& tombstone) {
  std::array<Birth, 2> births;
  std::memcpy(static_cast<void*>(births.data()), &tombstone.node[1], sizeof births);
  return births;
}

bool HasNodeOfLastRelease(const Fleet& fleet) {
  for (uint32_t i = 0; i < fleet.size(); ++i) {
    const Node& node = fleet[NodeId{i}];
    if (node.ran_last_release_at && node.presence != Node::Presence::kGone) return true;
  }
  return false;
}

}  // namespace

Bars::Bars(Leadership& leadership, Succession succession) : leadership_(leadership) {
  std::optional<uint64_t> saved;
  for (const auto& [id, tombstone] : leadership.index().tombstones()) {
    if (!IsBar(tombstone)) continue;
    const std::array<Birth, 2> births = BirthsIn(tombstone);
    if (id == kBoundsId) {
      horizon_ = births[0];
      saved_through_ = births[1];
      saved = tombstone.key.low;
      moved_in_ = Raw(tombstone.key.name_space);
    } else {
      Insert(births[0], {tombstone.key, births[1]});
    }
  }
  // The horizon has moved since then, and passes no node that has not either noted it or been given up.
  const auto& noted = leadership.shared_state().horizons_at_last_release;
  if (const auto then = noted.find(leadership.shard()); then != noted.end() && then->second < horizon_)
    listens_from_ = leadership.now();
  // Release 0.2.0 rebuilds a shard without reading the archive, and keeps only some of the bars that it
  // inherits.
  const bool may_lack_some = succession != Succession::kFirst && (!saved || CountSaved() < *saved);
  if (leadership.shared_state().archive != nullptr) {
    loading_ = may_lack_some && !KVTARN_MUTANT("bars_lost_in_rebuild");
    if (!saved) LogBounds();
  }
  // A forerunner may have confirmed some while etcd was out of reach.
  SaveThrough(last_stamp());
}

bool Bars::IsBar(const Tombstone& tombstone) {
  return tombstone.node.size() == kNameBytes && tombstone.node[0] == '\0';
}

std::optional<Birth> Bars::HorizonIn(const Index& index) {
  const auto bounds = index.tombstones().find(kBoundsId);
  if (bounds == index.tombstones().end() || !IsBar(bounds->second)) return std::nullopt;
  return BirthsIn(bounds->second)[0];
}

bool Bars::Covers(const Object& object) const {
  if (KVTARN_MUTANT("adopted_while_withdrawn") || KVTARN_MUTANT("removal_forgotten_with_node")) return false;
  const auto latest = latest_.find(object.key);
  return latest != latest_.end() && object.birth() < bars_.at(latest->second).cutoff;
}

bool Bars::TrustsUpgrade(const Node& node) const {
  const uint64_t upgraded_in = leadership_.shared_state().upgraded_in;
  if (node.upgraded || (upgraded_in != 0 && moved_in_ >= upgraded_in)) return false;
  // The horizon passes a node only once that has been silent for longer than the grace period.
  return !node.ran_last_release_at || moved_at_ < *node.ran_last_release_at + leadership_.timing().grace;
}

void Bars::NoteLost(const Object& object, const std::string& node) {
  if (object.birth() >= horizon_ || lost_.size() >= kMostLost) return;
  const std::optional<NodeId> id = leadership_.fleet().Find(node);
  if (!id) return;
  const std::optional<Instant> ran_at = leadership_.fleet()[*id].ran_last_release_at;
  if (ran_at && leadership_.now() < *ran_at + kLongestUpgrade) lost_.insert(object.birth());
}

void Bars::Insert(Birth stamp, const Bar& bar) {
  bars_[stamp] = bar;
  Birth& latest = latest_.try_emplace(bar.key, stamp).first->second;
  if (std::pair(bar.cutoff, stamp) > std::pair(bars_.at(latest).cutoff, latest)) latest = stamp;
}

void Bars::Log(ReplicaId id, Birth stamp, const Bar& bar) {
  const std::array<Birth, 2> births = {stamp, bar.cutoff};
  std::string name(kNameBytes, '\0');
  std::memcpy(&name[1], births.data(), sizeof births);
  leadership_.Commit(
      SetTombstone{id, {.key = bar.key, .stays = Tombstone::Until::kFreed, .node = std::move(name)}});
}

size_t Bars::CountSaved() const {
  return bars_.size() - static_cast<size_t>(std::distance(bars_.upper_bound(saved_through_), bars_.end()));
}

void Bars::LogBounds() {
  if (loading_) return;
  // A successor must know that the archive may still have another value than zero.
  const NamespaceId moved_in{moved_in_unsaved_ ? 1 : moved_in_};
  Log(kBoundsId, horizon_, {{moved_in, 0, CountSaved()}, saved_through_});
}

bool Bars::Add(const Key& key, Birth cutoff) {
  if (const auto latest = latest_.find(key);
      latest != latest_.end() && bars_.at(latest->second).cutoff >= cutoff)
    return true;
  if (bars_.size() >= kMost * kept_) return false;
  const Birth stamp{leadership_.epoch(), leadership_.shared_state().NextObjectId()};
  Insert(stamp, {key, cutoff});
  Log(IdOf(stamp), stamp, {key, cutoff});
  return true;
}

Bars::ByStamp Bars::Surplus() const {
  const size_t step = std::max<size_t>(kept_ / kStepsToForgetThem, 1);
  if (loading_ || bars_.size() < kept_ + step) return {};
  const Fleet& fleet = leadership_.fleet();
  // The first move since release 0.2.0 ends the trust in its drives, and so waits for no drive.
  const SharedState& shared_state = leadership_.shared_state();
  const bool ends_trust =
      moved_in_ < shared_state.upgraded_in && (horizon_ != Birth{} || shared_state.upgraded_lately);
  const bool waits_for_drives = !ends_trust && bars_.size() < kKeptWhileADriveIsOut * kept_ + step;
  for (uint32_t i = 0; i < fleet.size() && bars_.size() < kKeptWhileANodeIsGone * kept_ + step; ++i) {
    const Node& node = fleet[NodeId{i}];
    if (MayReturn(node) || (waits_for_drives && HasDriveThatMayReturn(node))) return {};
  }
  return {bars_.begin(), std::next(bars_.begin(), static_cast<ptrdiff_t>(step))};
}

void Bars::ForgetThrough(Birth stamp) {
  for (auto bar = bars_.begin(); bar != bars_.end() && bar->first <= stamp; bar = bars_.erase(bar)) {
    const auto latest = latest_.find(bar->second.key);
    if (latest != latest_.end() && latest->second == bar->first) latest_.erase(latest);
    leadership_.Commit(EraseTombstone{IdOf(bar->first)});
  }
  horizon_ = std::max(horizon_, stamp);
  lost_.clear();
  if (!loading_) {
    moved_at_ = leadership_.now();
    moved_in_ = HasNodeOfLastRelease(leadership_.fleet()) ? 0 : leadership_.shared_state().record_version;
    if (moved_in_ != 0) moved_in_unsaved_ = false;
  }
  LogBounds();
}

void Bars::SaveThrough(Birth stamp) {
  to_save_ = std::max(to_save_, stamp);
  if (leadership_.shared_state().archive == nullptr) saved_through_ = to_save_;
  if (to_save_ > saved_through_)
    awaited_round_ = leadership_.shared_state().log.NextRound(leadership_.shard());
}

bool Bars::RoundDone(Round round) {
  if (!awaited_round_ || round < *awaited_round_) return false;
  awaited_round_.reset();
  return true;
}

// They sort as their stamps do.
std::string Bars::ArchiveKey(std::optional<Birth> stamp) const {
  std::string key =
      absl::StrCat(leadership_.shared_state().archive_root, "bars/", Raw(leadership_.shard()), "/");
  if (stamp) {
    absl::StrAppend(&key, absl::Hex(Raw(stamp->epoch), absl::kZeroPad16),
                    absl::Hex(Raw(stamp->id), absl::kZeroPad16));
  }
  return key;
}

void Bars::BeginList() {
  SharedState& shared_state = leadership_.shared_state();
  call_ = std::make_shared<Call>();
  shared_state.archive->List(ArchiveKey(std::nullopt),
                             [&shared_state, call = call_,
                              shard = leadership_.shard()](std::optional<std::vector<std::string>> values) {
                               *call = {.ended = true, .ok = values.has_value()};
                               if (values) call->listed = *std::move(values);
                               shared_state.archive_answered.push_back(shard);
                             });
}

void Bars::Decode(const std::vector<std::string>& values) {
  ByStamp& loaded = loaded_.emplace();
  Birth horizon;
  for (const std::string& value : values) {
    stored::Bars stored;
    if (!stored.ParseFromString(value)) continue;
    horizon = std::max(horizon, FromWire(stored.horizon()));
    moved_in_ = stored.moved_in();  // The last value is the latest.
    for (const auto& bar : stored.bars())
      loaded[FromWire(bar.stamp())] = {FromWire(bar.key()), FromWire(bar.cutoff())};
  }
  const Birth last = loaded.empty() ? horizon : std::max(horizon, loaded.rbegin()->first);
  if (last == Birth{}) return;
  KVTARN_REACHED("bars_read_from_archive");
  saved_through_ = std::max(saved_through_, last);
  ForgetThrough(horizon);
  loaded.erase(loaded.begin(), loaded.upper_bound(horizon_));
}

void Bars::TakeUpSome() {
  for (size_t i = 0; i < kBarsAtOnce && !loaded_->empty(); ++i, loaded_->erase(loaded_->begin())) {
    const auto& [stamp, bar] = *loaded_->begin();
    Insert(stamp, bar);
    Log(IdOf(stamp), stamp, bar);
  }
  if (!loaded_->empty()) return;
  loaded_.reset();
  loading_ = false;
  LogBounds();
}

// Each value has a key of its own, which is later than its bars and its horizon. So whatever a write erases,
// however late it lands, the horizon that it brings speaks for.
void Bars::BeginSave() {
  SharedState& shared_state = leadership_.shared_state();
  call_ = std::make_shared<Call>(
      Call{.saves_through = std::max(to_save_, saved_through_), .moved_in = moved_in_});
  stored::Bars stored;
  ToWire(horizon_, stored.mutable_horizon());
  stored.set_moved_in(moved_in_);
  for (auto bar = bars_.upper_bound(saved_through_); bar != bars_.end() && bar->first <= to_save_; ++bar) {
    stored::Bars::Bar& out = *stored.add_bars();
    ToWire(bar->first, out.mutable_stamp());
    ToWire(bar->second.key, out.mutable_key());
    ToWire(bar->second.cutoff, out.mutable_cutoff());
    if (std::cmp_less(stored.bars_size(), kBarsAtOnce)) continue;
    call_->saves_through = bar->first;
    break;
  }
  Archive::Edit edit{ArchiveKey(Birth{leadership_.epoch(), shared_state.NextObjectId()}),
                     stored.SerializeAsString()};
  if (horizon_ != Birth{}) {
    edit.erase_from = ArchiveKey(std::nullopt);
    edit.erase_to = ArchiveKey(horizon_);
  }
  shared_state.archive->Write(std::move(edit),
                              [&shared_state, call = call_, shard = leadership_.shard()](bool written) {
                                call->ended = true;
                                call->ok = written;
                                shared_state.archive_answered.push_back(shard);
                              });
}

Instant Bars::Poll() {
  const Instant now = leadership_.now();
  if (call_ && !call_->ended) return kNever;
  if (const std::shared_ptr<Call> call = std::exchange(call_, nullptr)) {
    cannot_save_ = !call->ok;
    if (!call->ok) {
      next_call_ = now + leadership_.timing().resend;
    } else if (loading_) {
      Decode(call->listed);
    } else {
      saved_through_ = call->saves_through;
      if (call->moved_in == 0) moved_in_unsaved_ = false;
      LogBounds();
    }
  }
  if (loaded_) {
    if (!loaded_->empty() && !leadership_.Admits(Leadership::Priority::kBackground))
      return now + leadership_.timing().copy_heartbeat;
    TakeUpSome();
    return now;
  }
  const std::optional<Instant> heard_at = leadership_.shared_state().heard_last_release_at;
  if (!loading_ && moved_in_ != 0 && heard_at > std::max(moved_at_, listens_from_)) {
    moved_in_ = 0;
    moved_in_unsaved_ = leadership_.shared_state().archive != nullptr;
  }
  if (!loading_ && ((to_save_ <= saved_through_ && !moved_in_unsaved_) || awaited_round_)) return kNever;
  if (now < next_call_) return next_call_;
  loading_ ? BeginList() : BeginSave();
  return kNever;
}

}  // namespace kvtarn::meta
