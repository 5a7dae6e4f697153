#include "near/watches.h"

#include "base/probe.h"

namespace kvtarn::near {
namespace {

// One may have been evicted. After so many, the cohort has probably been cleared, or has a new leader.
constexpr int kMostWitnessesGone = 3;

}  // namespace

Watches::Finding Watches::Judge(Instant now, const Key& key, const Standing& standing) {
  const auto found = watches_.find(standing.cohort);
  if (found == watches_.end()) return {Verdict::kAsk};
  Watch& watch = found->second;
  const auto removed = watch.removed.find(key.low);
  const bool may_be_removed = standing.removes < watch.known_from ||
                              (removed != watch.removed.end() && removed->second.removes > standing.removes);
  const bool may_have_expired =
      standing.put_date < watch.earliest_date || standing.put_date > watch.latest_date;
  if ((may_be_removed && !KVTARN_MUTANT("watch_ignores_removes")) ||
      (may_have_expired && !KVTARN_MUTANT("watch_ignores_ages")))
    return {Verdict::kAsk};
  if (now < watch.as_of + kFresh) return {Verdict::kLive, watch.as_of, watch.removes};
  if (now < watch.asked_at + ask_again_after_) return {Verdict::kAwaitWitness};
  watch.asked_at = now;
  return {Verdict::kAskAsWitness, watch.as_of, watch.removes};
}

void Watches::Hear(Instant as_of, const Sighting& sighting, bool of_witness) {
  const uint64_t removes = sighting.standing.removes;
  const auto [found, is_new] = watches_.try_emplace(sighting.standing.cohort);
  Watch& watch = found->second;
  const bool leaves_gap = is_new || sighting.listed_from > watch.removes;
  if (as_of < watch.as_of || removes < watch.removes || (leaves_gap && !is_new && !of_witness)) return;
  if (leaves_gap) watch = {.known_from = sighting.listed_from};
  for (const uint64_t key : sighting.removed) watch.removed[key] = {removes, as_of};
  watch.removes = removes;
  watch.earliest_date = sighting.earliest_date;
  watch.latest_date = sighting.latest_date;
  watch.as_of = as_of;
  watch.witnesses_gone = 0;
}

void Watches::WitnessIsGone(uint64_t cohort) {
  const auto found = watches_.find(cohort);
  if (found == watches_.end()) return;
  found->second.asked_at = Instant::min();
  if (++found->second.witnesses_gone == kMostWitnessesGone) watches_.erase(found);
}

void Watches::Expire(Instant now) {
  absl::erase_if(watches_, [&](const auto& entry) { return entry.second.as_of + term_ < now; });
  for (auto& entry : watches_) {
    Watch& watch = entry.second;
    absl::erase_if(watch.removed, [&](const auto& removed) {
      const bool is_old = removed.second.as_of + term_ < now;
      if (is_old) watch.known_from = std::max(watch.known_from, removed.second.removes);
      return is_old;
    });
  }
}

}  // namespace kvtarn::near
