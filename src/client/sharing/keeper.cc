#include "client/sharing/keeper.h"

#include <algorithm>

#include "base/probe.h"

namespace kvtarn::client::sharing {

Keeper::Name Keeper::NameOf(const Item& item) {
  const ObjectId object = KVTARN_MUTANT("slot_serves_any_object") ? ObjectId{} : item.object;
  return {item.key, item.binding.high, item.binding.low, object, item.size_bytes};
}

void Keeper::Receive(Instant now, RankId rank, std::span<const Note> notes) {
  for (size_t i = 0; i < notes.size(); ++i) {
    const Note& note = notes[i];
    if (note.kind == Note::Kind::kWant) Want(rank, note);
    if (note.kind == Note::Kind::kRelease) Release({rank, note.want});
    if (note.kind == Note::Kind::kPing) send_(rank, {Note::Kind::kPong});
    const bool goes_on =
        i + 1 < notes.size() && notes[i + 1].kind == note.kind && notes[i + 1].want.call == note.want.call;
    if (!goes_on && fetches_.contains(next_fetch_)) BeginFetch(now, note.job);
  }
  CancelUnwanted();
}

void Keeper::Forget(RankId rank) {
  auto pin = pins_.lower_bound({rank, {}});
  while (pin != pins_.end() && pin->first.first == rank) Release((pin++)->first);
  CancelUnwanted();
}

void Keeper::Close() {
  closed_ = true;
  for (auto& [number, fetch] : fetches_) Cancel(fetch);
}

// ---- Slots ----

void Keeper::Want(RankId rank, const Note& note) {
  const Pin pin{rank, note.want};
  Release(pin);
  auto named = named_.find(NameOf(note.item));
  if (named == named_.end()) {
    const bool may_fetch = !closed_ && note.item.size_bytes > 0 && note.item.size_bytes <= memory_.size();
    const auto room = may_fetch ? MakeRoom(SlotBytes(note.item.size_bytes)) : std::nullopt;
    if (!room) return send_(rank, {Note::Kind::kFailed, note.want});
    slots_.emplace(*room, Slot{note.item, next_fetch_});
    named = named_.emplace(NameOf(note.item), *room).first;
    Fetch& fetch = fetches_[next_fetch_];
    fetch.slots.push_back(room);
    ++fetch.unsettled;
  }
  const Offset offset = pins_[pin] = named->second;
  Slot& slot = slots_.at(offset);
  slot.pins.emplace(pin, note.job.optional != 0 ? FromMicros(note.job.timeout_us) : Duration::max());
  Recount(offset);
  if (slot.state == Slot::State::kReady) {
    send_(rank, {.kind = Note::Kind::kReady, .want = note.want, .offset = offset});
  } else {
    ++fetches_.at(slot.fetch).waiting_pins;
  }
}

void Keeper::Release(Pin pin) {
  const auto held = pins_.extract(pin);
  if (!held) return;
  Slot& slot = slots_.at(held.mapped());
  slot.pins.erase(pin);
  if (slot.state == Slot::State::kFetching && --fetches_.at(slot.fetch).waiting_pins == 0)
    deserted_.push_back(slot.fetch);
  Recount(held.mapped());
}

std::optional<Keeper::Offset> Keeper::MakeRoom(uint64_t bytes) {
  const std::optional<Offset> begin = not_busy_.Find(hand_, bytes);
  if (!begin) return std::nullopt;
  hand_ = *begin + bytes;
  auto slot = slots_.lower_bound(*begin);
  KVTARN_INVARIANT(slot == slots_.begin() ||
                   std::prev(slot)->first + SlotBytes(std::prev(slot)->second.item.size_bytes) <= *begin);
  for (; slot != slots_.end() && slot->first < hand_; slot = slots_.erase(slot)) Unname(slot->first);
  return begin;
}

void Keeper::Recount(Offset offset) {
  Slot& slot = slots_.at(offset);
  const bool busy = (slot.fetch != 0 && !KVTARN_MUTANT("slot_reused_under_its_fetch")) ||
                    (!slot.pins.empty() && !KVTARN_MUTANT("slot_reused_under_a_rank"));
  if (std::exchange(slot.busy, busy) == busy) return;
  const Offset end = offset + SlotBytes(slot.item.size_bytes);
  busy ? not_busy_.Take(offset, end) : not_busy_.GiveBack(offset, end);
}

// The name may have passed to a later slot.
void Keeper::Unname(Offset offset) {
  const auto named = named_.find(NameOf(slots_.at(offset).item));
  if (named != named_.end() && named->second == offset) named_.erase(named);
}

// ---- Fetches ----

void Keeper::BeginFetch(Instant now, const JobTerms& job) {
  const uint64_t number = next_fetch_++;
  Fetch& fetch = fetches_.at(number);
  fetch.timeout = FromMicros(job.timeout_us);
  Read read{.job = {.id = job.id,
                    .began_at = now - FromMicros(job.age_us),
                    .deadline = now + fetch.timeout,
                    .lacking_bytes = job.later_bytes,
                    .optional = job.optional != 0},
            .on_outcome = [this, &fetch](size_t index, StopReason outcome) { Settle(fetch, index, outcome); },
            .done = [this, number] { EndFetch(number); }};
  for (const std::optional<Offset>& offset : fetch.slots) {
    const Item& item = slots_.at(*offset).item;
    read.keys.push_back({item.key, item.binding});
    read.buffers.push_back({memory_.subspan(*offset, item.size_bytes)});
    read.objects.push_back(item.object);
  }
  fetch.call = pool_.Fetch(std::move(read));
}

void Keeper::Settle(Fetch& fetch, size_t index, StopReason outcome) {
  const Offset offset = *fetch.slots[index];
  Slot& slot = slots_.at(offset);
  KVTARN_INVARIANT(slot.state == Slot::State::kFetching);
  --fetch.unsettled;
  fetch.waiting_pins -= slot.pins.size();
  if (fetch.waiting_pins == 0 && fetch.unsettled > 0) deserted_.push_back(slot.fetch);
  if (outcome == StopReason::kNone) {
    slot.state = Slot::State::kReady;
    slot.fetch = 0;
    fetch.slots[index].reset();
    Recount(offset);
    for (const auto& [pin, timeout] : slot.pins)
      send_(pin.first, {.kind = Note::Kind::kReady, .want = pin.second, .offset = offset, .fetched = 1});
    return;
  }
  Unname(offset);
  slot.state = Slot::State::kSpoilt;
  for (const auto& [pin, timeout] : slot.pins) {
    // The pool might not decline a call with more time. Ranks with one timeout differ only by their lookups.
    const bool alike =
        timeout <= fetch.timeout + fetch.timeout / 8 || KVTARN_MUTANT("hurried_fetch_declines_all");
    const bool declined = outcome == StopReason::kOverloaded && alike;
    send_(pin.first, {declined ? Note::Kind::kOverloaded : Note::Kind::kFailed, pin.second});
  }
}

void Keeper::EndFetch(uint64_t number) {
  Fetch& fetch = fetches_.at(number);
  for (size_t index = 0; index < fetch.slots.size(); ++index) {
    const std::optional<Offset> offset = fetch.slots[index];
    if (!offset) continue;
    Slot& slot = slots_.at(*offset);
    if (slot.state == Slot::State::kFetching) Settle(fetch, index, StopReason::kUnavailable);
    slot.fetch = 0;
    Recount(*offset);
  }
  KVTARN_INVARIANT(fetch.unsettled == 0 && fetch.waiting_pins == 0);
  fetches_.erase(number);
}

void Keeper::Cancel(Fetch& fetch) {
  if (fetch.unsettled == 0 || std::exchange(fetch.cancelled, true)) return;
  for (const std::optional<Offset>& offset : fetch.slots) {
    if (offset) Unname(*offset);
  }
  pool_.Cancel(fetch.call);
}

void Keeper::CancelUnwanted() {
  for (const uint64_t number : std::exchange(deserted_, {})) {
    const auto fetch = fetches_.find(number);
    if (fetch != fetches_.end() && fetch->second.waiting_pins == 0) Cancel(fetch->second);
  }
}

}  // namespace kvtarn::client::sharing
