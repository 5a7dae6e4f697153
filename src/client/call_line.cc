#include "client/call_line.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::client {
namespace {

constexpr size_t kLongestShortCall = 256;
constexpr size_t kLongestMiddlingCall = 2048;
constexpr int kMostHalvings = 16;

}  // namespace

CallLine::Place CallLine::Join(Instant now, size_t load, Instant patient_until, std::function<void()> wake) {
  Lane& lane = lanes_[load <= kLongestShortCall ? 0 : load <= kLongestMiddlingCall ? 1 : 2];
  const auto place = lane.waiting.insert(lane.waiting.end(), {&lane, load, patient_until, std::move(wake)});
  if ((lane.waiting.size() == 1 && lane.load < most_load_) || KVTARN_MUTANT("backlog_is_opened"))
    Begin(now, place);
  return place;
}

void CallLine::Begin(Instant now, Place place) {
  Lane& lane = *place->lane;
  lane.open.splice(lane.open.end(), lane.waiting, place);
  lane.load += place->counted();
  place->began_at = now;
  PlanHalving(place);
}

void CallLine::PlanHalving(Place place) {
  place->next_halving.reset();
  if (!half_life_ || place->halvings == kMostHalvings) return;
  place->next_halving = halvings_.emplace(*place->began_at + *half_life_ * (1 << place->halvings), place);
}

void CallLine::SetLoad(Place place, size_t load) {
  KVTARN_INVARIANT(MayBegin(place));
  place->lane->load -= place->counted();
  place->load = load;
  place->lane->load += place->counted();
}

void CallLine::Leave(Place place) {
  Lane& lane = *place->lane;
  if (!MayBegin(place)) return void(lane.waiting.erase(place));
  if (place->next_halving) halvings_.erase(*place->next_halving);
  lane.load -= place->counted();
  lane.open.erase(place);
  KVTARN_INVARIANT(lane.load == 0 || !lane.open.empty());
}

Instant CallLine::Poll(Instant now) {
  while (!halvings_.empty() && halvings_.begin()->first <= now) {
    const Place place = halvings_.extract(halvings_.begin()).mapped();
    place->lane->load -= place->counted();
    ++place->halvings;
    place->lane->load += place->counted();
    PlanHalving(place);
  }
  bool some_wait = false;
  for (Lane& lane : lanes_) {
    while (!lane.waiting.empty() && lane.load < most_load_) {
      const bool in_order = now < lane.waiting.front().patient_until || KVTARN_MUTANT("oldest_call_first");
      const auto next = in_order ? lane.waiting.begin() : std::prev(lane.waiting.end());
      Begin(now, next);
      next->wake();
    }
    some_wait |= !lane.waiting.empty();
  }
  return some_wait && !halvings_.empty() ? halvings_.begin()->first : kNever;
}

}  // namespace kvtarn::client
