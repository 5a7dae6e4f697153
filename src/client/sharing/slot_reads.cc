#include "client/sharing/slot_reads.h"

#include "base/check.h"
#include "base/stream_copy.h"

namespace kvtarn::client::sharing {

SlotReads::SlotReads(Rank& rank, const Job& job, Listener listener)
    : rank_(rank), number_(++rank.last_call_), job_(job), listener_(std::move(listener)) {
  rank_.calls_.emplace(number_, this);
}

SlotReads::~SlotReads() {
  DropFrom(0);
  rank_.calls_.erase(number_);
  rank_.wanting_.erase(number_);
  rank_.copying_.erase(number_);
}

void SlotReads::Add(size_t chunk, const Item& item, Pieces into) {
  KVTARN_CHECK(SizeOf(into) == item.size_bytes);
  unpinned_.push_back({chunk, item, std::move(into)});
  unpinned_bytes_ += SlotBytes(item.size_bytes);
  rank_.wanting_.insert(number_);
}

void SlotReads::DropFrom(size_t chunk) {
  for (; !unpinned_.empty() && unpinned_.back().chunk >= chunk; unpinned_.pop_back())
    unpinned_bytes_ -= SlotBytes(unpinned_.back().item.size_bytes);
  while (!pinned_.empty() && pinned_.rbegin()->second.entry.chunk >= chunk) Release(std::prev(pinned_.end()));
}

// A rank pins at most two windows, which leaves as much again for the ranks that lag. A call pins at most
// one, so that one which stalls leaves room for the next. It wants at least half of one at a time, so that
// neighbouring chunks share a fetch.
bool SlotReads::WantMore(Instant now) {
  const uint64_t window = rank_.window_bytes();
  for (uint64_t least = std::min(window / 2, unpinned_bytes_); !unpinned_.empty();) {
    const uint64_t bytes = SlotBytes(unpinned_.front().item.size_bytes);
    if (bytes > window) {
      listener_(TakeUnpinned().chunk, Fate::kHandedBack);
      continue;
    }
    const uint64_t needed = std::max(bytes, std::exchange(least, 0));
    if (pinned_bytes_ + needed > window) break;
    if (rank_.pinned_bytes_ + needed > 2 * window) return false;
    WantNext(now);
  }
  return true;
}

void SlotReads::WantNext(Instant now) {
  const Item& item = pinned_.emplace(++last_want_, Pin{TakeUnpinned()}).first->second.entry.item;
  pinned_bytes_ += SlotBytes(item.size_bytes);
  rank_.pinned_bytes_ += SlotBytes(item.size_bytes);
  rank_.outbox_.push_back({.kind = Note::Kind::kWant,
                           .want = {number_, last_want_},
                           .item = item,
                           .job = {.id = job_.id,
                                   .age_us = ToMicros(now - job_.began_at),
                                   .timeout_us = ToMicros(std::max(job_.deadline, now) - now),
                                   .later_bytes = unpinned_bytes_,
                                   .optional = job_.optional && !begun_}});
}

void SlotReads::Hear(const Note& answer) {
  const auto found = pinned_.find(answer.want.number);
  if (found == pinned_.end()) return;
  Pin& pin = found->second;
  if (answer.kind == Note::Kind::kReady &&
      answer.offset <= rank_.memory_.size() - pin.entry.item.size_bytes) {
    pin.offset = answer.offset;
    begun_ |= answer.fetched != 0;
  } else if (answer.kind == Note::Kind::kOverloaded) {
    pin.declined = true;
  } else {
    listener_(Release(found).chunk, Fate::kHandedBack);
  }
  rank_.copying_.insert(number_);
}

bool SlotReads::Copy(uint64_t& budget_bytes) {
  if (pinned_.empty()) return false;
  Pin& pin = pinned_.begin()->second;
  if (pin.declined && begun_) {
    ReleaseAll();  // It had yet to begin when it wanted this one.
  } else if (pin.declined) {
    listener_(Release(pinned_.begin()).chunk, Fate::kDeclined);
  } else if (pin.offset) {
    const uint64_t size_bytes = pin.entry.item.size_bytes;
    const uint64_t spent = std::min(budget_bytes, SlotBytes(size_bytes - pin.copied_bytes));
    for (const std::span<std::byte> piece : Slice(pin.entry.into, pin.copied_bytes, spent)) {
      StreamCopy(rank_.memory_.subspan(*pin.offset + pin.copied_bytes, piece.size()), piece.data());
      pin.copied_bytes += piece.size();
    }
    budget_bytes -= spent;
    if (pin.copied_bytes == size_bytes) listener_(Release(pinned_.begin()).chunk, Fate::kCopied);
  } else {
    return false;
  }
  return true;
}

SlotReads::Entry SlotReads::Release(Pins::iterator pin) {
  rank_.outbox_.push_back({Note::Kind::kRelease, {number_, pin->first}});
  Entry entry = std::move(pinned_.extract(pin).mapped().entry);
  pinned_bytes_ -= SlotBytes(entry.item.size_bytes);
  rank_.pinned_bytes_ -= SlotBytes(entry.item.size_bytes);
  return entry;
}

void SlotReads::ReleaseAll() {
  unpinned_bytes_ += pinned_bytes_;
  while (!pinned_.empty()) unpinned_.push_front(Release(std::prev(pinned_.end())));
  rank_.wanting_.insert(number_);
}

SlotReads::Entry SlotReads::TakeUnpinned() {
  Entry entry = std::move(unpinned_.front());
  unpinned_.pop_front();
  unpinned_bytes_ -= SlotBytes(entry.item.size_bytes);
  return entry;
}

void SlotReads::HandBackAll() {
  while (!pinned_.empty()) listener_(Release(pinned_.begin()).chunk, Fate::kHandedBack);
  while (!unpinned_.empty()) listener_(TakeUnpinned().chunk, Fate::kHandedBack);
}

}  // namespace kvtarn::client::sharing
