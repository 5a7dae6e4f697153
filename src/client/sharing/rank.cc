#include "client/sharing/rank.h"

#include <algorithm>

#include "base/probe.h"

namespace kvtarn::client::sharing {
namespace {

// Each turn polls them all.
constexpr size_t kMaxCalls = 4096;

}  // namespace

void Rank::Restore(CallId id, Instant now, Instant deadline, Read read) {
  if (calls_.size() >= kMaxCalls)
    return read.done({.stopped_by = StopReason::kOverloaded, .found = std::vector<bool>(read.keys.size())});
  calls_.try_emplace(id, context_, id, now, deadline, std::move(read));
}

void Rank::Cancel(CallId id) {
  if (const auto call = calls_.find(id); call != calls_.end()) call->second.GiveUp();
}

void Rank::CancelAll() {
  for (auto& [id, call] : calls_) call.GiveUp();
}

void Rank::Join(Instant now, std::span<const std::byte> memory) {
  context_.memory = memory;
  Receive(now, {});
}

void Rank::Leave(Instant now) {
  for (auto& [id, call] : calls_) call.ForgetSlots();
  KVTARN_INVARIANT(context_.pinned_bytes == 0);
  context_.memory = {};
  context_.outbox.clear();
  unanswered_since_ = unanswered_since_.value_or(now);
}

void Rank::Receive(Instant now, std::span<const Note> notes) {
  heard_at_ = now;
  unanswered_since_.reset();
  for (const Note& note : notes) {
    const auto call = calls_.find(note.want.call);
    if (call != calls_.end() && note.kind != Note::Kind::kPong) call->second.Hear(note);
  }
}

Instant Rank::Poll(Instant now) {
  const bool copied = std::ranges::any_of(calls_, [](auto& call) { return call.second.CopySome(); });
  context_.keeper_is_silent = unanswered_since_ && now >= *unanswered_since_ + kPatience;
  if (copied || context_.pinned_bytes == 0) slots_moved_at_ = now;
  context_.slots_are_stalled = now >= slots_moved_at_ + kPatience;
  Instant wake_at = kNever;
  for (auto& [id, call] : calls_) wake_at = std::min(wake_at, call.Poll(now));
  std::erase_if(calls_, [](const auto& call) { return call.second.ended(); });
  KVTARN_INVARIANT(!calls_.empty() || context_.pinned_bytes == 0);
  // What one call has released may be room for an earlier one.
  if (copied || !context_.outbox.empty()) wake_at = now;
  return std::min(wake_at, WatchKeeper(now));
}

Instant Rank::WatchKeeper(Instant now) {
  const bool waits = std::ranges::any_of(calls_, [](const auto& call) { return call.second.needs_keeper(); });
  if (!waits || context_.keeper_is_silent) return kNever;
  if (!unanswered_since_ && now >= heard_at_ + kPingInterval) {
    context_.outbox.push_back({Note::Kind::kPing});
    unanswered_since_ = now;
  }
  return unanswered_since_ ? *unanswered_since_ + kPatience : heard_at_ + kPingInterval;
}

}  // namespace kvtarn::client::sharing
