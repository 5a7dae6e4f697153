// One tier's replicas whose bytes are yet to arrive, from a writer or from a copy: the queue for space, and
// the watch for stalls.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>

#include "base/timing.h"
#include "node/replicas/replica_table.h"
#include "peer/store.h"

namespace kvtarn::node {

// Who gets space first. The leaders keep few repairs going into any node, so those cannot crowd out the Puts.
enum class Urgency { kFanOut, kRepair, kPut, kBackground };

class ReservationQueue;

// The right to write one replica. It pins the space, so however late a writer stops, it harms nothing.
// Destroying it unsealed gives the space back.
class Reservation {
 public:
  using State = Store::Space::State;

  // The call that a Put is part of. Its id and its start are its writer's word.
  struct Publish {
    uint64_t id = 0;
    uint64_t token = 0;
    Instant began_at = {};
  };

  Reservation(ReservationQueue& reservation_queue, Pin pin, Store::Wake wake, Instant now);
  ~Reservation();

  State state() const;
  Replica& replica() const { return pin_.replica(); }
  // Once it has been open: where the bytes go.
  Pieces bytes() const { return pin_.bytes(0, replica().object.piece_bytes()); }
  // Call well within each Timing::write_stall while bytes arrive.
  void Advanced(Instant now) { advanced_ = now; }

 private:
  friend class ReservationQueue;

  ReservationQueue& reservation_queue_;
  Pin pin_;
  Store::Wake wake_;
  Instant advanced_;
  std::pair<Urgency, uint64_t> place_in_line_;
  Publish publish_;
  bool held_back_ = false;
};

class ReservationQueue {
 public:
  ReservationQueue(ReplicaTable& table, wire::Tier tier, const Timing& timing, DriveId drive = {})
      : table_(table), tier_(tier), drive_(drive), timing_(timing) {}

  // Null if the id is taken, the object can never fit, or too much is waiting already. One that is
  // `held_back` waits outside the line, so that nothing is evicted for it. `wake`, if there is one, is called
  // when the queue has changed its state.
  std::unique_ptr<Reservation> Begin(Instant now, ReplicaId id, const Object& object, Urgency urgency,
                                     Store::Wake wake, bool held_back = false);
  // For a Put that has just begun. A piece holds its space until the rest of its object has some on other
  // nodes. So every node takes a token's oldest publish first, or each could fill up with pieces that wait
  // for the others.
  void JoinPublish(Reservation& reservation, const Reservation::Publish& publish);
  // Lets a replica that is held back into the line, or else cancels it. Any other is left alone.
  void Decide(Replica& replica, bool admitted);
  // Drops a replica that is waiting or reserved.
  void Cancel(Replica& replica);
  // Those that are waiting or reserved.
  std::vector<ReplicaId> Unsealed() const;

  // Gives free space to those who wait, strictly in turn, so that small objects cannot starve a large one.
  void Grant(Instant now);
  // Cancels what has waited or stalled for too long. A Put waits for as long as other Puts are getting space.
  void Tick(Instant now);

  // A Put or a repair has come. Unless `into_room`, its leader has found no room for it, here or elsewhere.
  void NoteTicket(bool into_room, Instant now);
  // Whether that is so of the last one, or of any that may still be waiting.
  bool overfilled(Instant now) const { return last_overfilled_ || now < overfilled_until_; }
  // Whether a Put or a repair waits for space or for its bytes.
  bool HasNewReplicas() const;

  // Whether more than `lone_puts` Puts wait for space, and are not all of one publish.
  bool IsCrowded(size_t lone_puts) const;
  // Whether one of that kind waits for space.
  bool Waits(Urgency urgency) const;
  // Whether any that wait are more than a move between this node's tiers.
  bool NewReplicasWait() const {
    return !line_.empty() && line_.begin()->first.first != Urgency::kBackground;
  }
  uint64_t waiting_bytes() const { return waiting_bytes_; }
  // The size of the first in line, or zero.
  uint64_t next_bytes() const {
    return line_.empty() ? 0 : line_.begin()->second->replica().object.piece_bytes();
  }
  size_t size() const { return reservations_.size(); }

 private:
  friend class Reservation;

  void JoinLine(Reservation& reservation);
  void PassLaterPublishes(Reservation& reservation);
  void LeaveLine(Reservation& reservation);
  void End(Reservation& reservation);

  ReplicaTable& table_;
  wire::Tier tier_;
  DriveId drive_;
  Timing timing_;
  absl::btree_map<ReplicaId, Reservation*> reservations_;
  absl::btree_map<std::pair<Urgency, uint64_t>, Reservation*> line_;
  Instant put_granted_at_{};
  uint64_t arrivals_ = 0;
  uint64_t waiting_bytes_ = 0;
  bool last_overfilled_ = false;
  Instant overfilled_until_{};
};

}  // namespace kvtarn::node
