#include "meta/leader/removal/free_windows.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kLeastWidth = 4;

}  // namespace

FreeWindows::FreeWindows(uint32_t shard_count, Duration patience)
    : width_(KVTARN_MUTANT("frees_have_no_window") ? SIZE_MAX
                                                   : std::max(kFreesPerNode / shard_count, kLeastWidth)),
      patience_(patience) {}

bool FreeWindows::Admit(Instant now, const std::string& node, ReplicaId replica) {
  Window& window = windows_[node];
  KVTARN_INVARIANT(window.unanswered.size() <= width_ && (window.watched || window.aside.empty()));
  if (window.aside.contains(replica)) return false;
  if (const auto sent = window.unanswered.find(replica); sent != window.unanswered.end()) {
    if (!MayRepeat(now, window, sent->second)) return false;
    sent->second.last = ++sendings_;
    return true;
  }
  if (window.unanswered.size() == width_) {
    window.waiting.insert(replica);
    return false;
  }
  ++sendings_;
  window.unanswered[replica] = {sendings_, sendings_};
  window.waiting.erase(replica);
  return true;
}

bool FreeWindows::MayRepeat(Instant now, Window& window, const Sendings& sendings) const {
  if (sendings.last < window.answered.first) return true;
  if (now < window.answered_at + patience_) return false;
  if (sendings.last < window.answered.last) return true;
  if (now < window.probed_at + patience_) return false;
  window.probed_at = now;
  return true;
}

bool FreeWindows::IsWaiting(const std::string& node, ReplicaId replica) const {
  const auto found = windows_.find(node);
  return found != windows_.end() &&
         (found->second.waiting.contains(replica) || found->second.aside.contains(replica));
}

bool FreeWindows::TakeAnswer(Instant now, const std::string& node, Window& window, ReplicaId replica) {
  const auto sent = window.unanswered.find(replica);
  if (sent == window.unanswered.end()) return false;
  window.answered = {std::max(window.answered.first, sent->second.first),
                     std::max(window.answered.last, sent->second.last)};
  window.answered_at = now;
  window.unanswered.erase(sent);
  if (!window.waiting.empty()) with_room_.insert(node);
  return true;
}

void FreeWindows::Answered(Instant now, const std::string& node, ReplicaId replica) {
  const auto found = windows_.find(node);
  if (found == windows_.end()) return;
  TakeAnswer(now, node, found->second, replica);
  Forget(node, replica);
}

void FreeWindows::Lingers(Instant now, const std::string& node, ReplicaId replica) {
  const auto found = windows_.find(node);
  if (found == windows_.end() || !TakeAnswer(now, node, found->second, replica)) return;
  Window& window = found->second;
  if (!window.watched) window.watched = replica;
  if (window.watched != replica) window.aside.insert(replica);
}

void FreeWindows::Forget(const std::string& node, ReplicaId replica) {
  const auto found = windows_.find(node);
  if (found == windows_.end()) return;
  Window& window = found->second;
  window.unanswered.erase(replica);
  window.aside.erase(replica);
  if (window.watched == replica) {
    window.watched.reset();
    window.waiting.merge(window.aside);
  }
  if (!window.waiting.empty() && window.unanswered.size() < width_) with_room_.insert(node);
  if (window.empty()) windows_.erase(found);
}

std::optional<ReplicaId> FreeWindows::TakeNext() {
  for (; !with_room_.empty(); with_room_.erase(with_room_.begin())) {
    const auto found = windows_.find(*with_room_.begin());
    if (found == windows_.end()) continue;
    Window& window = found->second;
    if (window.waiting.empty() || window.unanswered.size() == width_) continue;
    const ReplicaId replica = *window.waiting.begin();
    window.waiting.erase(window.waiting.begin());
    if (window.empty()) windows_.erase(found);
    return replica;
  }
  return std::nullopt;
}

}  // namespace kvtarn::meta
