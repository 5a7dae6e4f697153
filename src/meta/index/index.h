// One copy of one shard. It changes only by applying log entries, on the leader as on a backup, and keeps its
// times on this server's clock.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <numeric>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "meta/index/entries.h"
#include "meta/index/lease_census.h"
#include "meta/index/record_table.h"
#include "meta/index/wish_table.h"
#include "meta/replicated.h"

namespace kvtarn::meta {

class Index {
 public:
  explicit Index(PagePool& pool) : records_(pool) {}

  void Apply(Instant now, const Entry& entry);

  // As Replicated::Snapshot.
  bool Snapshot(Instant now, uint64_t& cursor, std::string& entries, uint32_t room = kItemsPerPart) const;

  std::optional<Record> Find(const Key& key) const {
    const auto position = records_.Locate(key);
    return position ? std::optional(records_.At(*position)) : std::nullopt;
  }
  // The object, with its list if it is a run that the index has.
  Object WithList(Object object) const;
  const RecordTable& records() const { return records_; }

  // In the counts below, a record counts once for each of its live keys.
  //
  // Records that list fewer replicas than they want, whatever the state of those that they list: those that
  // list enough to be repaired, and those that do not.
  uint64_t short_records() const { return short_records_; }
  uint64_t fragments() const { return std::reduce(fragments_.begin(), fragments_.end()); }
  // The fewest pieces that would make some fragment readable. Zero if there is none.
  uint32_t LeastThatAFragmentLacks() const;
  // Records that list some piece, or a whole copy, on more nodes than they need to.
  uint64_t surplus_records() const { return surplus_records_; }
  uint64_t LiveLeases(Instant now) const { return census_.LiveAt(now); }

  uint32_t slot_count() const { return static_cast<uint32_t>(sessions_.size()); }
  const Session& session(Slot slot) const { return sessions_[Raw(slot)]; }
  // How many records list the session.
  uint32_t RecordsAt(Slot slot) const { return records_at_[Raw(slot)]; }

  // In an order that differs from process to process.
  const absl::flat_hash_map<ReplicaId, Tombstone>& tombstones() const { return tombstones_; }

  // Of the namespaces that have records here, as far as a leader has known them.
  const absl::btree_map<NamespaceId, std::string>& names() const { return names_; }

  // Nothing until a leader has logged it.
  std::optional<Instant> grace_until() const { return grace_until_; }
  // What was left of the grace period when this copy last heard of it. Zero if it has ended.
  Duration grace_left() const { return grace_left_; }
  Birth cutoff() const { return cutoff_; }

  const WishTable& wishes() const { return wishes_; }

  const BarTable& bars() const { return bars_; }
  // Nothing while the bars may be incomplete.
  const std::optional<SetBarState>& bar_state() const { return bar_state_; }

 private:
  void Do(Instant now, const Lease& entry);
  void Do(Instant now, const SetRecord& entry);
  void Do(Instant now, const ListReplica& entry);
  void Do(Instant now, const EraseRecord& entry);
  void Do(Instant now, const DropMembers& entry);
  void Do(Instant now, const SetSession& entry);
  void Do(Instant now, const SetTombstone& entry);
  void Do(Instant now, const EraseTombstone& entry);
  void Do(Instant now, const SetGrace& entry);
  void Do(Instant now, const SetCutoff& entry);
  void Do(Instant now, const SetName& entry);
  void Do(Instant now, const SetBar& entry);
  void Do(Instant now, const EraseBar& entry);
  void Do(Instant now, const SetBarState& entry);
  void Do(Instant now, const SetWish& entry);
  void Do(Instant now, const EraseWish& entry);

  // Adds `change` to each count that the record is in.
  void Count(const Record& record, int change);
  Record Uncount(RecordTable::Position position);
  void MakeSlot(Slot slot);
  void ExpireTombstones(Instant now);

  RecordTable records_;
  uint64_t short_records_ = 0;
  std::array<uint64_t, kMaxDataPieces + 1> fragments_{};  // By the pieces that they lack.
  uint64_t surplus_records_ = 0;
  LeaseCensus census_;
  std::vector<Session> sessions_;
  std::vector<uint32_t> records_at_;
  absl::flat_hash_map<ReplicaId, Tombstone> tombstones_;
  absl::btree_set<std::pair<Instant, ReplicaId>> fading_;  // The tombstones that are not condemned.
  absl::btree_map<NamespaceId, std::string> names_;
  std::optional<Instant> grace_until_;
  Duration grace_left_{};
  Birth cutoff_;
  WishTable wishes_;
  BarTable bars_;
  std::optional<SetBarState> bar_state_;
};

}  // namespace kvtarn::meta
