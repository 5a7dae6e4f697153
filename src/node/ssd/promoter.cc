#include "node/ssd/promoter.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostWaiting = 1024;
constexpr size_t kWindowReplicas = 64;
constexpr uint64_t kWindowBytes = 32 << 20;

}  // namespace

void Promoter::Add(ReplicaId id) {
  if (waiting_.size() < kMostWaiting && !asked_.contains(id) &&
      std::ranges::count(waiting_, id, &Waiting::id) == 0)
    waiting_.push_back({id});
}

void Promoter::Prefetch(ReplicaId id, Instant now) {
  Add(id);
  const auto waiting = std::ranges::find(waiting_, id, &Waiting::id);
  if (waiting != waiting_.end() && !waiting->prefetched_at && !KVTARN_MUTANT("prefetch_waits_for_nothing"))
    waiting->prefetched_at = now;
  last_hint_ = now;
}

void Promoter::Borrow(const Replica& spare, Instant now) {
  if (!on_loan_.insert(spare.id).second) return;
  KVTARN_REACHED("promotion_borrowed_headroom");
  loans_.push_back({spare.id, spare.object.piece_bytes(), now + longest_loan_});
  loan_bytes_ += loans_.back().bytes;
}

void Promoter::EndLoans(Instant now) {
  for (; !loans_.empty(); loans_.pop_front()) {
    const Loan& loan = loans_.front();
    const Replica* spare = table_.Find(loan.spare);
    if (spare != nullptr && table_.Find(spare->counterpart) != nullptr && now < loan.until) break;
    loan_bytes_ -= loan.bytes;
    on_loan_.erase(loan.spare);
  }
}

void Promoter::Poll(Instant now, bool may_ask, uint64_t room_bytes) {
  EndLoans(now);
  window_bytes_ = Prune(now);
  if (!may_ask) return;
  // A large node asks only with its heartbeats, so its window must hold what is wanted between two of them.
  const uint64_t capacity = table_.memory().capacity_bytes();
  const uint64_t most_bytes = std::min(std::max(kWindowBytes, capacity / 256), capacity / 8);
  for (; !waiting_.empty() && asked_.size() < kWindowReplicas && window_bytes_ < most_bytes &&
         borrowed_bytes() < MostBorrowed(capacity);
       waiting_.pop_front()) {
    const auto [id, prefetched_at] = waiting_.front();
    const Replica* source = table_.Find(id);
    if (source == nullptr || source->damaged || table_.Find(source->counterpart) != nullptr ||
        !sessions_.IsOpen(source->object.key))
      continue;
    const bool fits = window_bytes_ + source->object.piece_bytes() <= room_bytes;
    if (!fits && prefetched_at && now < std::max(*prefetched_at, last_progress_) + prefetch_term_) return;
    if (!fits || !asked_.emplace(id, now).second) continue;
    if (prefetched_at) last_progress_ = now;
    window_bytes_ += source->object.piece_bytes();
    sessions_.Tell(source->object.key, &wire::Message::add_copy_requests).set_source(Raw(source->id));
  }
}

uint64_t Promoter::Prune(Instant now) {
  uint64_t bytes = 0;
  for (auto it = asked_.begin(); it != asked_.end();) {
    const Replica* source = table_.Find(it->first);
    const Replica* counterpart = source != nullptr ? table_.Find(source->counterpart) : nullptr;
    const bool going = counterpart != nullptr ? counterpart->state < ReplicaState::kPublished
                                              : source != nullptr && now - it->second < patience_;
    if (going) bytes += source->object.piece_bytes();
    it = going ? std::next(it) : asked_.erase(it);
  }
  return bytes;
}

}  // namespace kvtarn::node
