#include "client/near/near_slots.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::client {

using Kind = near::Note::Kind;

NearSlots::NearSlots(Rank& rank, const Terms& terms, Listener listener)
    : rank_(rank), number_(++rank.last_call_), terms_(terms), listener_(std::move(listener)) {
  rank_.calls_.emplace(number_, this);
}

NearSlots::~NearSlots() {
  while (!wants_.empty()) Release(wants_.begin()->first);
  rank_.calls_.erase(number_);
  rank_.wanting_.erase(number_);
}

void NearSlots::Want(size_t index, const near::Item& item, uint64_t depth) {
  const auto [want, is_new] = wants_.emplace(index, Entry{item, depth});
  KVTARN_CHECK(is_new);
  Count(index, want->second, +1);
  wanted_bytes_ += item.size_bytes;
}

void NearSlots::Filled(size_t index) {
  const auto want = wants_.find(index);
  if (want == wants_.end() || want->second.state != State::kFilling) return;
  Set(index, want->second, State::kHeld);
  begun_ |= terms_.in_step;
  TellKeeper(index, want->second, Kind::kFilled);
}

void NearSlots::TellKeeper(size_t index, const Entry& entry, Kind kind) {
  const near::Note note{kind, {number_, index}};
  if (entry.keeping && entry.keeping != rank_.keeping_) return entry.keeping->send({note});
  rank_.outbox_.push_back(note);
}

void NearSlots::Release(size_t index, bool damaged) {
  const auto want = wants_.extract(index);
  if (!want) return;
  Count(index, want.mapped(), -1);
  if (want.mapped().state == State::kUnsent) return;
  if (want.mapped().keeping) moved_ = rank_.released_ = true;
  TellKeeper(index, want.mapped(), damaged ? Kind::kDamaged : Kind::kRelease);
}

void NearSlots::DoWithout(size_t index) {
  Release(index);
  listener_(index, Answer::kNone, {});
}

void NearSlots::StopWaiting() {
  for (auto next = wants_.begin(); next != wants_.end() && open_wants_ > 0;) {
    const auto& [index, entry] = *next++;
    if (!entry.keeping) DoWithout(index);
  }
}

void NearSlots::LoseKeeper() {
  for (auto& [index, entry] : wants_) {
    if (entry.keeping || entry.state == State::kUnsent) continue;
    TellKeeper(index, entry, Kind::kRelease);
    Set(index, entry, State::kUnsent);
  }
}

void NearSlots::Set(size_t index, Entry& entry, State state) {
  Count(index, entry, -1);
  entry.state = state;
  Count(index, entry, +1);
}

void NearSlots::Count(size_t index, const Entry& entry, int sign) {
  const auto add = [sign](uint64_t amount, auto&... totals) { ((totals += sign * amount), ...); };
  const auto list = [&](absl::btree_set<size_t>& set) {
    sign > 0 ? void(set.insert(index)) : void(set.erase(index));
  };
  const uint64_t bytes = near::SlotBytes(entry.item.size_bytes);
  if (entry.state < State::kFilling) add(1, open_wants_, rank_.open_wants_);
  if (entry.state == State::kWaiting || entry.state == State::kBehindLongerJob)
    add(entry.item.size_bytes, awaited_bytes_);
  if (entry.state == State::kBehindLongerJob) list(behind_longer_job_);
  if (entry.state == State::kUnsent) {
    list(unsent_);
    add(bytes, unsent_bytes_);
    if (sign > 0) rank_.wanting_.insert(number_);
  } else {
    add(1, pins_, rank_.pins_);
    add(bytes, pinned_bytes_);
    if (terms_.in_step) add(bytes, rank_.windowed_bytes_);
  }
}

// The calls that are in step pin at most two windows, which leaves as much again for the ranks that lag. Each
// pins at most one, so that one which stalls leaves room for the next. It wants at least half of one at a
// time, so that neighbouring chunks have one filler, and share its transfers.
bool NearSlots::WantMore(Instant now) {
  if (!rank_.Serves(now, terms_.in_step)) StopWaiting();
  const uint64_t window = rank_.window_bytes();
  for (uint64_t least = std::min(window / 2, unsent_bytes_); !unsent_.empty();) {
    if (rank_.pins_ >= near::kMostWants) return false;
    const size_t index = *unsent_.begin();
    const uint64_t bytes = near::SlotBytes(wants_.at(index).item.size_bytes);
    if (terms_.in_step && bytes <= window) {
      const uint64_t needed = std::max(bytes, std::exchange(least, 0));
      if (pinned_bytes_ + needed > window) break;
      if (rank_.windowed_bytes_ + needed > 2 * window) return false;
    } else if (terms_.in_step && !rank_.by_node()) {
      DoWithout(index);
      continue;
    }
    Send(now, index);
  }
  return true;
}

// Ranks that lag need what was wanted last, so each window is a use of its own.
void NearSlots::Send(Instant now, size_t index) {
  Entry& entry = wants_.at(index);
  Set(index, entry, State::kSent);
  if (use_ == 0 || (terms_.in_step && entry.depth >= use_depth_ + rank_.window_bytes())) {
    use_ = ++rank_.last_use_;
    use_depth_ = entry.depth;
  }
  rank_.outbox_.push_back({.kind = terms_.kind,
                           .want = {number_, index},
                           .item = entry.item,
                           .use = use_,
                           .depth = entry.depth,
                           .job_bytes = job_bytes(),
                           .offset = ToMicros(std::max(terms_.deadline, now) - now) + 1});
}

void NearSlots::Hear(const near::Note& answer) {
  const size_t index = answer.want.number;
  const auto want = wants_.find(index);
  if (want == wants_.end() || want->second.state == State::kUnsent) return;
  Entry& entry = want->second;
  if (entry.state == State::kFilling && answer.kind == Kind::kNoSlot)
    return listener_(index, Answer::kRecalled, {});
  if (entry.keeping) return;
  if (answer.kind == Kind::kWait) {
    KVTARN_REACHED("rank_waited_for_a_fill");
    Set(index, entry, answer.job_bytes / 2 > job_bytes() ? State::kBehindLongerJob : State::kWaiting);
    return listener_(index, Answer::kLater, {});
  }
  const bool fill = answer.kind == Kind::kFill;
  const std::span<std::byte> slots = rank_.keeping_->region->slots;
  if ((!fill && answer.kind != Kind::kReady) || answer.offset > slots.size() ||
      slots.size() - answer.offset < entry.item.size_bytes)
    return DoWithout(index);
  if (fill && entry.state != State::kSent) KVTARN_REACHED("rank_took_over_a_fill");
  begun_ |= terms_.in_step && !fill && entry.state != State::kSent;
  moved_ = true;
  entry.keeping = rank_.keeping_;
  Set(index, entry, fill ? State::kFilling : State::kHeld);
  listener_(index, fill ? Answer::kFill : Answer::kReady,
            slots.subspan(answer.offset, entry.item.size_bytes));
}

// A filler's own read leaves slow sources, and the keeper does without a silent one. But it may have more
// time than this call. And links serve short jobs first, so a much longer one is awaited only for as long as
// this call would need by itself.
Instant NearSlots::Poll(Instant now, const std::function<uint64_t()>& link_bytes_per_s) {
  if (std::exchange(moved_, false) || open_wants_ == 0) waits_until_ = kNever;
  if (behind_longer_job_.empty()) leaves_longer_job_at_ = kNever;
  if (open_wants_ == 0) return kNever;
  if (waits_until_ == kNever) waits_until_ = now + (std::max(terms_.deadline, now) - now) / 2;
  if (!behind_longer_job_.empty() && leaves_longer_job_at_ == kNever) {
    const uint64_t rate = link_bytes_per_s();
    const Duration alone = rate == 0 ? rank_.timing_.resend : FromMicros(job_bytes() * 1'000'000 / rate);
    leaves_longer_job_at_ = now + alone + rank_.timing_.resend / 10;
  }
  if (now >= waits_until_) StopWaiting();
  if (now >= leaves_longer_job_at_) {
    KVTARN_REACHED("rank_left_a_longer_jobs_fill");
    while (!behind_longer_job_.empty()) DoWithout(*behind_longer_job_.begin());
    leaves_longer_job_at_ = kNever;
  }
  return open_wants_ == 0 ? kNever : std::min(waits_until_, leaves_longer_job_at_);
}

}  // namespace kvtarn::client
