#include "client/sharing/shared_restore.h"

#include "base/pieces.h"
#include "base/probe.h"
#include "base/stream_copy.h"

namespace kvtarn::client::sharing {
namespace {

constexpr uint64_t kBytesPerCopy = 1 << 20;
// While it waits for a Put.
constexpr Duration kLeastPause = 5ms;

}  // namespace

SharedRestore::SharedRestore(RankContext& context, CallId id, Instant now, Instant deadline, Read read)
    : context_(context),
      id_(id),
      started_at_(now),
      deadline_(deadline),
      wait_until_(now + std::min(read.wait, (deadline - now) / 2)),
      read_(std::move(read)),
      look_up_at_(read_.keys.empty() ? kNever : now) {}

Instant SharedRestore::Poll(Instant now) {
  const bool expired = now >= deadline_;
  if (std::exchange(next_is_being_written_, false) && now < wait_until_)
    look_up_at_ = std::min(now + std::max((now - started_at_) / 4, kLeastPause), wait_until_);

  if (expired) {
    if (pool_call_) context_.pool.Cancel(*pool_call_);
    if (needs_keeper() || look_up_at_ != kNever) StopHere(StopReason::kTimeout);
  } else if (next_answer() != nullptr && next_answer()->kind == Note::Kind::kOverloaded && !pool_call_) {
    StopHere(StopReason::kOverloaded);
  } else if (MustReadDirectly() && !pool_call_) {
    ReadDirectly(now);
  } else {
    if (now >= look_up_at_) LookUp();
    if (needs_keeper()) WantMore(now);
    if (needs_keeper() && wanted_.empty() && context_.slots_are_stalled && !pool_call_) ReadDirectly(now);
  }

  if (!pool_call_ && !needs_keeper() && look_up_at_ == kNever) Report();
  return expired ? kNever : std::min(deadline_, look_up_at_);
}

void SharedRestore::LookUp() {
  look_up_at_ = kNever;
  const auto take = [this](const Prefix& found) {
    pool_call_.reset();
    if (stopped_) return;
    objects_.insert(objects_.end(), found.objects.begin(), found.objects.end());
    stopped_by_ = found.stopped_by;
    next_is_being_written_ = found.next_is_being_written;
  };
  pool_call_ =
      context_.pool.Lookup(deadline_, {read_.keys.begin() + objects_.size(), read_.keys.end()}, take);
}

void SharedRestore::StopHere(StopReason why) {
  ReleaseAll();
  objects_.resize(copied_);
  stopped_ = true;
  stopped_by_ = why;
  look_up_at_ = kNever;
}

void SharedRestore::Report() {
  KVTARN_INVARIANT(wanted_.empty() && (stopped_by_ == StopReason::kNone) == (copied_ == read_.keys.size()));
  ended_ = true;
  std::vector<bool> found(copied_, true);
  found.resize(read_.keys.size());
  read_.done({.count = copied_, .stopped_by = stopped_by_, .found = std::move(found)});
}

// ---- Through the buffers ----

uint64_t SharedRestore::SlotBytesOf(size_t chunk) const { return SlotBytes(SizeOf(read_.buffers[chunk])); }

const Note* SharedRestore::next_answer() const {
  return wanted_.empty() || !wanted_.front() ? nullptr : &*wanted_.front();
}

// A rank pins at most two windows, which leaves as much again for the ranks that lag. A call pins at most
// one, so that one which stalls leaves room for the next. It wants at least half of one at a time, so that
// neighbouring chunks share a fetch.
void SharedRestore::WantMore(Instant now) {
  const uint64_t window = context_.window_bytes();
  uint64_t room = std::min(window - pinned_bytes_, 2 * window - context_.pinned_bytes);
  if (context_.memory.empty() || room < window / 2) return;
  for (size_t chunk = copied_ + wanted_.size(); chunk < objects_.size(); ++chunk) {
    const uint64_t bytes = SlotBytesOf(chunk);
    if (bytes > room) break;
    room -= bytes;
    pinned_bytes_ += bytes;
    context_.pinned_bytes += bytes;
    wanted_.emplace_back();
    context_.outbox.push_back({.kind = Note::Kind::kWant,
                               .want = {id_, chunk},
                               .item = {read_.keys[chunk].key, read_.keys[chunk].binding, objects_[chunk],
                                        SizeOf(read_.buffers[chunk])},
                               .timeout_us = ToMicros(deadline_ - now)});
  }
}

void SharedRestore::Hear(const Note& answer) {
  const uint64_t chunk = answer.want.chunk;
  if (chunk < copied_ || chunk >= copied_ + wanted_.size()) return;
  const uint64_t size_bytes = SizeOf(read_.buffers[chunk]);
  const bool in_bounds = answer.offset <= context_.memory.size() - size_bytes;
  wanted_[chunk - copied_] = in_bounds ? answer : Note{Note::Kind::kFailed};
}

bool SharedRestore::CopySome() {
  if (next_answer() == nullptr || next_answer()->kind != Note::Kind::kReady) return false;
  const Buffer& buffer = read_.buffers[copied_];
  for (const std::span<std::byte> piece : Slice(buffer, partial_bytes_, kBytesPerCopy)) {
    StreamCopy(context_.memory.subspan(next_answer()->offset + partial_bytes_, piece.size()), piece.data());
    partial_bytes_ += piece.size();
  }
  if (partial_bytes_ < SizeOf(buffer)) return true;
  context_.copied_bytes += std::exchange(partial_bytes_, 0);
  context_.outbox.push_back({Note::Kind::kRelease, {id_, copied_}});
  context_.pinned_bytes -= SlotBytesOf(copied_);
  pinned_bytes_ -= SlotBytesOf(copied_);
  wanted_.pop_front();
  read_.on_ready(++copied_);
  return true;
}

void SharedRestore::ReleaseAll() {
  for (size_t i = 0; i < wanted_.size(); ++i)
    context_.outbox.push_back({Note::Kind::kRelease, {id_, copied_ + i}});
  ForgetSlots();
}

void SharedRestore::ForgetSlots() {
  context_.pinned_bytes -= std::exchange(pinned_bytes_, 0);
  wanted_.clear();
  partial_bytes_ = 0;
}

// ---- Around them ----

bool SharedRestore::MustReadDirectly() const {
  if (!needs_keeper()) return false;
  if (next_answer() != nullptr) return next_answer()->kind != Note::Kind::kReady;
  return context_.keeper_is_silent ||
         (!context_.memory.empty() && SlotBytesOf(copied_) > context_.window_bytes());
}

void SharedRestore::ReadDirectly(Instant now) {
  StopHere(StopReason::kNone);
  const auto done = [this](const ReadResult& rest) {
    pool_call_.reset();
    copied_ += rest.count;
    stopped_by_ = rest.stopped_by;
  };
  pool_call_ =
      context_.pool.Restore(deadline_, {.keys = {read_.keys.begin() + copied_, read_.keys.end()},
                                        .buffers = {read_.buffers.begin() + copied_, read_.buffers.end()},
                                        .wait = std::max<Duration>(wait_until_ - now, 0s),
                                        .on_ready = [this](size_t count) { read_.on_ready(copied_ + count); },
                                        .done = done});
}

}  // namespace kvtarn::client::sharing
