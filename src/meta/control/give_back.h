// What a record must be given once etcd is known to have lost part of its history.
#pragma once

#include <span>

#include "meta/control/record.h"

namespace kvtarn::meta {

// Whether the record has the Clears, quotas and eras of the record that had this version.
bool HasFactsOf(const PoolRecord& record, uint64_t version);
// Whether the version is of the record's history, or its loss has been dealt with.
bool AccountsFor(const PoolRecord& record, uint64_t version);
// Whether a lost history, which ended with these eras, the newest first, was lost in a restore that has had
// its hold. False if it shares none of them with the record.
bool PartedAtKnownRestore(const PoolRecord& record, std::span<const uint64_t> latest_eras);
// The lost record with its versions as PoolRecord::Distinct counts them.
PoolRecord Renumbered(PoolRecord lost, const PoolRecord& record);
// The version before which the record may have forgotten removals of quotas, or zero. A full list of removals
// shows that by itself. So whatever may shorten the list first stores this in `quota_removals_listed_from`.
uint64_t RemovalsListedFrom(const PoolRecord& record, const Eras& eras);

// These edit a record that is about to be proposed, and that has begun an era beyond any lost version.

// Holds every object from before the era. Cancels the drains from then too, as a lost history may have done.
// Every server counts as unfenced.
void HoldBefore(uint64_t era_base, PoolRecord& next);
// Holds every object from before the restore that lost this version, unless that has been done before.
// If a later restore's hold has been released meanwhile, it holds every object.
void NoteLoss(uint64_t version, PoolRecord& next);
// Also adds the eras, Clears, quotas and retirements of nodes of a lost record. What has been done since the
// restore stands.
void GiveBack(const PoolRecord& lost, PoolRecord& next);

}  // namespace kvtarn::meta
