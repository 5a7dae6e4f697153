#include "node/shell/disk/staging.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostWaiting = 1024;
constexpr Duration kLabelLife = 1s;

// On huge pages a buffer is one segment of a request to the disk, not 128.
std::byte* AllocateHugePages(size_t bytes) {
  constexpr size_t kHugePage = 2 << 20;
  const size_t rounded = (bytes + kHugePage - 1) / kHugePage * kHugePage;
  void* memory = std::aligned_alloc(kHugePage, rounded);
  KVTARN_CHECK(memory != nullptr);
  madvise(memory, rounded, MADV_HUGEPAGE);
  return static_cast<std::byte*>(memory);
}

}  // namespace

void Staging::Slot::Filled(absl::Status result) {
  std::unique_lock lock(mutex_);
  result_ = std::move(result);
  const std::vector<std::function<void()>> waiters = std::exchange(waiters_, {});
  lock.unlock();
  for (const auto& wake : waiters) wake();
}

std::optional<absl::Status> Staging::Slot::Result(std::function<void()> wake) {
  std::lock_guard lock(mutex_);
  if (!result_ && wake) waiters_.push_back(std::move(wake));
  return result_;
}

Staging::Staging(size_t buffers, size_t reserve)
    : reserve_(reserve), memory_(AllocateHugePages(buffers * kBufferBytes), std::free), slots_(buffers) {
  for (size_t i = 0; i < buffers; ++i) {
    slots_[i].data_ = memory_.get() + i * kBufferBytes;
    slots_[i].free_at_ = free_.insert(free_.end(), &slots_[i]);
  }
}

bool Staging::Request(const std::shared_ptr<Receiver>& receiver) {
  std::unique_lock lock(mutex_);
  if (free_.empty()) {
    if (waiting_.size() >= kMostWaiting) return false;
    waiting_.push_back(receiver);
    return true;
  }
  Buffer buffer = LendBlank();
  lock.unlock();
  (*receiver)(std::move(buffer));
  return true;
}

Staging::Buffer Staging::TakeSpare() {
  std::lock_guard lock(mutex_);
  return free_.size() > reserve_ ? LendBlank() : nullptr;
}

bool Staging::HasSpare() {
  std::lock_guard lock(mutex_);
  return free_.size() > reserve_;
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
  Buffer buffer(&slot, [self = shared_from_this()](Slot* returned) mutable {
    // The slot's weak pointer keeps this deleter alive, which therefore must not go on keeping the slots
    // alive.
    std::exchange(self, nullptr)->GiveBack(*returned);
  });
  slot.lent_ = buffer;
  return buffer;
}

Staging::Buffer Staging::LendBlank() {
  Slot& slot = *free_.front();
  Unlabel(slot);
  slot.result_.reset();  // Nobody else has it.
  return Lend(slot);
}

void Staging::GiveBack(Slot& slot) {
  std::unique_lock lock(mutex_);
  slot.free_at_ = free_.insert(slot.label_ ? free_.end() : free_.begin(), &slot);
  std::shared_ptr<Receiver> receiver;
  for (; !receiver && !waiting_.empty(); waiting_.pop_front()) receiver = waiting_.front().lock();
  if (!receiver) return;
  Buffer lent = LendBlank();
  lock.unlock();
  (*receiver)(std::move(lent));
}

}  // namespace kvtarn::node
