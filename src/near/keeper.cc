#include "near/keeper.h"

#include <cstring>

#include "base/probe.h"

namespace kvtarn::near {
namespace {

// A use that outlasts so many later ones of its rank counts as a new one.
constexpr size_t kMostUses = 256;
// Old slots, around which it looks for the stretch that is best cleared.
constexpr size_t kMostTried = 8;
// Of all ranks, which bounds its memory.
constexpr size_t kMostPins = 4 * kMostWants;
// In one call, since no rank is answered meanwhile. It takes some milliseconds.
constexpr uint64_t kMostMovedBytes = 64 << 20;
constexpr uint64_t kMostWipedBytes = 2 << 20;
// In one review, which bounds what the metadata servers are asked.
constexpr size_t kMostDoubts = 4096;

void Tell(const std::function<void(const Item&)>& hook, const Item& item) {
  if (hook) hook(item);
}

}  // namespace

Keeper::Keeper(const Region& region, const Timing& timing, Hooks hooks, bool is_private)
    : memory_(region.slots),
      board_(region.board),
      patience_(Patience(timing)),
      hooks_(std::move(hooks)),
      is_private_(is_private) {}

void Keeper::Receive(Instant now, RankId rank, std::span<const Note> notes) {
  heard_at_ = ranks_[rank].heard_at = now;
  ranks_[rank].silent = false;
  NoticeSilence(now);
  for (const Note& note : notes) {
    const PinId pin{rank, note.want};
    switch (note.kind) {
      case Note::Kind::kWant:
      case Note::Kind::kOffer:
        if (ranks_[rank].pins.contains(note.want)) break;
        if (note.kind == Note::Kind::kOffer) Tell(hooks_.offered, note.item);
        if (note.kind == Note::Kind::kWant)
          Tell(named_.contains(note.item) ? hooks_.hit : hooks_.missed, note.item);
        Want(rank, note);
        break;
      case Note::Kind::kFilled:
        Filled(pin);
        break;
      case Note::Kind::kRelease:
      case Note::Kind::kDamaged:
        Release(pin, note.kind == Note::Kind::kDamaged);
        break;
      case Note::Kind::kPing:
        Answer(rank, {Note::Kind::kPong});
        break;
      default:
        break;
    }
  }
  Finish();
}

void Keeper::Forget(RankId rank) {
  const auto known = ranks_.find(rank);
  if (known == ranks_.end()) return;
  while (!known->second.pins.empty()) Release({rank, known->second.pins.begin()->first});
  ranks_.erase(known);
  Finish();
}

// Only now do those who have lost their filler want again, so that none is chosen whose release came with it.
void Keeper::Finish() {
  std::vector<std::pair<RankId, Note>> again;
  for (const PinId& orphan : std::exchange(orphans_, {})) {
    const auto rank = ranks_.find(orphan.first);
    if (rank == ranks_.end() || !rank->second.pins.contains(orphan.second)) continue;
    const Note want = rank->second.pins.at(orphan.second).want;
    Release(orphan);
    again.emplace_back(orphan.first, want);
  }
  for (const auto& [rank, want] : again) Want(rank, want);
  for (auto& [id, rank] : ranks_) {
    if (!rank.unsent.empty()) hooks_.send(id, std::exchange(rank.unsent, {}));
  }
  moved_bytes_ = 0;
}

// ---- Pins ----

void Keeper::Want(RankId rank, const Note& want) {
  const auto named = named_.find(want.item);
  if (ranks_.at(rank).pins.size() >= kMostWants || pins_ >= kMostPins ||
      (named != named_.end() && want.kind == Note::Kind::kOffer))
    return Answer(rank, {Note::Kind::kNoSlot, want.want});
  if (named == named_.end()) return Fill(rank, want);
  const Offset offset = named->second;
  AddPin(rank, want, offset);
  Slot& slot = slots_.at(offset);
  if (!slot.filler || KVTARN_MUTANT("slot_ready_before_it_is_filled"))
    return Answer(rank, {.kind = Note::Kind::kReady, .want = want.want, .offset = offset});
  slot.waiters.emplace_back(rank, want.want);
  const Note& fillers = ranks_.at(slot.filler->first).pins.at(slot.filler->second).want;
  Answer(rank, {.kind = Note::Kind::kWait, .want = want.want, .job_bytes = fillers.job_bytes});
}

// A rank that is paused keeps the slots that it fills, so it gets half of the room at most, unless
// nobody else could use the rest.
void Keeper::Fill(RankId rank, const Note& want) {
  const uint64_t bytes = IsObjectSize(want.item.size_bytes) ? SlotBytes(want.item.size_bytes) : 0;
  uint64_t& filling_bytes = ranks_.at(rank).filling_bytes;
  const uint64_t most_bytes = is_private_ ? limit_ : limit_ / 2;
  const auto room = bytes > 0 && filling_bytes + bytes <= most_bytes ? MakeRoom(bytes) : std::nullopt;
  if (!room) {
    if (bytes > 0) Tell(hooks_.left, want.item);
    return Answer(rank, {Note::Kind::kNoSlot, want.want});
  }
  slots_.emplace(*room, Slot{.item = want.item, .vouched_at = heard_at_, .filler = PinId{rank, want.want}});
  ReviewAt(*room, heard_at_ + kDoubtAfter);
  // The filler overwrites the rest.
  std::ranges::fill(memory_.subspan(*room, bytes).subspan(want.item.size_bytes), std::byte{});
  empty_.Take(*room, *room + bytes);
  used_bytes_ += bytes;
  filling_bytes += bytes;
  named_.emplace(want.item, *room);
  if (!KVTARN_MUTANT("objects_share_a_mark")) board_.Add(want.item.key);
  AddPin(rank, want, *room);
  if (unwiped_.FirstWithin(*room, *room + bytes) && MayOutlastUnwiped(want)) {
    ungranted_.emplace_back(rank, want.want);
    // A rank that has heard nothing since a want takes the keeper for silent until it does.
    if (ranks_.at(rank).unsent.empty()) Answer(rank, {Note::Kind::kPong});
  } else {
    Grant(*room);
  }
}

// A publish copies at once. Wiping first for every restore would cost each a pass over its bytes.
bool Keeper::MayOutlastUnwiped(const Note& want) const {
  if (want.kind == Note::Kind::kOffer || KVTARN_MUTANT("slow_filler_keeps_old_bytes")) return false;
  return want.offset == 0 || want.offset > ToMicros(std::max(wipe_by_, heard_at_) - heard_at_);
}

void Keeper::Grant(Offset offset) {
  Slot& slot = slots_.at(offset);
  slot.granted = true;
  if (unwiped_.FirstWithin(offset, EndOf(offset))) slot.wipe_by = wipe_by_;
  unwiped_.Take(offset, EndOf(offset));
  Answer(slot.filler->first, {.kind = Note::Kind::kFill, .want = slot.filler->second, .offset = offset});
}

void Keeper::AddPin(RankId rank, const Note& want, Offset offset) {
  Slot& slot = slots_.at(offset);
  ++pins_;
  if (slot.pins++ == 0) {
    unpinned_.erase(slot.age);
    unheld_.Take(offset, EndOf(offset));
  }
  slot.age = std::max(slot.age, AgeOf(ranks_.at(rank), want));
  board_.Post(slot.item.key);
  ranks_.at(rank).pins.emplace(want.want, Pin{offset, want});
}

Keeper::Age Keeper::AgeOf(Rank& rank, const Note& want) {
  const uint64_t use = rank.uses.try_emplace(want.use, ++clock_).first->second;
  if (rank.uses.size() > kMostUses) rank.uses.erase(rank.uses.begin());
  return {use, KVTARN_MUTANT("near_heads_go_first") ? want.depth : ~want.depth, clock_};
}

void Keeper::Filled(PinId pin) {
  Rank& rank = ranks_.at(pin.first);
  const auto held = rank.pins.find(pin.second);
  if (held == rank.pins.end()) return;
  const Offset offset = held->second.offset;
  Slot& slot = slots_.at(offset);
  if (slot.filler != pin || !slot.granted) return;
  slot.filler.reset();
  slot.wipe_by = kNever;
  rank.filling_bytes -= SlotBytes(slot.item.size_bytes);
  for (const auto& [waiter, want] : std::exchange(slot.waiters, {}))
    Answer(waiter, {.kind = Note::Kind::kReady, .want = want, .offset = offset});
}

void Keeper::Release(PinId pin, bool damaged) {
  Rank& rank = ranks_.at(pin.first);
  const auto held = rank.pins.extract(pin.second);
  if (!held) return;
  const Offset offset = held.mapped().offset;
  Slot& slot = slots_.at(offset);
  std::erase(slot.waiters, pin);
  if (slot.filler == pin) {
    slot.filler.reset();
    rank.filling_bytes -= SlotBytes(slot.item.size_bytes);
    if (!KVTARN_MUTANT("abandoned_fill_stays_named")) Unname(slot);
  } else if (damaged && !slot.filler && slot.named) {
    Tell(hooks_.damaged, slot.item);
    if (!KVTARN_MUTANT("damaged_slot_stays")) Unname(slot);
  }
  --pins_;
  if (--slot.pins > 0) return;
  if (slot.named && EndOf(offset) > limit_) return MoveDown({offset});
  unheld_.GiveBack(offset, std::min(EndOf(offset), limit_));
  if (!slot.named) return Erase(offset);
  unpinned_.emplace(slot.age, offset);
}

// Those who wait for a silent rank's fill ping, so this needs no timer.
void Keeper::NoticeSilence(Instant now) {
  if (now < watched_at_ + patience_ / 8 || KVTARN_MUTANT("silent_filler_is_awaited")) return;
  // If the keeper has heard nobody, it may be the one that was paused.
  const bool heard_nobody = now > std::exchange(watched_at_, now) + patience_;
  for (auto& [id, rank] : ranks_) {
    if (heard_nobody) rank.heard_at = std::max(rank.heard_at, now - patience_ / 2);
    if (now >= rank.heard_at + patience_) DoWithout(id, rank);
  }
}

void Keeper::DoWithout(RankId id, Rank& rank) {
  if (std::exchange(rank.silent, true)) return;
  for (auto next = rank.pins.begin(); next != rank.pins.end();) {
    const PinId pin{id, next->first};
    Slot& slot = slots_.at((next++)->second.offset);
    KVTARN_REACHED("keeper_did_without_a_silent_rank");
    if (slot.filler == pin && !KVTARN_MUTANT("slot_reused_under_its_filler")) {
      Unname(slot);
    } else {
      if (slot.filler) Answer(id, {Note::Kind::kNoSlot, pin.second});
      Release(pin);
    }
  }
}

// ---- Erasure ----

std::vector<Doubt> Keeper::Review(Instant now) {
  std::vector<Doubt> doubts;
  size_t asked = 0;
  bool pins_keep_bytes = false;
  watches_.Expire(now);
  while (!reviews_.empty() && reviews_.begin()->first <= now) {
    const Offset offset = reviews_.begin()->second;
    Slot& slot = slots_.at(offset);
    if (const std::optional<Instant> next = slot.named ? Doubted(now, slot, doubts, asked) : std::nullopt) {
      ReviewAt(offset, std::min(*next, slot.vouched_at + kLapseAfter));
    } else {
      pins_keep_bytes |= slot.pins > 0;
      ReviewAt(offset, now + kDoubtAgainAfter);
      Drop(offset);
    }
  }
  for (auto& [id, rank] : ranks_) {
    if (pins_keep_bytes && now >= rank.heard_at + kDoubtAgainAfter) DoWithout(id, rank);
  }
  Finish();
  return doubts;
}

// The next review counts from now, or a cohort's would all come at once. A slot that has awaited a witness
// for long is asked about, since a new leader would not know its cohort.
std::optional<Instant> Keeper::Doubted(Instant now, Slot& slot, std::vector<Doubt>& doubts, size_t& asked) {
  using enum Watches::Verdict;
  const Watches::Finding finding = watches_.Judge(now, slot.item.key, slot.standing);
  if (finding.verdict == kLive) {
    slot.vouched_at = std::max(slot.vouched_at, finding.as_of);
    slot.standing.removes = std::max(slot.standing.removes, finding.removes);
    return now + kDoubtAfter - Watches::kFresh;
  }
  const Instant lapses_at = slot.vouched_at + kLapseAfter;
  if (now >= lapses_at) return std::nullopt;
  if (finding.verdict == kAwaitWitness && now < lapses_at - 2 * kDoubtAgainAfter)
    return now + 2 * kReviewPeriod;
  const bool is_witness = finding.verdict == kAskAsWitness;
  if (!is_witness && ++asked > kMostDoubts)
    return now + kReviewPeriod * static_cast<int>((asked - 1) / kMostDoubts);
  doubts.push_back({slot.item, is_witness ? std::optional(finding.removes) : std::nullopt});
  return now + kDoubtAgainAfter;
}

void Keeper::Vouch(const Doubt& doubt, Instant as_of, const Sighting& sighting) {
  const auto named = named_.find(doubt.item);
  if (named == named_.end()) return;
  Slot& slot = slots_.at(named->second);
  if (as_of <= slot.vouched_at) return;
  if (doubt.list_from && sighting.standing.cohort != slot.standing.cohort)
    watches_.WitnessIsGone(slot.standing.cohort);
  if (sighting.standing.cohort != 0) watches_.Hear(as_of, sighting, doubt.list_from.has_value());
  slot.vouched_at = as_of;
  slot.standing = sighting.standing;
  ReviewAt(named->second, as_of + kDoubtAfter);
}

void Keeper::Discard(const Doubt& doubt) {
  const auto named = named_.find(doubt.item);
  if (named == named_.end()) return;
  if (doubt.list_from) watches_.WitnessIsGone(slots_.at(named->second).standing.cohort);
  Drop(named->second);
  Finish();
}

// One that is pinned goes with its last pin.
void Keeper::Drop(Offset offset) {
  Slot& slot = slots_.at(offset);
  Unname(slot);
  if (slot.pins > 0) return;
  unpinned_.erase(slot.age);
  Erase(offset);
}

void Keeper::ReviewAt(Offset offset, Instant when) {
  reviews_.erase({std::exchange(slots_.at(offset).review_at, when), offset});
  reviews_.emplace(when, offset);
}

void Keeper::LeaveUnwiped(Offset offset, const Slot& slot) {
  if (unwiped_.total_bytes() == 0) wipe_by_ = kNever;
  wipe_by_ = std::min({wipe_by_, slot.wipe_by, slot.vouched_at + kLapseAfter});
  unwiped_.Include(offset, offset + SlotBytes(slot.item.size_bytes));
}

// The host is about to free the pages beyond the reach. A write beyond its own would make pages.
bool Keeper::Wipe() {
  const bool awaited = awaits_wipe();
  uint64_t budget = kMostWipedBytes;
  for (; !ungranted_.empty(); ungranted_.pop_front()) {
    const auto rank = ranks_.find(ungranted_.front().first);
    if (rank == ranks_.end() || !rank->second.pins.contains(ungranted_.front().second)) continue;
    const Offset offset = rank->second.pins.at(ungranted_.front().second).offset;
    if (slots_.at(offset).granted || slots_.at(offset).filler != ungranted_.front()) continue;
    if (!WipeWithin(offset, EndOf(offset), budget)) break;
    Grant(offset);
  }
  WipeWithin(0, reach(), budget);
  if (awaited) Finish();
  return budget < kMostWipedBytes || awaits_wipe();
}

bool Keeper::WipeWithin(uint64_t begin, uint64_t end, uint64_t& budget) {
  while (const auto next = unwiped_.FirstWithin(begin, end)) {
    if (budget == 0) return false;
    const uint64_t bytes = std::min(next->second - next->first, budget);
    std::memset(&memory_[next->first], 0, bytes);
    unwiped_.Take(next->first, next->first + bytes);
    budget -= bytes;
  }
  return true;
}

// ---- Room ----

// The least recently used go, until the empty room is enough but for its lying in scraps. Then an old one
// takes its neighbours with it.
std::optional<Keeper::Offset> Keeper::MakeRoom(uint64_t bytes) {
  if (!unheld_.BestFit(bytes)) return std::nullopt;
  while (!empty_.BestFit(bytes) && empty_.total_bytes() < bytes + limit_ / 32)
    Evict(unpinned_.begin()->second);
  if (!empty_.BestFit(bytes)) {
    KVTARN_REACHED("keeper_cleared_a_stretch");
    const Offset begin = OldestStretch(bytes);
    for (auto slot = SlotFrom(begin); slot != slots_.end() && slot->first < begin + bytes;)
      Evict((slot++)->first);
  }
  return empty_.BestFit(bytes);
}

// Of those that begin or end with one of the oldest slots, the one whose newest slot is the oldest.
Keeper::Offset Keeper::OldestStretch(uint64_t bytes) const {
  std::optional<std::pair<Age, Offset>> best;
  auto old = unpinned_.begin();
  for (size_t tried = 0; tried < kMostTried && old != unpinned_.end(); ++tried, ++old) {
    const Offset end = EndOf(old->second);
    for (const Offset place : {old->second, end - std::min(end, bytes)}) {
      std::pair<Age, Offset> stretch({}, *unheld_.FitAround(place, bytes));
      for (auto slot = SlotFrom(stretch.second); slot != slots_.end() && slot->first < stretch.second + bytes;
           ++slot)
        stretch.first = std::max(stretch.first, slot->second.age);
      if (!best || stretch < *best) best = stretch;
    }
    if (best->first <= old->first) break;
  }
  return best->second;
}

std::map<Keeper::Offset, Keeper::Slot>::const_iterator Keeper::SlotFrom(Offset offset) const {
  const auto next = slots_.lower_bound(offset);
  return next != slots_.begin() && EndOf(std::prev(next)->first) > offset ? std::prev(next) : next;
}

void Keeper::Evict(Offset offset) {
  Slot& slot = slots_.at(offset);
  Tell(hooks_.left, slot.item);
  unpinned_.erase(slot.age);
  Unname(slot);
  Erase(offset);
}

void Keeper::Unname(Slot& slot) {
  if (!std::exchange(slot.named, false)) return;
  named_.erase(slot.item);
  board_.TakeDown(slot.item.key);
  for (const PinId& waiter : std::exchange(slot.waiters, {})) orphans_.push_back(waiter);
}

void Keeper::Erase(Offset offset) {
  KVTARN_INVARIANT(slots_.at(offset).pins == 0 && !slots_.at(offset).named);
  const Offset end = EndOf(offset);
  empty_.GiveBack(offset, std::min(end, limit_));
  LeaveUnwiped(offset, slots_.at(offset));
  reviews_.erase({slots_.at(offset).review_at, offset});
  used_bytes_ -= end - offset;
  slots_.erase(offset);
}

void Keeper::SetLimit(uint64_t bytes) {
  const uint64_t old = std::exchange(limit_, std::min(bytes, memory_.size()) / SlotBytes(1) * SlotBytes(1));
  board_.PostLimit(limit_);
  host_bytes_ = std::max(host_bytes_, limit_);
  if (host_bytes_ <= std::max(old, limit_)) recalled_at_ = kNever;
  for (Stretches* stretches : {&empty_, &unheld_}) {
    stretches->Take(limit_, old);
    stretches->GiveBack(old, limit_);
  }
  std::vector<Offset> beyond;
  for (auto next = SlotFrom(std::min(old, limit_)); next != slots_.end(); ++next) {
    for (Stretches* stretches : {&empty_, &unheld_}) stretches->Take(next->first, EndOf(next->first));
    if (next->second.pins > 0) continue;
    unpinned_.erase(next->second.age);
    beyond.push_back(next->first);
  }
  MoveDown(std::move(beyond));
  moved_bytes_ = 0;
}

// The room that was gained last holds the newest slots, and is the first to be taken back.
void Keeper::MoveDown(std::vector<Offset> slots) {
  std::ranges::sort(slots, std::greater(), [&](Offset offset) { return slots_.at(offset).age; });
  for (const Offset from : slots) {
    const Slot slot = slots_.at(from);
    const uint64_t bytes = SlotBytes(slot.item.size_bytes);
    const bool deserves =
        empty_.BestFit(bytes) || (!unpinned_.empty() && unpinned_.begin()->first < slot.age);
    const auto to = deserves && moved_bytes_ < kMostMovedBytes ? MakeRoom(bytes) : std::nullopt;
    unheld_.GiveBack(from, std::min(from + bytes, limit_));
    if (!to) {
      Evict(from);
      continue;
    }
    KVTARN_REACHED("keeper_moved_a_slot");
    std::memcpy(&memory_[*to], &memory_[from], bytes);
    moved_bytes_ += bytes;
    slots_.erase(from);
    slots_.emplace(*to, slot);
    named_.at(slot.item) = unpinned_[slot.age] = *to;
    reviews_.erase({slot.review_at, from});
    reviews_.emplace(slot.review_at, *to);
    unwiped_.Take(*to, *to + bytes);
    LeaveUnwiped(from, slot);
    empty_.Take(*to, *to + bytes);
    empty_.GiveBack(from, std::min(from + bytes, limit_));
  }
}

// Most pins end within milliseconds, and their slots then move down. A filler that leaves gets no near copy,
// and one that loses its pages reads the item twice.
uint64_t Keeper::Recall(Instant now, bool pressed) {
  recalled_at_ = std::min(recalled_at_, now);
  if (now < recalled_at_ + patience_ / 4) return reach();
  const bool cannot_wait = pressed || KVTARN_MUTANT("recall_never_waits");
  const bool seizes = now >= recalled_at_ + (cannot_wait ? patience_ / 2 : kLongestRecall);
  for (auto next = SlotFrom(limit_); next != slots_.end(); ++next) {
    Slot& slot = slots_.at(next->first);
    if (slot.filler && (slot.waiters.empty() || cannot_wait) && !std::exchange(slot.recalled, true))
      Answer(slot.filler->first, {Note::Kind::kNoSlot, slot.filler->second});
    if (seizes) Unname(slot);
  }
  Finish();
  return seizes ? limit_ : reach();
}

void Keeper::Freed(uint64_t begin, uint64_t end) {
  KVTARN_INVARIANT(begin >= limit_);
  host_bytes_ = std::min(host_bytes_, begin);
  unwiped_.Take(begin, end);
}

uint64_t Keeper::reach() const {
  const auto beyond = slots_.lower_bound(host_bytes_);
  return beyond == slots_.begin() ? limit_ : std::clamp(EndOf(std::prev(beyond)->first), limit_, host_bytes_);
}

}  // namespace kvtarn::near
