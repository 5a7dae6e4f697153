#include "node/shell/disk/staging.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr Duration kLabelLife = 1s;

}  // namespace

void Staging::Slot::Filled(const absl::Status& result) {
  std::unique_lock lock(mutex_);
  result_ = result;
  const auto waiters = std::exchange(waiters_, {});
  lock.unlock();
  for (const auto& then : waiters) then(result);
}

std::optional<absl::Status> Staging::Slot::Result(std::function<void(const absl::Status&)> then) {
  std::lock_guard lock(mutex_);
  if (!result_ && then) waiters_.push_back(std::move(then));
  return result_;
}

Staging::Buffer Staging::Take() {
  std::lock_guard lock(mutex_);
  if (free_.empty() ||
      (free_.front()->label_ && slots_.size() - bare_.size() < kept_buffers_ + spare_buffers_)) {
    if (bare_.empty()) Grow();
    bare_.back()->free_at_ = free_.insert(free_.begin(), bare_.back());
    bare_.pop_back();
  }
  Slot& slot = *free_.front();
  Unlabel(slot);
  slot.result_.reset();  // Nobody else has it.
  return Lend(slot);
}

// On an arena's huge pages a buffer is one segment of a request to the disk, not 128.
void Staging::Grow() {
  auto arena = Arena::Map(kept_buffers_ * buffer_bytes_);
  KVTARN_CHECK(arena.ok());
  const std::span<std::byte> bytes = arenas_.emplace_back(*std::move(arena))->bytes();
  for (size_t i = kept_buffers_; i > 0; --i) {
    bare_.push_back(&slots_.emplace_back());
    bare_.back()->bytes_ = bytes.subspan((i - 1) * buffer_bytes_, buffer_bytes_);
    bare_.back()->in_first_arena_ = arenas_.size() == 1;
  }
}

void Staging::SetLabel(const Buffer& buffer, const Label& label, Instant now) {
  std::lock_guard lock(mutex_);
  if (const auto other = labelled_.find(label); other != labelled_.end()) Unlabel(*other->second);
  buffer->label_ = label;
  buffer->labelled_at_ = now;
  labelled_[label] = buffer.get();
  RecycleExpired(now);
}

// So that a node which seldom reads goes on using a few buffers, and never touches the memory of the rest.
void Staging::RecycleExpired(Instant now) {
  const auto expired = [&](const Slot* slot) {
    return !slot->label_ || now - slot->labelled_at_ > kLabelLife;
  };
  const auto first = std::ranges::find_if(free_, [](const Slot* slot) { return slot->label_.has_value(); });
  const auto last = std::find_if_not(first, free_.end(), expired);
  std::for_each(first, last, [&](Slot* slot) { Unlabel(*slot); });
  if (first != free_.begin()) free_.splice(free_.begin(), free_, first, last);
}

Staging::Buffer Staging::Find(const Label& label, Instant now) {
  std::lock_guard lock(mutex_);
  const auto found = labelled_.find(label);
  if (found == labelled_.end()) return nullptr;
  Slot& slot = *found->second;
  const std::optional<absl::Status> result = slot.Result();
  if (result && (!result->ok() || now - slot.labelled_at_ > kLabelLife)) return nullptr;
  // One that is neither free nor lent is on its way back, and is read once more.
  return slot.free_at_ ? Lend(slot) : slot.lent_.lock();
}

void Staging::Forget(ReplicaId replica) {
  std::lock_guard lock(mutex_);
  for (auto next = labelled_.lower_bound({replica, 0});
       next != labelled_.end() && next->first.first == replica;) {
    Unlabel(*(next++)->second);
  }
}

void Staging::Unlabel(Slot& slot) {
  if (slot.label_) labelled_.erase(*std::exchange(slot.label_, std::nullopt));
}

Staging::Buffer Staging::Lend(Slot& slot) {
  free_.erase(*std::exchange(slot.free_at_, std::nullopt));
  crowded_ |= ++in_use_ > kept_buffers_ + spare_buffers_;
  Buffer buffer(&slot, [self = shared_from_this()](Slot* returned) mutable {
    // The slot's weak pointer keeps this deleter alive, which therefore must not go on keeping the slots
    // alive.
    std::exchange(self, nullptr)->GiveBack(*returned);
  });
  slot.lent_ = buffer;
  return buffer;
}

void Staging::GiveBack(Slot& slot) {
  std::lock_guard lock(mutex_);
  const bool exposed = slot.exposed_.exchange(false) && !KVTARN_MUTANT("lent_buffer_reused");
  // Otherwise each of a node's drives would keep the most that it has lately needed.
  const size_t most_kept =
      std::min<size_t>(kept_buffers_ + std::max(kept_buffers_, spare_buffers_), most_buffers_);
  const bool excess = !slot.in_first_arena_ && slots_.size() - bare_.size() > most_kept;
  --in_use_;
  if (exposed || excess) return Strip(slot);
  slot.free_at_ = free_.insert(slot.label_ ? free_.end() : free_.begin(), &slot);
}

// The first arena is left whole, and so keeps its huge pages.
void Staging::Trim() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(crowded_, false)) StripSurplus();
}

void Staging::SetSpare(size_t buffers) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(spare_buffers_, buffers) > buffers) StripSurplus();
}

void Staging::SetMost(size_t buffers) {
  const std::lock_guard lock(mutex_);
  if (most_buffers_.exchange(buffers) <= buffers || slots_.size() <= buffers) return;
  for (size_t i = 1; i < arenas_.size(); ++i) arenas_[i]->KeepHoles(true);
  if (slots_.size() - bare_.size() > buffers) StripSurplus();
}

void Staging::StripSurplus() {
  for (size_t i = kept_buffers_ + spare_buffers_; i < slots_.size(); ++i) {
    if (!slots_[i].free_at_) continue;
    free_.erase(*std::exchange(slots_[i].free_at_, std::nullopt));
    Strip(slots_[i]);
  }
}

void Staging::Strip(Slot& slot) {
  Unlabel(slot);
  Arena::ReplacePages(slot.bytes_);
  bare_.push_back(&slot);
}

}  // namespace kvtarn::node
