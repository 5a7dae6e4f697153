#include "meta/control/give_back.h"

#include "base/check.h"
#include "base/log.h"
#include "base/namespaces.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

bool IsClearedByPrefix(const std::string& pattern, Generation cutoff, const PoolRecord& record) {
  return std::ranges::any_of(record.prefixes, [&](const auto& entry) {
    return Covers(entry.first, pattern) && !record.eras.Before(entry.second.cleared_before, cutoff);
  });
}

// New tickets get a generation of this history, which outranks the lost cutoff.
void GiveBackClears(const PoolRecord& lost, PoolRecord& next) {
  const auto raise = [&](Generations& entry, Generation cutoff) {
    if (next.eras.Before(entry.cleared_before, cutoff)) entry = {Generation{next.version + 1}, cutoff};
  };
  for (const auto& [pattern, entry] : lost.prefixes) {
    if (entry.cleared_before != Generation{} && !IsClearedByPrefix(pattern, entry.cleared_before, next))
      raise(next.prefixes[pattern], entry.cleared_before);
  }
  for (const auto& [id, entry] : lost.namespaces) {
    if (entry.cleared_before == Generation{} || IsClearedByPrefix(entry.tenant, entry.cleared_before, next))
      continue;
    raise(next.namespaces.try_emplace(id, NamespaceRecord{{}, entry.tenant}).first->second,
          entry.cleared_before);
  }
}

// Zero stands for no version.
uint64_t LaterOf(uint64_t one, uint64_t other, const Eras& eras) {
  return one == 0 || (other != 0 && eras.Before(one, other)) ? other : one;
}

// Whether the record may have forgotten a removal that followed this change of the pattern's quota.
class ForgottenRemovals {
 public:
  ForgottenRemovals(const PoolRecord& record, const Eras& eras)
      : record_(record), eras_(eras), until_(RemovalsListedFrom(record, eras)) {}

  bool MayFollow(const std::string& pattern, uint64_t changed_in) const {
    return until_ != 0 && eras_.RankOf(changed_in) < eras_.RankOf(until_) &&
           !record_.quotas.contains(pattern) && !record_.quota_changed_in.contains(pattern);
  }

 private:
  const PoolRecord& record_;
  const Eras& eras_;
  uint64_t until_;
};

// A quota that the lost history once had, and lacked in the end, was removed there.
void GiveBackForgottenRemovals(const PoolRecord& lost, PoolRecord& next) {
  const ForgottenRemovals forgotten(lost, next.eras);
  for (const auto& [pattern, limit_bytes] : std::exchange(next.quotas, {})) {
    const auto change = next.quota_changed_in.find(pattern);
    const uint64_t set_in = change == next.quota_changed_in.end() ? 0 : change->second;
    if (!HasFactsOf(lost, set_in) || !forgotten.MayFollow(pattern, set_in)) {
      next.quotas[pattern] = limit_bytes;
      continue;
    }
    next.quota_changed_in.erase(pattern);
    next.quotas_changed_in = next.version + 1;
  }
}

// Of two changes to one pattern, or of two limits that overlap, the later stands.
void GiveBackQuotas(const PoolRecord& lost, PoolRecord& next) {
  GiveBackForgottenRemovals(lost, next);
  const ForgottenRemovals forgotten(next, next.eras);
  next.quota_removals_listed_from =
      LaterOf(RemovalsListedFrom(next, next.eras), RemovalsListedFrom(lost, next.eras), next.eras);
  for (const auto& change : lost.quota_changed_in) {
    const std::string& pattern = change.first;
    const auto is_earlier = [&](const std::string& other) {
      const auto ours = next.quota_changed_in.find(other);
      return ours == next.quota_changed_in.end() || next.eras.Before(ours->second, change.second);
    };
    const auto overlaps = [&](const auto& quota) {
      return Covers(quota.first, pattern) || Covers(pattern, quota.first);
    };
    if (next.Contains(change.second) || !is_earlier(pattern)) continue;
    if (forgotten.MayFollow(pattern, change.second)) {
      if (lost.quotas.contains(pattern)) {
        KVTARN_LOG(kError,
                   "a lost quota is not given back, since it may have been removed; set it again if not",
                   {"pattern", Printable(pattern)});
      }
      continue;
    }
    next.quotas.erase(pattern);
    if (const auto limit = lost.quotas.find(pattern); limit != lost.quotas.end()) {
      absl::erase_if(next.quotas,
                     [&](const auto& quota) { return overlaps(quota) && is_earlier(quota.first); });
      if (std::ranges::none_of(next.quotas, overlaps)) next.quotas.insert(*limit);
    }
    next.quota_changed_in[pattern] = change.second;
    next.quotas_changed_in = next.version + 1;
    next.prefixes[pattern].generation = Generation{next.quotas_changed_in};
  }
}

// Of two changes to one pattern, the later stands. If a removal has been forgotten, the age does. What either
// history had expired stays so.
void GiveBackMaxAges(const PoolRecord& lost, PoolRecord& next) {
  for (const auto& [pattern, theirs] : lost.max_ages) {
    if (next.Contains(theirs.changed_in)) continue;
    MaxAge& ours = next.max_ages[pattern];
    const MaxAge before = ours;
    if (ours.changed_in == 0 || next.eras.Before(ours.changed_in, theirs.changed_in)) ours = theirs;
    ours.expired_before = std::max(before.expired_before, theirs.expired_before);
    if (ours == before) continue;
    next.quotas_changed_in = next.version + 1;
  }
}

void GiveBackRetirements(const PoolRecord& lost, PoolRecord& next) {
  for (const auto& [node, order] : lost.orders) {
    if (order.kind == NodeOrder::Kind::kRetire && !next.Contains(order.given_in))
      next.orders.try_emplace(node, NodeOrder{order.kind, next.version + 1});
  }
}

// A hold answers for one restore: whoever released it may not have known of an earlier one.
bool WasLostInKnownRestore(const PoolRecord& record, uint64_t version) {
  const uint64_t number = Eras::NumberOf(version);
  const bool is_forgotten = number > 0 && number == Eras::NumberOf(record.eras.floor());
  const uint64_t restored_before = record.eras.FirstAfter(version);
  return record.known_restores.contains(restored_before) ||
         (is_forgotten && restored_before <= record.held_before);
}

// Whether the era is of the record's own history, and has not been forgotten.
bool IsListed(uint64_t era_base, const PoolRecord& record) {
  return std::ranges::any_of(record.eras.by_rank(),
                             [&](const Eras::Era& era) { return era.base == era_base && era.kept > 0; });
}

void NoteRestore(uint64_t era_base, PoolRecord& next) {
  next.known_restores.insert(era_base);
  absl::erase_if(next.known_restores, [&](uint64_t each) { return !IsListed(each, next); });
}

// Sees that the restore before this era has a hold, unless it has had one.
void HoldFor(uint64_t era_base, PoolRecord& next) {
  if (era_base > next.held_before) {
    HoldBefore(era_base, next);
  } else if (!next.holding && !next.known_restores.contains(era_base) &&
             !KVTARN_MUTANT("older_loss_not_held")) {
    // A hold is named by its era, and a late copy of the last release must not end this one.
    HoldBefore(Eras::BaseOf(next.version), next);
  }
  NoteRestore(era_base, next);
}

}  // namespace

bool HasFactsOf(const PoolRecord& record, uint64_t version) {
  return record.Contains(version) || record.eras.IsGivenBack(version);
}

bool AccountsFor(const PoolRecord& record, uint64_t version) {
  return record.Contains(version) ||
         (version <= record.newest_lost && WasLostInKnownRestore(record, version));
}

bool PartedAtKnownRestore(const PoolRecord& record, std::span<const uint64_t> latest_eras) {
  const auto shared =
      std::ranges::find_if(latest_eras, [&](uint64_t base) { return IsListed(base, record); });
  return shared != latest_eras.end() && record.known_restores.contains(record.eras.FirstAfter(*shared + 1));
}

uint64_t RemovalsListedFrom(const PoolRecord& record, const Eras& eras) {
  if (KVTARN_MUTANT("forgotten_removal_undone")) return 0;
  std::vector<uint64_t> removals;
  for (const auto& [pattern, version] : record.quota_changed_in) {
    if (!record.quotas.contains(pattern)) removals.push_back(version);
  }
  if (removals.size() < Remembered().removed_quotas) return record.quota_removals_listed_from;
  std::ranges::sort(removals, std::greater(), [&](uint64_t version) { return eras.RankOf(version); });
  return LaterOf(record.quota_removals_listed_from, removals[Remembered().removed_quotas - 1], eras);
}

void HoldBefore(uint64_t era_base, PoolRecord& next) {
  NoteRestore(era_base, next);
  next.held_before = era_base;
  if (!KVTARN_MUTANT("hold_fences_nobody")) {
    for (const ServerRecord& server : next.servers) next.unfenced.insert(server.id);
  }
  next.holding = !KVTARN_MUTANT("loss_holds_nothing");
  absl::erase_if(next.orders, [&](const auto& each) {
    return each.second.kind == NodeOrder::Kind::kDrain && each.second.given_in < era_base;
  });
}

void NoteLoss(uint64_t version, PoolRecord& next) {
  KVTARN_CHECK(version < next.version);
  if (next.Contains(version)) return;
  next.newest_lost = std::max(next.newest_lost, version);
  HoldFor(next.eras.FirstAfter(version), next);
}

PoolRecord Renumbered(PoolRecord lost, const PoolRecord& record) {
  const uint64_t facts_version = record.Distinct(lost.facts_changed_in, lost.facts_stamp);
  const auto renumber = [&](uint64_t& version) {
    if (version == lost.facts_changed_in) version = facts_version;
  };
  for (auto& [pattern, version] : lost.quota_changed_in) renumber(version);
  for (auto& [pattern, max_age] : lost.max_ages) renumber(max_age.changed_in);
  for (auto& [node, order] : lost.orders) renumber(order.given_in);
  lost.version = record.Distinct(lost.version, lost.stamp);
  return lost;
}

void GiveBack(const PoolRecord& lost, PoolRecord& next) {
  const auto restored = next.known_restores.upper_bound(lost.held_before);
  next.eras.GiveBack(lost.eras, lost.version, restored == next.known_restores.end() ? 0 : *restored);
  NoteLoss(lost.version, next);
  // The lost history may have noticed a restore from before the two parted.
  for (const uint64_t era_base : lost.known_restores) {
    if (!IsListed(era_base, next)) continue;
    lost.holding ? HoldFor(era_base, next) : NoteRestore(era_base, next);
  }
  next.newest_lost = std::max(next.newest_lost, lost.newest_lost);
  if (KVTARN_MUTANT("nothing_given_back")) return;
  GiveBackClears(lost, next);
  GiveBackQuotas(lost, next);
  GiveBackMaxAges(lost, next);
  GiveBackRetirements(lost, next);
  KVTARN_INVARIANT(AccountsFor(next, lost.version));
}

}  // namespace kvtarn::meta
