#include "node/copier.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostCopies = 256;

}  // namespace

void Copier::Begin(Instant now, const wire::CopyOrder& order) {
  const ReplicaId id{order.replica()};
  if (copies_.contains(id) || table_.Find(id) != nullptr) return;  // A repeat.
  const Urgency urgency =
      order.purpose() == wire::CopyOrder::FAN_OUT ? Urgency::kFanOut : Urgency::kBackground;
  std::unique_ptr<Reservation> reservation;
  if (copies_.size() < kMostCopies && order.tier() == wire::MEMORY) {
    reservation = intake_.Begin(now, id, Object::From(order.object()), urgency, {});
  }
  if (!reservation) return Decline(order);
  copies_[id] = {
      .order = order, .reservation = std::move(reservation), .next_report = now + timing_.claim_term / 4};
}

void Copier::Decline(const wire::CopyOrder& order) {
  if (table_.Find(ReplicaId{order.replica()}) == nullptr) Report(order, wire::CopyProgress::FAILED);
}

void Copier::Poll(Instant now) {
  for (auto it = copies_.begin(); it != copies_.end();) {
    it = Step(now, it->second) ? std::next(it) : copies_.erase(it);
  }
}

bool Copier::Step(Instant now, Copy& copy) {
  const ReplicaId id{copy.order.replica()};
  if (!copy.reservation) {
    const Replica* replica = table_.Find(id);
    if (replica == nullptr || replica->state != ReplicaState::kSealed) return false;
    if (!TicketHolds(copy.order)) {
      inquiries_.Add(now, id);
      return false;
    }
    if (now >= copy.next_report) {
      Report(copy.order, wire::CopyProgress::SEALED);
      copy.next_report = now + timing_.resend;
    }
    return true;
  }

  if (copy.reservation->state() == Reservation::State::kEnded) {
    relays_.Changed(id);
    if (copy.transfer) {
      mover_.Cancel(*copy.transfer);  // The space stays pinned until the mover has let go of it.
    } else {
      Report(copy.order, wire::CopyProgress::FAILED);
    }
    return copy.transfer.has_value();
  }

  if (copy.reservation->state() == Reservation::State::kOpen && !copy.transfer) Fetch(copy);
  if (now >= copy.next_report) {
    const uint64_t moved = copy.transfer ? mover_.BytesMoved(*copy.transfer) : 0;
    if (moved > std::exchange(copy.bytes_moved, moved)) copy.reservation->Advanced(now);
    Report(copy.order, wire::CopyProgress::ADVANCING);
    copy.next_report = now + timing_.claim_term / 4;
  }
  return true;
}

void Copier::Fetch(Copy& copy) {
  const wire::CopyOrder& order = copy.order;
  const ReplicaId id{order.replica()};
  ReadPart part{.into = copy.reservation->bytes()};
  *part.request.mutable_key() = order.object().key();
  part.request.set_replica(order.source().replica());
  part.request.set_length(order.object().size_bytes());
  part.request.set_relay(order.source().relay());
  part.request.set_background(order.purpose() != wire::CopyOrder::FAN_OUT);
  if (order.purpose() == wire::CopyOrder::FAN_OUT) {
    // Relayed bytes are unverified, which is safe since every reader verifies them for itself.
    part.on_bytes = [this, replica = &copy.reservation->replica()](uint64_t bytes, const Checksum& sum) {
      replica->payload_sum = sum;
      replica->readable_bytes = static_cast<uint32_t>(bytes);
      relays_.Changed(replica->id);
    };
  }

  Transfer transfer{.node = order.source().node()};
  transfer.reads.push_back(std::move(part));
  copy.transfer = mover_.Start(std::move(transfer), [this, id](Instant now, std::vector<PartResult> results) {
    Fetched(now, id, results.front());
  });
}

void Copier::Fetched(Instant now, ReplicaId id, const PartResult& result) {
  Copy& copy = copies_.at(id);
  const std::unique_ptr<Reservation> reservation = std::move(copy.reservation);
  bytes_received_ += result.bytes;
  relays_.Changed(id);

  const bool whole = result.status == wire::OK && result.bytes == copy.order.object().size_bytes();
  if (whole && result.sum == result.stored_sum && reservation->state() == Reservation::State::kOpen) {
    table_.Seal(reservation->replica(), result.sum);
    copy.next_report = now;
    return;
  }

  KVTARN_REACHED("copy_failed");
  Report(copy.order, wire::CopyProgress::FAILED);
  const bool bad_source = (whole && result.sum != result.stored_sum) || result.status == wire::NO_REPLICA ||
                          result.status == wire::DAMAGED;
  if (bad_source && !copy.order.source().relay() && TicketHolds(copy.order)) {
    auto& complaint = *outbox_.To(attachments_.LeaderOf(reservation->replica().object.key)).add_complaints();
    *complaint.mutable_key() = copy.order.object().key();
    complaint.set_replica(copy.order.source().replica());
  }
}

void Copier::Report(const wire::CopyOrder& order, wire::CopyProgress::State state) {
  if (!TicketHolds(order)) return;
  auto& progress = attachments_.Tell(FromWire(order.object().key()), &wire::Message::add_copy_progress);
  progress.set_replica(order.replica());
  progress.set_state(state);
}

bool Copier::TicketHolds(const wire::CopyOrder& order) const {
  return attachments_.OpenAttachment(FromWire(order.object().key())) ==
         AttachmentId{order.scope().attachment()};
}

}  // namespace kvtarn::node
