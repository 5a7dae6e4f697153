#include "node/copies/copier.h"

#include <numeric>

#include "base/parity.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostCopies = 1024;

Checksum Total(const StrideSums& sums) { return std::accumulate(sums.begin(), sums.end(), Checksum{}); }

const wire::Location& SourceOf(const wire::CopyOrder& order, size_t index) {
  return index == 0 ? order.source() : order.xor_with(static_cast<int>(index - 1));
}

std::vector<uint32_t> PiecesOfSources(const wire::CopyOrder& order) {
  const Object object = FromWire(order.object());
  std::vector<uint32_t> pieces(1 + order.xor_with().size());
  for (size_t i = 0; i < pieces.size(); ++i)
    pieces[i] = object.PieceOf(ReplicaId{SourceOf(order, i).replica()});
  return pieces;
}

// The writer's checksum is made from the sums of all the data pieces. So one that is neither a source nor
// wanted has to be made too, in the same memory and for its sum alone (R13).
std::vector<uint32_t> PiecesToMake(const wire::CopyOrder& order) {
  const Object object = FromWire(order.object());
  std::vector<uint32_t> pieces = {object.PieceOf(ReplicaId{order.replica()})};
  const std::vector<uint32_t> known = PiecesOfSources(order);
  for (uint32_t piece = 0; known.size() > 1 && piece < object.data_pieces; ++piece) {
    if (piece != pieces.front() && std::ranges::count(known, piece) == 0) pieces.push_back(piece);
  }
  return pieces;
}

// Whether the sources of a piece that is to be rebuilt are enough different pieces, in order.
bool HasSoundSources(const wire::CopyOrder& order) {
  const std::vector<uint32_t> known = PiecesOfSources(order);
  return FromWire(order.object()).HasValidSize() && known.size() == order.object().data_pieces() &&
         std::ranges::adjacent_find(known, std::greater_equal<>()) == known.end();
}

}  // namespace

void Copier::Begin(Instant now, const wire::CopyOrder& order) {
  const ReplicaId id{order.replica()};
  if (copies_.contains(id) || table_.Find(id) != nullptr) return;  // A repeat.
  if (order.purpose() != wire::CopyOrder::CHANGE_TIER &&
      !ssd_.TakesRepair(order, reservation_queue_.waiting_bytes(), now))
    return Report(order, wire::CopyProgress::NO_ROOM);
  std::unique_ptr<Reservation> reservation = copies_.size() < kMostCopies ? Reserve(now, order) : nullptr;
  if (!reservation) return Decline(order);
  copies_[id] = {.order = order,
                 .ordered_at = now,
                 .reservation = std::move(reservation),
                 .to_make = PiecesToMake(order),
                 .next_report = now + timing_.claim_term / 4};
}

std::unique_ptr<Reservation> Copier::Reserve(Instant now, const wire::CopyOrder& order) {
  const ReplicaId id{order.replica()};
  if (order.purpose() != wire::CopyOrder::CHANGE_TIER) {
    if (order.tier() != wire::MEMORY) return nullptr;
    if (!order.xor_with().empty() && !HasSoundSources(order)) return nullptr;
    auto reservation = reservation_queue_.Begin(now, id, FromWire(order.object()), Urgency::kRepair, {});
    if (!reservation) return nullptr;
    reservation->replica().cold = order.source().tier() == wire::SSD;
    table_.owners().Learn(reservation->replica().object.key.name_space, order.name_space());
    reservation_queue_.NoteTicket(order.into_room(), now);
    order.for_writer() ? ssd_.PutArrives() : ssd_.RepairArrives(order, now);
    return reservation;
  }

  Replica* source = LocalSource(order);
  if (source == nullptr || table_.Find(source->counterpart) != nullptr) return nullptr;
  auto reservation = source->tier == wire::MEMORY
                         ? ssd_.Reserve(now, id, *source)
                         : reservation_queue_.Begin(now, id, source->object, Urgency::kBackground, {});
  if (!reservation) return nullptr;
  if (source->tier == wire::SSD) ssd_.PromotionArrives(*source);
  Replica& counterpart = reservation->replica();
  source->counterpart = id;
  counterpart.counterpart = source->id;
  return reservation;
}

Replica* Copier::LocalSource(const wire::CopyOrder& order) const {
  Replica* source = table_.Find(FromWire(order.object().key()), ReplicaId{order.source().replica()});
  const bool fit = source != nullptr && source->state == ReplicaState::kPublished && !source->damaged &&
                   (source->tier == wire::MEMORY) == (order.tier() == wire::SSD);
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
    if (order.purpose() != wire::CopyOrder::CHANGE_TIER && !order.for_writer() &&
        table_.Find(it->first) == nullptr)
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
      copy.next_report = now + timing_.ResendAfter(++copy.seal_reports);
    }
    return true;
  }

  if (copy.reservation->state() == Reservation::State::kEnded) {
    if (copy.transfer) {
      // The space stays pinned until the mover has let go of it.
      const bool stalled = copy.transfer->history.QuietFor(now) >= timing_.write_stall;
      copy.transfer->Cancel(mover_, stalled ? Ending::kStalled : Ending::kNoNews);
    } else {
      Report(copy.order, wire::CopyProgress::FAILED);
    }
    return copy.transfer.has_value();
  }

  if (copy.reservation->state() == Reservation::State::kOpen && !copy.transfer && !copy.on_disk) {
    copy.order.purpose() == wire::CopyOrder::CHANGE_TIER ? ChangeTier(copy) : Fetch(copy);
    if (!copy.reservation) return false;
  }
  if (now >= copy.next_report) {
    // A disk that stalls is for DiskHealth to judge.
    if (copy.on_disk) copy.reservation->Advanced(now);
    if (copy.transfer) Watch(now, copy);
    Report(copy.order, wire::CopyProgress::ADVANCING);
    copy.next_report = now + timing_.claim_term / 4;
  }
  return true;
}

void Copier::ChangeTier(Copy& copy) {
  Replica* source = LocalSource(copy.order);
  if (source == nullptr) {
    Report(copy.order, wire::CopyProgress::FAILED);
    return copy.reservation.reset();
  }
  copy.on_disk = true;
  Replica& replica = copy.reservation->replica();
  ssd_.store((source->tier == wire::SSD ? *source : replica).drive)
      .Copy(*source, replica,
            [this, id = replica.id](Instant now, bool copied) { TierChanged(now, id, copied); });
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
  if (const size_t index = copy.fetched_sums.size(); index > 0) {
    // The first source lands as it is, and gets its factor when the second comes.
    const Factors factors = FactorsFor(copy.to_make.back(), PiecesOfSources(order));
    part.xor_with = {AsConst(part.into)};
    part.factors = {factors[index], index == 1 ? factors[0] : uint8_t{1}};
  }
  *part.request.mutable_key() = order.object().key();
  part.request.set_replica(source.replica());
  part.request.set_length(PieceBytesOf(order.object()));

  const uint64_t sources_left =
      copy.to_make.size() * (1 + order.xor_with().size()) - copy.fetched_sums.size();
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

void Copier::Watch(Instant now, Copy& copy) {
  const TransferHistory& history = copy.transfer->history;
  const uint64_t moved_before = history.progress.moved_bytes;
  copy.transfer->Observe(now, mover_, timing_);
  if (history.progress.moved_bytes > moved_before) copy.spent = now - copy.ordered_at;
  const Address& source = SourceOf(copy.order, copy.fetched_sums.size()).node();
  const Duration extra = sources_.Of(source).ExtraPatience(now, copy.spent, timing_);
  copy.reservation->Advanced(std::min(now, now - history.QuietFor(now) + extra));
}

void Copier::Fetched(Instant now, ReplicaId id, const PartResult& result) {
  Copy& copy = copies_.at(id);
  const wire::CopyOrder& order = copy.order;
  const wire::Location& source = SourceOf(order, copy.fetched_sums.size());
  std::unique_ptr<Reservation> reservation = std::move(copy.reservation);
  bytes_received_ += result.bytes;

  const Ending ending = copy.transfer->EndingOf(result);
  sources_.Note(now, source.node(), ending);
  const bool whole = ending == Ending::kDelivered && result.bytes == PieceBytesOf(order.object());
  if (whole) copy.spent = now - copy.ordered_at;
  // A source must give the same bytes in each pass, or the check of one would say nothing of the next.
  StrideSums& known_sums = copy.sums.at(FromWire(order.object()).PieceOf(ReplicaId{source.replica()}));
  const bool sound =
      result.sum == result.stored_sum && (known_sums.empty() || result.sum == Total(known_sums));
  if (whole && sound && reservation->state() == Reservation::State::kOpen) {
    known_sums = copy.fetched_sums.empty() ? result.stride_sums : result.arrived_stride_sums;
    copy.fetched_sums.push_back(result.sum);
    if (std::ssize(copy.fetched_sums) > order.xor_with_size()) {
      copy.sums.at(copy.to_make.back()) = result.stride_sums;
      copy.to_make.pop_back();
      copy.fetched_sums.clear();
    }
    if (!copy.to_make.empty()) {
      if (copy.fetched_sums.empty()) KVTARN_REACHED("piece_rebuilt_for_its_sum");
      reservation->Advanced(now);
      copy.reservation = std::move(reservation);
      copy.transfer.reset();
      return;
    }
    const std::optional<uint32_t> wrong = order.xor_with().empty() ? std::nullopt : WrongMember(copy);
    if (!wrong) {
      table_.Seal(reservation->replica(), order.xor_with().empty() ? result.sum : result.xored_sum);
      copy.next_report = now;
      return;
    }
    // Every source is what its node says it is, so no recheck would find the fault. The sources are in the
    // order of their pieces, which makes this one a parity if any was among them.
    KVTARN_REACHED("rebuilt_piece_does_not_add_up");
    Complain(order, source, wrong);
  }

  KVTARN_REACHED("copy_failed");
  Report(order, wire::CopyProgress::FAILED);
  if ((whole && !sound) || ending == Ending::kBadCopy) Complain(order, source, std::nullopt);
}

// Nothing, if the data pieces, the rebuilt one among them, are those that the writer's checksum was made from
// (R13). Where members may have been erased, the others' own checksums must show that.
std::optional<uint32_t> Copier::WrongMember(const Copy& copy) const {
  KVTARN_REACHED("piece_rebuilt");
  const Object object = FromWire(copy.order.object());
  const auto matches = [&](const Checksum& checksum, const auto& sum_of) {
    std::vector<Checksum> sums(object.data_pieces);
    for (size_t piece = 0; piece < sums.size(); ++piece) sums[piece] = sum_of(copy.sums.at(piece));
    return MatchesPieces(checksum, sums);
  };
  const bool lacks_two =
      !copy.sums.at(object.data_pieces).empty() && !copy.sums.at(object.data_pieces + 1).empty();
  if (matches(object.checksum, Total) || KVTARN_MUTANT("rebuilt_piece_unchecked") ||
      (lacks_two && KVTARN_MUTANT("one_of_two_lost_pieces_unchecked")))
    return std::nullopt;
  const std::span<const RunMember> members = object.members.list();
  const MemberSet dropped = KVTARN_MUTANT("erased_run_checked_whole") ? 0 : copy.order.dropped();
  for (uint32_t place = 0; place < members.size(); ++place) {
    const auto of_member = [&](const StrideSums& sums) {
      return place < sums.size() ? sums[place] : Checksum{};
    };
    if ((dropped & OnlyMember(place)) == 0 && !matches(members[place].checksum, of_member)) return place;
  }
  return dropped == 0 || members.empty() ? std::optional(0U) : std::nullopt;
}

void Copier::Complain(const wire::CopyOrder& order, const wire::Location& source,
                      std::optional<uint32_t> wrong_member) {
  if (!TicketHolds(order)) return;
  auto& complaint = *outbox_.To(sessions_.LeaderOf(FromWire(order.object().key()))).add_complaints();
  *complaint.mutable_key() = order.object().key();
  complaint.set_replica(source.replica());
  complaint.set_wrong_object(wrong_member.has_value());
  complaint.set_member(wrong_member.value_or(0));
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
