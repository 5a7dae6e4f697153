// The one way in which a replica leaves the index, and the one place that lets a node free it (R7, R8).
//
// A replica that leaves becomes a tombstone, which keeps its lease's deadline. If it is to be freed the
// tombstone is condemned: once the lease is over its node is told, by this leader or the next, until it
// confirms.
//
// The deadline has to outlive the record, and be in the log. Otherwise:
//   1. A reader is granted a lease, and begins to read a replica.
//   2. The replica leaves the index, because its key is removed or its node is given up for dead.
//   3. The node, which still has it, asks about it. This leader or the next finds no record, and says FREE.
//   4. The read fails, though its lease has not run out.
// So whatever says FREE of a replica that is not listed asks FreeAt first. A rebuilt index has lost its
// tombstones along with its leases, so FreeAt is never before those have ended (R10).
//
// Leases depend on clocks, and are there only so that a read succeeds. That its bytes are right depends on no
// clock: see node/replicas/replica_table.h.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "meta/leader/removal/dropped_members.h"
#include "meta/leader/removal/free_windows.h"
#include "meta/leader/removal/recent_removes.h"
#include "meta/leader/removal/stand_ins.h"
#include "meta/leader/timers.h"

namespace kvtarn::meta {

enum class Cause {
  kEvicted,
  kRemoved,
  kCleared,
  kExpired,
  kLost,
  kDamaged,
  kDrained,
  kSuperseded,
  kOverQuota,
  kReplaced
};

std::string_view NameOf(Cause cause);

class Removals {
 public:
  Removals(Leadership& leadership, Sessions& sessions);

  // The key's record, once what is dead in it has been dropped: replicas of ended sessions, or all of an
  // object that has been cleared or has expired. Every decision starts here.
  std::optional<Record> Find(const Key& key);
  // The same by a key that a client has put, which may be that of a run's member.
  struct Found {
    Record record;
    RecordTable::Home home;
  };
  std::optional<Found> FindKey(const Key& key);
  // The same for a record in hand. Returns whether any of it is left.
  bool Tidy(Record& record);
  bool IsTidy(const Record& record) const;

  // Takes the replicas that `goes` accepts out of the index, and out of `record`. The node of `proposed`
  // has asked to free it, and is told at once. That one needs its tombstone too: the proposal may be a late
  // repeat of one that was declined, and its node would then not ask again.
  //
  // A drain, and an eviction of less than the whole, must cost the object nothing. If one would, its caller
  // has a bug, and nothing is dropped.
  void Drop(Record& record, Cause cause, absl::FunctionRef<bool(const Replica&)> goes,
            std::optional<ReplicaId> proposed = std::nullopt);
  void DropOne(Record& record, Cause cause, ReplicaId replica);
  void DropAll(Record& record, Cause cause);
  // Takes one live key out of its object. The replicas go with the last.
  void DropKey(Record& record, Cause cause, uint32_t place);
  DroppedMembers& dropped_members() { return dropped_members_; }

  // Has a replica that the index does not list on that node freed, as soon as that is safe.
  void Condemn(const Key& key, ReplicaId replica, const std::string& node, Cause cause,
               Instant leased_until = kLongAgo, bool made_way = false);
  // The node need no longer free the replica.
  void Excuse(ReplicaId replica, const std::string& node);
  // For an entry of the node's `frees_due`, when its heartbeat has come.
  void SendDueFree(NodeId node, ReplicaId replica);
  // Its node says that it does not have the replica. Returns whether it was condemned, and so is not listed
  // there.
  bool Freed(ReplicaId replica, const std::string& node);
  // Its node has heard the FREE, and cannot erase the replica for now. It stays condemned.
  void Lingers(ReplicaId replica, const std::string& node) {
    windows_.Lingers(leadership_.now(), node, replica);
  }

  // From when a replica that is not in the index is clear of every lease.
  Instant FreeAt(ReplicaId replica) const;

  struct Departure {
    Key key;
    Cause cause;
    Instant at;
  };
  // How the key's object went, if that was recent.
  std::optional<Departure> Recall(const Key& key) const;

  Instant Poll();

  RecentRemoves recent_removes;

 private:
  bool CostsNothing(const Record& record, absl::FunctionRef<bool(const Replica&)> goes) const;
  // The index must still have the record.
  void NoteDepartures(const Record& record, MemberSet keys, Cause cause);
  void Dispose(const Record& record, const Replica& replica, Cause cause, bool proposed, bool object_stays);
  // Logs the tombstone, keeping the nodes on which the replica is condemned already.
  void Bury(ReplicaId replica, Tombstone tombstone);
  Instant FreeAt(const Tombstone& tombstone) const;
  bool CanWaitForHeartbeat(Slot slot) const;
  std::optional<Slot> SlotOf(const std::string& node) const;
  // Says FREE if it can, and sets the next reminder. One that `makes_room` needs no place in the node's
  // window: writers wait for it, and the nodes' proposals set its pace.
  void Remind(ReplicaId replica, bool makes_room = false);
  // The same for one node. Returns the timers that are to hold the reminder, or null if it needs none.
  Timers<ReplicaId>* Remind(ReplicaId replica, const Tombstone& tombstone, const std::string& name,
                            bool makes_room);
  void EraseFreed();

  Leadership& leadership_;
  Sessions& sessions_;
  absl::btree_set<std::pair<Instant, ReplicaId>> reminders_;
  // These become reminders at the first Poll after their time, which the fleet's ticks bring soon enough.
  Timers<ReplicaId> repeats_;
  Timers<ReplicaId> lagging_;     // Their first FREE waits for a heartbeat.
  Timers<ReplicaId> stranded_;    // Their nodes have been given up.
  Timers<ReplicaId> restarting_;  // Their nodes are being waited for.
  Timers<ReplicaId> in_line_;     // They wait for room in a window.
  FreeWindows windows_;
  DroppedMembers dropped_members_{leadership_, sessions_};
  // Tombstones whose nodes have confirmed. Erasing one is not worth a round, so it waits to share another's.
  absl::btree_set<ReplicaId> freed_;
  std::deque<Departure> departures_;
};

}  // namespace kvtarn::meta
