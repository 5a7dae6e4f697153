// What a shard remembers of its Removes, so that they bind every replica that its node has not freed: one on
// a node that was absent, on an SSD that had failed, or on an SSD that has gone back to an earlier state.
//
// A *bar* is a key and a cutoff. Whenever a node offers an object of that key from before the cutoff, it is
// refused. Bars are in the index, for failovers, and in the archive, for rebuilds (saved_bars.h).
//
// A drive may return at any time, so a bar goes only when a later Remove of its key or a Clear covers it.
// Room for bars is bounded, and so a Remove that finds none is refused. A tenant may take no more of the room
// than it leaves free for the others.
//
// A run's replicas still list a member that is superseded or damaged, where a plain object's would be
// freed. So such a member gets a bar too, which covers its run and nothing younger. These bars have a
// room of their own. A member that finds none is dropped without one, and its run stays. The run's nodes are
// told too, as they would be told to free a plain object, since a bar may find no room or no etcd. A whole
// object that a Put replaces gets such bars too, if nodes that are away could bring it back.
//
// Earlier versions did forget Removes. nodes/inventories.h says what becomes of the replicas that they
// stored.
#pragma once

#include "meta/leader/removal/removals.h"
#include "meta/leader/removal/saved_bars.h"

namespace kvtarn::meta {

class Bars {
 public:
  Bars(Leadership& leadership, Sessions& sessions, Removals& removals, Succession succession);

  // A rebuilt shard must first read its bars from the archive. Until then, call only Poll and sweeping.
  bool known() const { return leadership_.index().bar_state().has_value(); }

  // Up to where an earlier version forgot the shard's Removes, if it noted that.
  Birth horizon() const { return leadership_.index().bar_state()->horizon; }
  // Whether the shard is being rebuilt, and this version has saved nothing of it yet. After a restore,
  // etcd may only have lost what was saved.
  bool in_first_rebuild() const {
    return leadership_.rebuilding() && leadership_.index().bar_state()->format_unsaved &&
           !leadership_.shared_state().log.HasLostEras();
  }
  // Whether a Remove has taken that key of the object.
  bool Covers(const Object& object, const Key& key) const;

  bool HasRoomFor(const Key& key) const;
  // Whether one more Remove can wait for the archive.
  bool HasPlaceFor(const Key& key, Birth cutoff) const { return saved_.HasPlaceFor(key, cutoff); }
  // Needs both of those. `remover` gets Done once the bar is in the archive.
  void Add(const Key& key, Birth cutoff, const Caller& remover);

  // Sees to it that no later adoption finds those members of the run live (R14), as far as there is room.
  void BarMembers(const Object& run, MemberSet members);
  // Takes keys from their object for good, other than for a Remove.
  void DropForGood(Record& record, Cause cause, MemberSet keys);
  // After a replica of a run has been offered: drops the members that its node knows to be dropped. Returns
  // whether the node is yet to hear of others.
  bool Reconcile(const wire::Inventory::Replica& offered);
  // Tells the run's nodes, or only that one, which members it has lost.
  void TellDropped(const Key& run, std::optional<Slot> only = std::nullopt);
  // Takes those keys of `younger` from the objects that have them.
  void Supersede(const Object& younger, MemberSet keys, Cause cause);

  // Whether there may be bars that a Clear covers. Each step erases some.
  bool sweeping();
  void SweepStep();

  Instant Poll();

 private:
  // A reading of the archive, which may outlast this leader.
  struct Reading {
    bool ended = false;
    std::optional<std::vector<std::string>> packs;  // Those that are yet to be taken up.
    SetBarState state{.format_unsaved = true};      // As far as the others show.
  };

  const Eras& eras() const { return leadership_.shared_state().log.eras(); }
  // Whether the key has a bar that will do, or its tenant has room for one.
  bool Fits(const Key& key, BarKind kind) const;
  // Whether enough of it to be read may lie on nodes that cannot be told to free it.
  bool MayOutliveItsFrees(const Record& record) const;
  // Logs the bar, unless one that the index has covers it.
  void Raise(Bar bar, std::string_view name);
  Generation LatestGeneration(NamespaceId id) const;
  bool IsCleared(NamespaceId id, Generation generation, Epoch epoch) const;
  void FollowHold();
  Instant Load();
  void BeginReading();
  // Returns false if the value is not a pack.
  bool TakeUp(const std::string& value);

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  SavedBars saved_{leadership_};
  bool must_read_ = false;
  bool warned_of_room_ = false;
  std::optional<uint64_t> read_under_hold_;  // The base of the era for which it last had to.
  uint64_t written_back_in_ = leadership_.shared_state().log.written_back_in();
  std::shared_ptr<Reading> reading_;
  Instant read_again_at_ = kLongAgo;
  std::optional<uint64_t> clears_swept_;  // Their version, when the latest sweep began.
  std::optional<Key> sweep_from_;
};

}  // namespace kvtarn::meta
