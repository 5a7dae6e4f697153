#include "meta/leader/removal/saved_bars.h"

#include <absl/strings/str_cat.h>

#include "base/check.h"
#include "base/probe.h"
#include "meta/leader/removal/bar_pack.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMostWaiting = 512;  // Of one tenant.
constexpr size_t kFewWaiting = 16;
// A server's shards share one paced line to the archive, so a Remove waits for a write of each of them.
constexpr size_t kRemovesInAServersWrites = 1024;
// With a merge and a rewrite, and a name of full length for each bar, this stays within one request to etcd.
constexpr size_t kMostRemovesPerWrite = 384;
// A small pack's key and heading take about as much of etcd as this many bars.
constexpr uint64_t kSmallPackOverhead = 4;
// A rewrite must outrun the Removes that share its writes, without making them wait for a full pack.
constexpr size_t kRewrittenPerRemove = 4;

}  // namespace

SavedBars::SavedBars(Leadership& leadership) : leadership_(leadership), places_(kMostWaiting, kFewWaiting) {
  const Index& index = leadership.index();
  if (!index.bar_state() || !index.bar_state()->drops_unsaved) return;
  // Only the earlier leader knew which they were.
  for (size_t row = 0; row < index.bars().rows(); ++row) {
    if (const Bar* bar = index.bars().InRow(row)) unasked_.push_back(bar->key);
  }
}

std::string SavedBars::Prefix() const {
  return absl::StrCat(leadership_.shared_state().archive_root, "bars/", Raw(leadership_.shard()), "/");
}

std::string SavedBars::NewKey() const {
  return absl::StrCat(Prefix(), absl::Hex(Raw(leadership_.epoch()), absl::kZeroPad16),
                      absl::Hex(Raw(leadership_.NextObjectId()), absl::kZeroPad16));
}

bool SavedBars::HasPlaceFor(const Key& key, Birth cutoff) const {
  return places_.HasPlaceFor(leadership_.namespaces().TenantDigestOf(key.name_space)) ||
         waiting_.contains({key, cutoff});
}

void SavedBars::Save(const Key& key, Birth cutoff, const Caller& remover) {
  KVTARN_INVARIANT(leadership_.index().bars().Find(key) != nullptr);
  const bool has_archive = leadership_.shared_state().archive != nullptr;
  if (has_archive && waiting_.insert_or_assign(Name{key, cutoff}, remover).second) {
    const uint64_t tenant = leadership_.namespaces().TenantDigestOf(key.name_space);
    places_.Take(tenant);
    lines_[tenant].emplace_back(key, cutoff);
  }
  if (!has_archive || KVTARN_MUTANT("remove_confirmed_early")) leadership_.Answer<wire::Done>(remover);
}

void SavedBars::SaveUnasked(const Key& key) {
  if (leadership_.shared_state().archive == nullptr) return;
  unasked_.push_back(key);
  SetBarState state = *leadership_.index().bar_state();
  if (!std::exchange(state.drops_unsaved, true)) leadership_.Commit(state);
}

void SavedBars::BeginRewriteIfDue() {
  const Index& index = leadership_.index();
  const uint64_t before_tail = index.bar_state()->stored - progress_.tail.size;
  if (progress_.rewrite || before_tail <= index.bars().size() * 3 / 2 + 2 * pack_size_) return;
  if (progress_.tail.first_key.empty()) progress_.tail.first_key = NewKey();
  progress_.rewrite = {.erase_to = progress_.tail.first_key, .erased_size = before_tail};
  if (KVTARN_MUTANT("bars_erased_before_rewrite")) progress_.rewrite->next.reset();
}

size_t SavedBars::EnoughForAWrite() const {
  return std::max(kRemovesInAServersWrites / leadership_.shared_state().shards_led, kFewWaiting);
}

std::vector<Key> SavedBars::ChooseRemoves(Write& write) const {
  const size_t enough = EnoughForAWrite();
  std::vector<Key> keys;
  for (size_t turn = 0; keys.size() < std::min(enough, waiting_.size()); ++turn) {
    for (const auto& [tenant, line] : lines_) {
      if (turn >= line.size()) continue;
      write.tenants.push_back(tenant);
      keys.push_back(line[turn].first);
      if (keys.size() == kMostRemovesPerWrite) return keys;
    }
  }
  return keys;
}

void SavedBars::BeginWrite() {
  const BarTable& bars = leadership_.index().bars();
  const SetBarState& state = *leadership_.index().bar_state();
  Archive::Edit edit{.key = NewKey()};
  // Even a write that fails may leave its pack, which the next merge then erases.
  if (progress_.tail.first_key.empty()) progress_.tail.first_key = edit.key;
  write_ = std::make_shared<Write>(Write{.progress = progress_, .stored = state.stored});
  Tail& tail = write_->progress.tail;
  std::optional<Rewrite>& rewrite = write_->progress.rewrite;

  std::vector<Key> keys = ChooseRemoves(*write_);
  // They take only the places that Removes leave.
  while (write_->unasked < unasked_.size() && keys.size() < std::min(EnoughForAWrite(), kMostRemovesPerWrite))
    keys.push_back(unasked_[write_->unasked++]);
  const bool ends_rewrite = rewrite && !rewrite->next;
  if (ends_rewrite) {
    KVTARN_REACHED("bars_rewritten");
    edit.erase_from = Prefix();
    edit.erase_to = rewrite->erase_to;
    write_->stored -= rewrite->erased_size;
    rewrite.reset();
  } else if (rewrite) {
    const size_t count = keys.empty() ? pack_size_ : kRewrittenPerRemove * keys.size();
    const Bar* bar = bars.FirstFrom(*rewrite->next);
    for (size_t i = 0; bar != nullptr && i < count; ++i, bar = bars.FirstAfter(bar->key))
      keys.push_back(bar->key);
    rewrite->next = bar != nullptr ? std::optional(bar->key) : std::nullopt;
  }

  if (!ends_rewrite && tail.keys.size() + keys.size() >= pack_size_) {
    if (!KVTARN_MUTANT("merge_omits_bars")) keys.insert(keys.end(), tail.keys.begin(), tail.keys.end());
    if (tail.first_key != edit.key) {
      KVTARN_REACHED("packs_merged");
      edit.erase_from = tail.first_key;
      edit.erase_to = edit.key;
    }
    write_->stored = write_->stored - tail.size + keys.size();
    tail = {};
  } else {
    tail.keys.insert(tail.keys.end(), keys.begin(), keys.end());
    tail.size += keys.size() + kSmallPackOverhead;
    write_->stored += keys.size() + kSmallPackOverhead;
  }
  KVTARN_CHECK(edit.erase_to <= edit.key);
  edit.value = EncodePack(bars, keys, state.horizon);

  SharedState& shared_state = leadership_.shared_state();
  shared_state.archive->Write(std::move(edit),
                              [&shared_state, write = write_, shard = leadership_.shard()](bool written) {
                                write->written = written;
                                shared_state.archive_answered.push_back(shard);
                              });
}

void SavedBars::EndWrite(Write& write) {
  if (write.written != true) {
    KVTARN_REACHED("bar_cannot_be_saved");
    retry_at_ = leadership_.now() + leadership_.timing().resend;
    return;
  }
  progress_ = std::move(write.progress);
  SetBarState state = *leadership_.index().bar_state();
  state.stored = write.stored;
  state.format_unsaved = false;
  unasked_.erase(unasked_.begin(), unasked_.begin() + static_cast<ptrdiff_t>(write.unasked));
  state.drops_unsaved = has_unasked();
  leadership_.Commit(state);
  for (const uint64_t tenant : write.tenants) {
    std::deque<Name>& line = lines_.at(tenant);
    leadership_.Answer<wire::Done>(waiting_.extract(line.front()).mapped());
    line.pop_front();
    if (line.empty()) lines_.erase(tenant);
    places_.GiveBack(tenant);
  }
}

Instant SavedBars::Poll(bool may_begin_rewrite) {
  SharedState& shared_state = leadership_.shared_state();
  const Instant now = leadership_.now();
  if (shared_state.archive == nullptr || (write_ && !write_->written.has_value())) return kNever;
  if (write_) EndWrite(*std::exchange(write_, nullptr));
  if (now < retry_at_) return retry_at_;

  if (may_begin_rewrite) BeginRewriteIfDue();
  if (waiting_.empty() && !has_unasked() && !leadership_.index().bar_state()->format_unsaved) {
    if (!progress_.rewrite) return kNever;
    // A server's rewrites take turns, since its other shards' Removes wait in the same line for the archive.
    if (now < shared_state.next_rewrite_of_bars.get()) return shared_state.next_rewrite_of_bars;
    shared_state.next_rewrite_of_bars = now + leadership_.timing().resend;
  }
  BeginWrite();
  return kNever;
}

}  // namespace kvtarn::meta
