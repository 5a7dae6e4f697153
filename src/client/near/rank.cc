#include "client/near/rank.h"

#include "base/probe.h"
#include "client/near/near_slots.h"

namespace kvtarn::client {

void Rank::Seek(Instant now) {
  for (const auto& [number, call] : calls_) call->LoseKeeper();
  if (!outbox_.empty()) keeping_->send(std::exchange(outbox_, {}));
  keeping_.reset();
  unanswered_since_ = now;
}

void Rank::Join(Instant now, Keeping keeping) {
  Seek(now);
  keeping_ = std::make_shared<Keeping>(std::move(keeping));
  Receive(now, {});
}

void Rank::Leave(Instant now) {
  Seek(now);
  unanswered_since_ = Instant::min();
}

void Rank::Receive(Instant now, std::span<const near::Note> notes) {
  heard_at_ = now;
  unanswered_since_.reset();
  for (const near::Note& note : notes) {
    if (const auto call = calls_.find(note.want.call); call != calls_.end()) call->second->Hear(note);
  }
}

bool Rank::Serves(Instant now, bool in_step) const {
  return !KeeperIsSilent(now) && (in_step || !keeping_ || keeping_->by_node);
}

bool Rank::KeeperIsSilent(Instant now) const {
  return unanswered_since_ && now >= *unanswered_since_ + near::Patience(timing_) &&
         (!keeping_ || !KVTARN_MUTANT("silent_keeper_is_awaited"));
}

Instant Rank::Poll(Instant now) {
  if (open_wants_ > 0 && KeeperIsSilent(now)) {
    if (keeping_) KVTARN_REACHED("rank_did_without_a_silent_keeper");
    for (const auto& [number, call] : calls_) call->StopWaiting();
  }
  if (!keeping_) return open_wants_ > 0 ? *unanswered_since_ + near::Patience(timing_) : kNever;
  const Instant room_at = ShareRoom(now);
  const Instant watch_at = WatchKeeper(now);
  if (!outbox_.empty()) {
    sent_at_ = now;
    keeping_->send(std::exchange(outbox_, {}));
  }
  return std::min(room_at, watch_at);
}

// No call takes the window for which an earlier one waits. One that finds no room does without, once no slot
// has been released for a while.
Instant Rank::ShareRoom(Instant now) {
  if (std::exchange(released_, false) || pins_ == 0) slots_moved_at_ = now;
  const Instant stalls_at = slots_moved_at_ + near::Patience(timing_);
  const size_t pins = pins_;
  bool has_room = true;
  for (auto next = wanting_.begin(); next != wanting_.end();) {
    NearSlots& call = *calls_.at(*next);
    const bool waits = call.terms_.in_step && !has_room ? true : !call.WantMore(now);
    has_room = has_room && !waits;
    if (waits && now >= stalls_at && call.pins_ == 0) call.StopWaiting();
    next = call.unsent_.empty() ? wanting_.erase(next) : std::next(next);
  }
  if (pins_ > pins && !unanswered_since_) unanswered_since_ = now;
  return has_room || now >= stalls_at ? kNever : stalls_at;
}

// Each needs to hear from the other.
Instant Rank::WatchKeeper(Instant now) {
  if (pins_ == 0 && open_wants_ == 0) return kNever;
  if (!unanswered_since_ && now >= std::min(heard_at_, sent_at_) + timing_.resend) {
    outbox_.push_back({near::Note::Kind::kPing});
    unanswered_since_ = now;
  }
  if (!unanswered_since_) return std::min(heard_at_, sent_at_) + timing_.resend;
  const Instant silent_at = *unanswered_since_ + near::Patience(timing_);
  return now < silent_at ? silent_at : kNever;
}

}  // namespace kvtarn::client
