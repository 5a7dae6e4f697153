#include "node/ssd/read_places.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::node {

void ReadPlaces::Remove(Name name) {
  Want(name, std::nullopt);
  Release(name, reads_.at(name).places);
  reads_.erase(name);
}

bool ReadPlaces::Want(Name name, std::optional<Need> need) {
  Read& read = reads_.at(name);
  if (read.need == need) return false;
  if (read.need) {
    auto& queues = LineFor(*read.need).queues;
    const auto queue = queues.find(read.party);
    queue->second.names.erase(name);
    if (queue->second.names.empty()) queues.erase(queue);
  }
  read.need = need;
  if (!need) return true;
  const auto queue = LineFor(*need).queues.try_emplace(read.party, Queue{.last_turn = turns_}).first;
  queue->second.names.insert(name);
  return true;
}

void ReadPlaces::Release(Name name, size_t places) {
  Count(name, reads_.at(name), -static_cast<int64_t>(places));
}

std::optional<ReadPlaces::Turn> ReadPlaces::Next(Instant now, Need least) {
  for (const Need need : {Need::kPulled, Need::kAhead, Need::kOpened}) {
    if (need < least || LineFor(need).queues.empty()) continue;
    Turn turn{.name = Rotate(LineFor(need))};
    if (taken_ == places_) {
      turn.robbed = FindVictim(now, reads_.at(turn.name).party, need);
      // A party that has its share must not hold up one that lacks its own, since no event may follow.
      if (!turn.robbed && LineFor(need).queues.size() > 1) {
        turn.name = Poorest(LineFor(need));
        turn.robbed = FindVictim(now, reads_.at(turn.name).party, need);
      }
      if (!turn.robbed || KVTARN_MUTANT("ssd_places_kept")) continue;
      Want(*turn.robbed, std::nullopt);
      Release(*turn.robbed, 1);
    }
    Want(turn.name, std::nullopt);
    Count(turn.name, reads_.at(turn.name), 1);
    return turn;
  }
  return std::nullopt;
}

ReadPlaces::Name ReadPlaces::Rotate(Line& line) {
  auto first = line.queues.upper_bound({line.last_tenant, UINT64_MAX});
  if (first == line.queues.end()) first = line.queues.begin();
  line.last_tenant = first->first.tenant;
  const auto next =
      std::min_element(first, line.queues.upper_bound({line.last_tenant, UINT64_MAX}),
                       [](const auto& a, const auto& b) { return a.second.last_turn < b.second.last_turn; });
  next->second.last_turn = ++turns_;
  return *next->second.names.begin();
}

ReadPlaces::Name ReadPlaces::Poorest(const Line& line) const {
  const auto places = [&](const auto& queue) {
    return std::pair(places_by_tenant_.Of(queue.first.tenant), places_by_party_.Of(queue.first));
  };
  return *std::ranges::min_element(line.queues, {}, places)->second.names.begin();
}

// The party that is furthest ahead pays, with the stretch that it will want last.
std::optional<ReadPlaces::Name> ReadPlaces::FindVictim(Instant now, Party taker, Need need) const {
  std::optional<std::tuple<int64_t, int, Name>> best;
  for (const auto& [name, read] : holders_) {
    const Need worth = WorthOf(now, *read);
    const int64_t lead = Lead(read->party, taker);
    if (worth > need || (worth == need && lead < 2)) continue;
    const std::tuple rank(lead, -static_cast<int>(worth), name);
    if (!best || rank > *best) best = rank;
  }
  return best ? std::optional(std::get<Name>(*best)) : std::nullopt;
}

ReadPlaces::Need ReadPlaces::WorthOf(Instant now, const Read& read) const {
  if (!read.came_at) return Need::kOpened;
  return read.places == 1 && *read.came_at > now - term_ ? Need::kPulled : Need::kAhead;
}

int64_t ReadPlaces::Lead(Party one, Party other) const {
  if (one == other) return 0;
  if (one.tenant == other.tenant) return places_by_party_.Of(one) - places_by_party_.Of(other);
  return places_by_tenant_.Of(one.tenant) - places_by_tenant_.Of(other.tenant);
}

void ReadPlaces::Count(Name name, Read& read, int64_t places) {
  if (places == 0) return;
  read.places += places;
  taken_ += places;
  KVTARN_INVARIANT(read.places <= taken_ && taken_ <= places_);
  places_by_party_.Add(read.party, places);
  places_by_tenant_.Add(read.party.tenant, places);
  if (read.places == 0) {
    holders_.erase(name);
  } else {
    holders_.try_emplace(name, &read);
  }
}

}  // namespace kvtarn::node
