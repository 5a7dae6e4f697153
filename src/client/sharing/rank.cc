#include "client/sharing/rank.h"

#include "base/probe.h"
#include "client/sharing/slot_reads.h"

namespace kvtarn::client::sharing {
namespace {

// Little enough to delay no deadline.
constexpr uint64_t kBytesCopiedInATurn = 1 << 20;

}  // namespace

void Rank::Join(Instant now, std::span<const std::byte> memory, std::function<void(std::vector<Note>)> send) {
  KVTARN_INVARIANT(memory_.empty());
  memory_ = memory;
  send_ = std::move(send);
  Receive(now, {});
}

void Rank::Leave(Instant now) {
  for (const auto& [number, call] : calls_) call->ReleaseAll();
  KVTARN_INVARIANT(pinned_bytes_ == 0);
  memory_ = {};
  send_ = nullptr;
  outbox_.clear();
  unanswered_since_ = now;
}

void Rank::Receive(Instant now, std::span<const Note> notes) {
  heard_at_ = now;
  unanswered_since_.reset();
  for (const Note& note : notes) {
    if (const auto call = calls_.find(note.want.call); call != calls_.end()) call->second->Hear(note);
  }
}

Instant Rank::Poll(Instant now) {
  Copy(now);
  if (KeeperIsSilent(now) && (pinned_bytes_ > 0 || !wanting_.empty())) {
    for (const auto& [number, call] : calls_) call->HandBackAll();
    wanting_.clear();
  }
  Instant wake_at = ShareRoom(now);
  wake_at = std::min(wake_at, WatchKeeper(now));
  KVTARN_INVARIANT(pinned_bytes_ <= 2 * window_bytes() && (!calls_.empty() || pinned_bytes_ == 0));
  if (!outbox_.empty()) send_(std::exchange(outbox_, {}));
  return copying_.empty() ? wake_at : now;
}

// The calls take turns by whole chunks, since a part of one is of no use.
void Rank::Copy(Instant now) {
  uint64_t budget = kBytesCopiedInATurn;
  while (budget > 0 && !copying_.empty()) {
    const auto next = copying_.lower_bound(next_copier_);
    next_copier_ = next != copying_.end() ? *next : *copying_.begin();
    SlotReads& call = *calls_.at(next_copier_);
    if (!call.Copy(budget)) copying_.erase(next_copier_);
    if (!call.in_mid_chunk()) ++next_copier_;
  }
  if (budget < kBytesCopiedInATurn) slots_moved_at_ = now;
}

// No call takes the room for which an earlier one waits.
Instant Rank::ShareRoom(Instant now) {
  if (memory_.empty()) return kNever;
  if (pinned_bytes_ == 0) slots_moved_at_ = now;
  const Instant stalls_at = slots_moved_at_ + kPatience;
  bool has_room = true;
  for (auto next = wanting_.begin(); next != wanting_.end();) {
    SlotReads& call = *calls_.at(*next);
    has_room = has_room && call.WantMore(now);
    if (!has_room && now < stalls_at) return stalls_at;
    if (!has_room && call.pinned_.empty()) call.HandBackAll();
    next = call.unpinned_.empty() ? wanting_.erase(next) : std::next(next);
  }
  return kNever;
}

Instant Rank::WatchKeeper(Instant now) {
  if (pinned_bytes_ == 0 && wanting_.empty()) return kNever;
  if (!unanswered_since_ && now >= heard_at_ + kPingInterval) {
    outbox_.push_back({Note::Kind::kPing});
    unanswered_since_ = now;
  }
  return unanswered_since_ ? *unanswered_since_ + kPatience : heard_at_ + kPingInterval;
}

}  // namespace kvtarn::client::sharing
