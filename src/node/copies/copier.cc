#include "node/copies/copier.h"

#include "base/parity.h"
#include "base/probe.h"
#include "node/replicas/erase_members.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostCopies = 1024;
constexpr ptrdiff_t kMostErasures = 16;

const wire::Location& SourceOf(const wire::CopyOrder& order, size_t index) {
  return index == 0 ? order.source() : order.xor_with(static_cast<int>(index - 1));
}

bool OnlyErases(const wire::CopyOrder& order) {
  return order.purpose() == wire::CopyOrder::CHANGE_TIER && order.erases() != 0;
}

// Returns the replica's sum.
Checksum Erase(const Reservation& reservation) {
  const Replica& replica = reservation.replica();
  EraseMembers(replica.object, replica.erased, reservation.bytes());
  return PayloadSum(AsConst(reservation.bytes()), 0, replica.object.grid());
}

}  // namespace

void Copier::Begin(Instant now, const wire::CopyOrder& order) {
  const ReplicaId id{order.replica()};
  if (copies_.contains(id) || table_.Find(id) != nullptr) return;  // A repeat.
  if (order.purpose() != wire::CopyOrder::CHANGE_TIER &&
      !ssd_.TakesRepair(order, reservation_queue_.waiting_bytes(), now))
    return Report(order, wire::CopyProgress::NO_ROOM);
  if (const auto objection = ObjectionToErasing(order)) return Report(order, *objection);
  std::unique_ptr<Reservation> reservation = copies_.size() < kMostCopies ? Reserve(now, order) : nullptr;
  if (!reservation) return OnlyErases(order) ? Report(order, wire::CopyProgress::NO_ROOM) : Decline(order);
  copies_[id] = {.order = order,
                 .ordered_at = now,
                 .reservation = std::move(reservation),
                 .next_report = now + timing_.claim_term / 4};
}

std::unique_ptr<Reservation> Copier::Reserve(Instant now, const wire::CopyOrder& order) {
  const ReplicaId id{order.replica()};
  if (order.purpose() != wire::CopyOrder::CHANGE_TIER) {
    if (order.tier() != wire::MEMORY) return nullptr;
    const size_t sources = 1 + order.xor_with().size();
    if (sources > 1 && sources != order.object().data_pieces()) return nullptr;
    auto reservation = reservation_queue_.Begin(now, id, FromWire(order.object()), Urgency::kRepair, {});
    if (!reservation) return nullptr;
    reservation->replica().erased = order.erases();
    reservation->replica().cold = order.source().tier() == wire::SSD;
    table_.owners().Learn(reservation->replica().object.key.name_space, order.name_space());
    reservation_queue_.NoteTicket(order.into_room(), now);
    ssd_.RepairArrives(order, now);
    return reservation;
  }

  Replica* source = LocalSource(order);
  if (source == nullptr || table_.Find(source->counterpart) != nullptr) return nullptr;
  std::unique_ptr<Reservation> reservation;
  if (order.tier() == wire::SSD) {
    reservation = OnlyErases(order) ? ssd_.ReserveBeside(now, id, *source) : ssd_.Reserve(now, id, *source);
  } else {
    reservation = OnlyErases(order)
                      ? reservation_queue_.BeginAtOnce(now, id, source->object)
                      : reservation_queue_.Begin(now, id, source->object, Urgency::kBackground, {});
  }
  if (!reservation) return nullptr;
  Replica& counterpart = reservation->replica();
  source->counterpart = id;
  counterpart.counterpart = source->id;
  counterpart.payload_sum = source->payload_sum;
  counterpart.erased = source->erased | order.erases();
  return reservation;
}

std::optional<wire::CopyProgress::State> Copier::ObjectionToErasing(const wire::CopyOrder& order) const {
  const Replica* source = OnlyErases(order) ? LocalSource(order) : nullptr;
  if (source == nullptr) return std::nullopt;
  if ((order.erases() & ~source->erased) == 0) return wire::CopyProgress::ERASED_ALREADY;
  const Replica* other = table_.Find(source->counterpart);
  if (other != nullptr && other->state == ReplicaState::kPublished && !other->damaged)
    return wire::CopyProgress::IN_BOTH_TIERS;
  if (!HasRoomToErase(*source)) return wire::CopyProgress::NO_ROOM;
  return std::nullopt;
}

// A run is held twice until its leases have ended. Such runs get half of the free space, or they would fill
// the node, and make it evict.
bool Copier::HasRoomToErase(const Replica& source) const {
  uint64_t doubled_bytes = table_.SupersededBytes(source.tier, source.drive);
  ptrdiff_t under_way = 0;
  for (const auto& [id, copy] : copies_) {
    const Replica* replica = OnlyErases(copy.order) ? table_.Find(id) : nullptr;
    if (replica == nullptr || replica->state == ReplicaState::kPublished) continue;
    under_way += copy.reservation != nullptr;
    if (replica->tier == source.tier && replica->drive == source.drive)
      doubled_bytes += replica->object.piece_bytes();
  }
  const uint64_t free_bytes = table_.space(source.tier, source.drive).free_bytes();
  return under_way < kMostErasures &&
         (doubled_bytes == 0 || doubled_bytes + 2 * source.object.piece_bytes() <= free_bytes ||
          KVTARN_MUTANT("erasures_fill_the_node"));
}

Replica* Copier::LocalSource(const wire::CopyOrder& order) const {
  Replica* source = table_.Find(FromWire(order.object().key()), ReplicaId{order.source().replica()});
  const bool fit = source != nullptr && source->state == ReplicaState::kPublished && !source->damaged &&
                   (OnlyErases(order) ? source->tier == order.tier()
                                      : (source->tier == wire::MEMORY) == (order.tier() == wire::SSD));
  return fit && !(source->tier == wire::SSD && ssd_.store(source->drive).failed()) ? source : nullptr;
}

void Copier::Decline(const wire::CopyOrder& order) {
  if (table_.Find(ReplicaId{order.replica()}) != nullptr) return;
  Report(order, wire::CopyProgress::FAILED);
}

uint32_t Copier::unconfirmed_repairs() const {
  return std::ranges::count_if(
      copies_, [](const auto& copy) { return copy.second.order.protects() && !copy.second.reservation; });
}

void Copier::Poll(Instant now, bool routine_waits) {
  for (auto it = copies_.begin(); it != copies_.end();) {
    if (Step(now, it->second, routine_waits)) {
      ++it;
      continue;
    }
    const wire::CopyOrder& order = it->second.order;
    if (order.purpose() != wire::CopyOrder::CHANGE_TIER && table_.Find(it->first) == nullptr)
      ssd_.RepairFailed(PieceBytesOf(order.object()));
    it = copies_.erase(it);
  }
}

bool Copier::Step(Instant now, Copy& copy, bool routine_waits) {
  const ReplicaId id{copy.order.replica()};
  if (!copy.reservation) {
    const Replica* replica = table_.Find(id);
    if (replica == nullptr || replica->state != ReplicaState::kSealed) return false;
    if (!TicketHolds(copy.order)) {
      verdict_poller_.Add(now, id);
      return false;
    }
    if (routine_waits && copy.order.purpose() == wire::CopyOrder::CHANGE_TIER) {
      KVTARN_REACHED("tier_change_waits_for_heartbeat");
    } else if (now >= copy.next_report) {
      Report(copy.order, wire::CopyProgress::SEALED);
      copy.next_report = now + timing_.resend;
    }
    return true;
  }

  if (copy.reservation->state() == Reservation::State::kEnded) {
    if (copy.transfer) {
      copy.transfer->Cancel(mover_);  // The space stays pinned until the mover has let go of it.
    } else {
      Report(copy.order, wire::CopyProgress::FAILED);
    }
    return copy.transfer.has_value();
  }

  if (copy.reservation->state() == Reservation::State::kOpen && !copy.transfer && !copy.on_disk) {
    if (copy.order.purpose() != wire::CopyOrder::CHANGE_TIER) {
      Fetch(copy);
    } else if (!CopyLocally(now, copy)) {
      return false;
    }
    if (!copy.reservation) return true;
  }
  if (now >= copy.next_report) {
    // A disk that stalls is for DiskHealth to judge.
    if (copy.transfer) copy.transfer->Observe(now, mover_, timing_);
    if (copy.on_disk || copy.transfer)
      copy.reservation->Advanced(copy.on_disk ? now : now - copy.transfer->history.QuietFor(now));
    Report(copy.order, wire::CopyProgress::ADVANCING);
    copy.next_report = now + timing_.claim_term / 4;
  }
  return true;
}

bool Copier::CopyLocally(Instant now, Copy& copy) {
  Replica* source = LocalSource(copy.order);
  if (source == nullptr) {
    Report(copy.order, wire::CopyProgress::FAILED);
    return false;
  }
  if (OnlyErases(copy.order) && source->tier == wire::MEMORY) {
    EraseInMemory(now, *source, copy);
    return true;
  }
  copy.on_disk = true;
  Replica& replica = copy.reservation->replica();
  SsdStore& store = ssd_.store((source->tier == wire::SSD ? *source : replica).drive);
  const auto done = [this, id = replica.id](Instant then, bool copied) { TierChanged(then, id, copied); };
  OnlyErases(copy.order) ? store.CopyErasing(*source, replica, done) : store.Copy(*source, replica, done);
  return true;
}

void Copier::EraseInMemory(Instant now, Replica& source, Copy& copy) {
  const Pin pin(table_, source);
  const Pieces into = copy.reservation->bytes();
  uint64_t offset = 0;
  for (const std::span<std::byte> piece : into) {
    std::byte* next = piece.data();
    for (const auto& from : pin.bytes(offset, piece.size())) next = std::ranges::copy(from, next).out;
    offset += piece.size();
  }
  // Or the new sum would vouch for damage.
  const bool sound = PayloadSum(AsConst(into), 0, source.object.grid()) == source.payload_sum;
  copy.reservation->replica().payload_sum = Erase(*copy.reservation);
  TierChanged(now, ReplicaId{copy.order.replica()}, sound);
}

void Copier::TierChanged(Instant now, ReplicaId id, bool copied) {
  const auto it = copies_.find(id);
  if (it == copies_.end()) return;
  Copy& copy = it->second;
  const std::unique_ptr<Reservation> reservation = std::move(copy.reservation);
  if (!copied || reservation->state() != Reservation::State::kOpen) {
    KVTARN_REACHED("tier_change_failed");
    return Report(copy.order, wire::CopyProgress::FAILED);
  }
  table_.Seal(reservation->replica(), reservation->replica().payload_sum);
  copy.next_report = now;
}

void Copier::Fetch(Copy& copy) {
  const wire::CopyOrder& order = copy.order;
  const ReplicaId id{order.replica()};
  const wire::Location& source = SourceOf(order, copy.fetched_sums.size());
  ReadPart part{.into = copy.reservation->bytes(), .grid = FromWire(order.object()).grid()};
  if (!copy.fetched_sums.empty()) part.xor_with = {AsConst(part.into)};
  *part.request.mutable_key() = order.object().key();
  part.request.set_replica(source.replica());
  part.request.set_length(PieceBytesOf(order.object()));

  const uint64_t sources_left = 1 + order.xor_with().size() - copy.fetched_sums.size();
  Transfer transfer{.node = source.node(),
                    .job = {.id = order.replica(),
                            .kind = wire::Job::REPAIR,
                            .began_at = copy.ordered_at,
                            .lacking_bytes = sources_left * part.request.length()}};
  transfer.reads.push_back(std::move(part));
  copy.transfer.emplace().id = mover_.Start(
      std::move(transfer),
      [this, id](Instant then, std::vector<PartResult> results) { Fetched(then, id, results.front()); });
}

void Copier::Fetched(Instant now, ReplicaId id, const PartResult& result) {
  Copy& copy = copies_.at(id);
  const wire::CopyOrder& order = copy.order;
  const wire::Location& source = SourceOf(order, copy.fetched_sums.size());
  std::unique_ptr<Reservation> reservation = std::move(copy.reservation);
  bytes_received_ += result.bytes;

  const bool whole = result.status == wire::OK && result.bytes == PieceBytesOf(order.object());
  if (whole && result.sum == result.stored_sum && reservation->state() == Reservation::State::kOpen) {
    copy.fetched_sums.push_back(result.sum);
    copy.fetched_stride_sums.push_back(copy.fetched_sums.size() == 1 ? result.stride_sums
                                                                     : result.arrived_stride_sums);
    if (std::ssize(copy.fetched_sums) <= order.xor_with_size()) {
      reservation->Advanced(now);
      copy.reservation = std::move(reservation);
      copy.transfer.reset();
      return;
    }
    if (order.xor_with().empty() || AddsUp(copy, result)) {
      const Checksum sum = order.xor_with().empty() ? result.sum : result.xored_sum;
      table_.Seal(reservation->replica(), order.erases() != 0 ? Erase(*reservation) : sum);
      copy.next_report = now;
      return;
    }
    // Every source is what its node says it is, so no recheck would find the fault. The sources are in the
    // order of their pieces, which makes this one the parity if that was among them.
    KVTARN_REACHED("rebuilt_piece_does_not_add_up");
    Complain(order, source, /*wrong_object=*/true);
  }

  KVTARN_REACHED("copy_failed");
  Report(order, wire::CopyProgress::FAILED);
  const bool bad_source = (whole && result.sum != result.stored_sum) || result.status == wire::NO_REPLICA ||
                          result.status == wire::DAMAGED;
  if (bad_source) Complain(order, source, /*wrong_object=*/false);
}

// Whether the data pieces, the rebuilt one among them, are those that the writer's checksum was made from
// (R13). Where some members may have been erased, the others' own checksums must show that.
bool Copier::AddsUp(const Copy& copy, const PartResult& last) const {
  KVTARN_REACHED("piece_rebuilt");
  const Object object = FromWire(copy.order.object());
  const auto matches = [&](const Checksum& checksum, const Checksum& rebuilt, const auto& sum_of_source) {
    std::vector<Checksum> sums(object.piece_count());
    sums[object.PieceOf(ReplicaId{copy.order.replica()})] = rebuilt;
    for (size_t i = 0; i < copy.fetched_sums.size(); ++i)
      sums[object.PieceOf(ReplicaId{SourceOf(copy.order, i).replica()})] = sum_of_source(i);
    return MatchesPieces(checksum, std::span(sums).first(object.data_pieces)) ||
           KVTARN_MUTANT("rebuilt_piece_unchecked");
  };
  if (copy.order.erases() == 0 || KVTARN_MUTANT("erased_run_checked_whole"))
    return matches(object.checksum, last.xored_sum, [&](size_t i) { return copy.fetched_sums[i]; });
  for (size_t place = 0; place < object.members.list().size(); ++place) {
    if ((copy.order.erases() & OnlyMember(place)) != 0) continue;
    if (!matches(object.members.list()[place].checksum, last.stride_sums[place],
                 [&](size_t i) { return copy.fetched_stride_sums[i][place]; }))
      return false;
  }
  return true;
}

void Copier::Complain(const wire::CopyOrder& order, const wire::Location& source, bool wrong_object) {
  if (!TicketHolds(order)) return;
  auto& complaint = *outbox_.To(sessions_.LeaderOf(FromWire(order.object().key()))).add_complaints();
  *complaint.mutable_key() = order.object().key();
  complaint.set_replica(source.replica());
  complaint.set_wrong_object(wrong_object);
}

void Copier::Report(const wire::CopyOrder& order, wire::CopyProgress::State state) {
  if (!TicketHolds(order)) return;
  auto& progress = sessions_.Tell(FromWire(order.object().key()), &wire::Message::add_copy_progress);
  progress.set_replica(order.replica());
  progress.set_state(state);
}

bool Copier::TicketHolds(const wire::CopyOrder& order) const {
  return sessions_.OpenSession(FromWire(order.object().key())) == SessionId{order.scope().session()};
}

}  // namespace kvtarn::node
