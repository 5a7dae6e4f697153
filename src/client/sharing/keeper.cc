#include "client/sharing/keeper.h"

#include <algorithm>

#include "base/probe.h"

namespace kvtarn::client::sharing {

Keeper::Name Keeper::NameOf(const Item& item) {
  const ObjectId object = KVTARN_MUTANT("slot_serves_any_object") ? ObjectId{} : item.object;
  return {item.key, item.binding.high, item.binding.low, object, item.size_bytes};
}

void Keeper::Receive(Instant now, RankId rank, std::span<const Note> notes) {
  std::vector<Offset> to_fetch;
  for (size_t i = 0; i < notes.size(); ++i) {
    const Note& note = notes[i];
    if (note.kind == Note::Kind::kWant) Want(rank, note, to_fetch);
    if (note.kind == Note::Kind::kRelease) Release({rank, note.want});
    if (note.kind == Note::Kind::kPing) send_(rank, {Note::Kind::kPong});
    const bool goes_on =
        i + 1 < notes.size() && notes[i + 1].kind == note.kind && notes[i + 1].want.call == note.want.call;
    if (!goes_on && !to_fetch.empty())
      BeginFetch(now, FromMicros(note.timeout_us), std::exchange(to_fetch, {}));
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
  CancelUnwanted();
}

// ---- Slots ----

void Keeper::Want(RankId rank, const Note& note, std::vector<Offset>& to_fetch) {
  const Pin pin{rank, note.want};
  Release(pin);
  auto named = named_.find(NameOf(note.item));
  if (named == named_.end()) {
    const bool may_fetch = !closed_ && note.item.size_bytes > 0 && note.item.size_bytes <= memory_.size();
    const auto room = may_fetch ? MakeRoom(SlotBytes(note.item.size_bytes)) : std::nullopt;
    if (!room) return send_(rank, {Note::Kind::kFailed, note.want});
    slots_.emplace(*room, Slot{note.item});
    named = named_.emplace(NameOf(note.item), *room).first;
    to_fetch.push_back(*room);
  }
  const Offset offset = pins_[pin] = named->second;
  Slot& slot = slots_.at(offset);
  slot.pins.emplace(pin, FromMicros(note.timeout_us));
  if (slot.state == Slot::State::kReady)
    send_(rank, {.kind = Note::Kind::kReady, .want = note.want, .offset = offset});
}

void Keeper::Release(Pin pin) {
  if (const auto held = pins_.extract(pin)) slots_.at(held.mapped()).pins.erase(pin);
}

// Takes the first stretch from the hand on that has no busy slot.
std::optional<Keeper::Offset> Keeper::MakeRoom(uint64_t bytes) {
  const auto end_of = [](const auto& slot) { return slot->first + SlotBytes(slot->second.item.size_bytes); };
  const auto is_busy = [](const Slot& slot) {
    return (slot.state == Slot::State::kFetching && !KVTARN_MUTANT("slot_reused_under_its_fetch")) ||
           (!slot.pins.empty() && !KVTARN_MUTANT("slot_reused_under_a_rank"));
  };
  for (Offset begin : {hand_, Offset{0}}) {
    auto first = slots_.lower_bound(begin);
    auto next = first;
    for (; next != slots_.end() && next->first < begin + bytes; ++next) {
      if (!is_busy(next->second)) continue;
      begin = end_of(next);
      first = std::next(next);
    }
    if (begin + bytes > memory_.size()) continue;
    KVTARN_INVARIANT(first == slots_.begin() || end_of(std::prev(first)) <= begin);
    for (auto slot = first; slot != next; ++slot) Unname(slot->first);
    slots_.erase(first, next);
    hand_ = begin + bytes;
    return begin;
  }
  return std::nullopt;
}

// The name may have passed to a later slot.
void Keeper::Unname(Offset offset) {
  const auto named = named_.find(NameOf(slots_.at(offset).item));
  if (named != named_.end() && named->second == offset) named_.erase(named);
}

// ---- Fetches ----

void Keeper::BeginFetch(Instant now, Duration timeout, std::vector<Offset> slots) {
  const uint64_t number = ++last_fetch_;
  Fetch& fetch = fetches_[number] = {std::move(slots), timeout};
  Read read{.on_ready = [this, &fetch](size_t count) { Announce(fetch, count); },
            .done = [this, number](const ReadResult& result) { EndFetch(number, result); }};
  for (const Offset offset : fetch.slots) {
    const Item& item = slots_.at(offset).item;
    read.keys.push_back({item.key, item.binding});
    read.buffers.push_back({memory_.subspan(offset, item.size_bytes)});
    read.objects.push_back(item.object);
  }
  fetch.call = pool_.Restore(now + timeout, std::move(read));
}

void Keeper::Announce(Fetch& fetch, size_t ready) {
  for (; fetch.ready < ready; ++fetch.ready) {
    const Offset offset = fetch.slots[fetch.ready];
    Slot& slot = slots_.at(offset);
    KVTARN_INVARIANT(slot.state == Slot::State::kFetching);
    slot.state = Slot::State::kReady;
    for (const auto& [pin, timeout] : slot.pins)
      send_(pin.first, {.kind = Note::Kind::kReady, .want = pin.second, .offset = offset});
  }
}

void Keeper::EndFetch(uint64_t number, const ReadResult& result) {
  Fetch& fetch = fetches_.at(number);
  Announce(fetch, result.count);
  const bool declined = result.stopped_by == StopReason::kOverloaded;
  for (const Offset offset : std::span(fetch.slots).subspan(fetch.ready)) {
    Unname(offset);
    Slot& slot = slots_.at(offset);
    slot.state = Slot::State::kSpoilt;
    for (const auto& [pin, timeout] : slot.pins) {
      // The pool might not decline a call with more time. Ranks with one timeout differ only by their
      // lookups.
      const bool alike =
          timeout <= fetch.timeout + fetch.timeout / 8 || KVTARN_MUTANT("hurried_fetch_declines_all");
      send_(pin.first, {declined && alike ? Note::Kind::kOverloaded : Note::Kind::kFailed, pin.second});
    }
  }
  fetches_.erase(number);
}

void Keeper::CancelUnwanted() {
  const auto is_wanted = [this](Offset offset) { return !closed_ && !slots_.at(offset).pins.empty(); };
  for (auto& [number, fetch] : fetches_) {
    const auto unready = std::span(fetch.slots).subspan(fetch.ready);
    if (fetch.cancelled || unready.empty() || std::ranges::any_of(unready, is_wanted)) continue;
    fetch.cancelled = true;
    for (const Offset offset : unready) Unname(offset);
    pool_.Cancel(fetch.call);
  }
}

}  // namespace kvtarn::client::sharing
