#include "node/replicas/reservation_queue.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr size_t kLongestLine = 1024;

}  // namespace

Reservation::Reservation(ReservationQueue& reservation_queue, Pin pin, Store::Wake wake, Instant now)
    : reservation_queue_(reservation_queue), pin_(std::move(pin)), wake_(std::move(wake)), advanced_(now) {}

Reservation::~Reservation() {
  if (state() != State::kEnded) reservation_queue_.End(*this);
  reservation_queue_.reservations_.erase(replica().id);
}

Reservation::State Reservation::state() const {
  if (replica().state == ReplicaState::kWaiting) return State::kWaiting;
  return replica().state == ReplicaState::kReserved ? State::kOpen : State::kEnded;
}

std::unique_ptr<Reservation> ReservationQueue::Begin(Instant now, ReplicaId id, const Object& object,
                                                     Urgency urgency, Store::Wake wake, bool held_back) {
  const uint64_t footprint = table_.space(tier_, drive_).Footprint(object.piece_bytes());
  if (id == ReplicaId{} || !object.HasValidSize()) return nullptr;
  if (line_.size() >= kLongestLine || footprint > table_.space(tier_, drive_).whole_bytes()) return nullptr;
  Replica* replica = table_.Add(id, object, tier_, drive_);
  if (replica == nullptr) return nullptr;

  auto reservation = std::make_unique<Reservation>(*this, Pin(table_, *replica), std::move(wake), now);
  reservations_.emplace(id, reservation.get());
  const bool first = line_.empty() || urgency < line_.begin()->first.first;
  reservation->place_in_line_ = {urgency, arrivals_++};
  reservation->held_back_ = held_back;
  if (!held_back && (!first || !table_.Reserve(*replica))) JoinLine(*reservation);
  return reservation;
}

void ReservationQueue::JoinPublish(Reservation& reservation, const Reservation::Publish& publish) {
  reservation.publish_ = publish;
  if (line_.contains(reservation.place_in_line_)) PassLaterPublishes(reservation);
}

// It trades places only with its own token's Puts, so a false start gains nothing.
void ReservationQueue::PassLaterPublishes(Reservation& reservation) {
  if (KVTARN_MUTANT("space_goes_by_arrival")) return;
  auto own = line_.find(reservation.place_in_line_);
  const auto first = line_.lower_bound({Urgency::kPut, 0});
  for (auto ahead = own; ahead != first;) {
    Reservation& other = *(--ahead)->second;
    if (other.publish_.token != reservation.publish_.token) continue;
    if (other.publish_.id == reservation.publish_.id ||
        other.publish_.began_at <= reservation.publish_.began_at)
      return;
    std::swap(other.place_in_line_, reservation.place_in_line_);
    std::swap(ahead->second, own->second);
    own = ahead;
  }
}

void ReservationQueue::Decide(Replica& replica, bool admitted) {
  const auto found = reservations_.find(replica.id);
  if (found == reservations_.end() || !found->second->held_back_) return;
  if (!admitted || line_.size() >= kLongestLine) return Cancel(replica);
  found->second->held_back_ = false;
  JoinLine(*found->second);
  PassLaterPublishes(*found->second);
}

void ReservationQueue::Grant(Instant now) {
  while (!line_.empty()) {
    Reservation& reservation = *line_.begin()->second;
    if (!table_.Reserve(reservation.replica())) return;
    LeaveLine(reservation);
    reservation.Advanced(now);
    if (reservation.place_in_line_.first == Urgency::kPut) put_granted_at_ = now;
    if (reservation.wake_) reservation.wake_();
  }
}

void ReservationQueue::Tick(Instant now) {
  for (const auto& [id, reservation] : reservations_) {
    const bool put_in_line =
        reservation->place_in_line_.first == Urgency::kPut && line_.contains(reservation->place_in_line_);
    const Duration idle = now - std::max(reservation->advanced_, put_in_line ? put_granted_at_ : Instant());
    if (reservation->state() == Reservation::State::kWaiting && idle >= timing_.claim_term) {
      KVTARN_REACHED("write_found_no_space");
      if (Replica* source = table_.Find(reservation->replica().counterpart))
        source->found_no_ssd_space = source->tier == wire::MEMORY;
      KVTARN_LOG(kWarn, "refused a write: nothing could be evicted in time, or its leader did not answer",
                 {"size_bytes", reservation->replica().object.piece_bytes()});
      Cancel(reservation->replica());
    } else if (reservation->state() == Reservation::State::kOpen && idle >= timing_.write_stall) {
      KVTARN_REACHED("write_stalled");
      KVTARN_LOG(kInfo, "cancelled a stalled write", {"key", ToString(reservation->replica().object.key)});
      Cancel(reservation->replica());
    }
  }
}

void ReservationQueue::NoteTicket(bool into_room, Instant now) {
  last_overfilled_ = !into_room;
  if (last_overfilled_) overfilled_until_ = now + timing_.claim_term;
}

bool ReservationQueue::HasNewReplicas() const {
  return std::ranges::any_of(reservations_, [](const auto& each) {
    const Reservation& reservation = *each.second;
    const Urgency urgency = reservation.place_in_line_.first;
    return (urgency == Urgency::kPut || urgency == Urgency::kRepair) && !reservation.held_back_ &&
           reservation.state() != Reservation::State::kEnded;
  });
}

bool ReservationQueue::IsCrowded(size_t lone_puts) const {
  size_t puts = 0;
  bool several_jobs = false;
  const auto first = line_.lower_bound({Urgency::kPut, 0});
  for (auto it = first; it != line_.end() && it->first.first == Urgency::kPut; ++it) {
    several_jobs |= it->second->publish_.id != first->second->publish_.id;
    if (++puts > lone_puts && several_jobs) return true;
  }
  return false;
}

bool ReservationQueue::Waits(Urgency urgency) const {
  const auto first = line_.lower_bound({urgency, 0});
  return first != line_.end() && first->first.first == urgency;
}

void ReservationQueue::Cancel(Replica& replica) {
  Reservation& reservation = *reservations_.at(replica.id);
  const bool had_space = reservation.state() == Reservation::State::kOpen;
  End(reservation);
  if (had_space && KVTARN_MUTANT("late_write_accepted")) return;
  if (reservation.wake_) reservation.wake_();
}

std::vector<ReplicaId> ReservationQueue::Unsealed() const {
  std::vector<ReplicaId> ids;
  for (const auto& [id, reservation] : reservations_) {
    if (reservation->state() != Reservation::State::kEnded) ids.push_back(id);
  }
  return ids;
}

void ReservationQueue::End(Reservation& reservation) {
  const bool held_back = std::exchange(reservation.held_back_, false);
  if (reservation.state() == Reservation::State::kWaiting && !held_back) LeaveLine(reservation);
  table_.Drop(reservation.replica());
}

void ReservationQueue::JoinLine(Reservation& reservation) {
  line_.emplace(reservation.place_in_line_, &reservation);
  waiting_bytes_ += table_.space(tier_, drive_).Footprint(reservation.replica().object.piece_bytes());
}

void ReservationQueue::LeaveLine(Reservation& reservation) {
  line_.erase(reservation.place_in_line_);
  waiting_bytes_ -= table_.space(tier_, drive_).Footprint(reservation.replica().object.piece_bytes());
}

}  // namespace kvtarn::node
