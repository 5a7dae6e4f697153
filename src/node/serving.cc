// The node as its endpoint's store (peer/store.h): which reads and writes it takes, and where their bytes
// lie.
#include "base/probe.h"
#include "node/storage_node.h"
#include "node/trials/sample.h"
#include "wire/leave.h"

namespace kvtarn::node {
namespace {

wire::End EndWith(wire::TransferStatus status) {
  wire::End end;
  end.set_status(status);
  return end;
}

class ReplicaSpace final : public Store::Space {
 public:
  ReplicaSpace(ReplicaTable& table, Sessions& sessions, std::unique_ptr<Reservation> reservation)
      : table_(table), sessions_(sessions), reservation_(std::move(reservation)) {}

  State state() const override { return reservation_->state(); }
  Pieces bytes() const override { return reservation_->bytes(); }
  void Advanced(Instant now) override {
    if (state() == State::kOpen) reservation_->Advanced(now);
  }

  wire::End Seal(const Checksum& received_sum, const Checksum& writers_sum) override {
    if (state() != State::kOpen) return EndWith(wire::BUSY);
    if (received_sum != writers_sum) return EndWith(wire::DAMAGED);
    Replica& replica = reservation_->replica();
    table_.Seal(replica, received_sum);
    wire::End end = EndWith(wire::OK);
    // The one that the write began under, since a new one would have cancelled it.
    end.set_session(Raw(sessions_.OpenSession(replica.object.key)));
    return end;
  }

 private:
  ReplicaTable& table_;
  Sessions& sessions_;
  std::unique_ptr<Reservation> reservation_;
};

// For the sample, as an examiner writes it back.
class SampleSpace final : public Store::Space {
 public:
  SampleSpace(Trials& trials, uint64_t trial) : trials_(trials), trial_(trial) {}

  State state() const override { return State::kOpen; }
  Pieces bytes() const override { return {bytes_}; }
  void Advanced(Instant now) override { trials_.SampleArrives(now); }
  wire::End Seal(const Checksum& received_sum, const Checksum& /*writers_sum*/) override {
    return EndWith(trials_.Finish(trial_, received_sum));
  }

 private:
  Trials& trials_;
  uint64_t trial_;
  std::vector<std::byte> memory_{SampleBytes()};
  std::span<std::byte> bytes_ = memory_;
};

}  // namespace

std::unique_ptr<Source> StorageNode::OpenRead(Instant now, const wire::Read& request, const Visitor& reader,
                                              Wake wake) {
  if (request.trial()) {
    if (request.probe().empty()) trials_.Reached(now, request.job().id());
    return ReadSample(request);
  }
  rest_.Stir();
  const Key key = FromWire(request.key());
  if (!sessions_.ServesReads(key)) return RefuseRead(wire::BUSY);
  if (request.length() == 0) return RefuseRead(wire::NO_REPLICA);

  Replica* replica = table_.Find(key, ReplicaId{request.replica()});
  if (replica == nullptr && KVTARN_MUTANT("no_replica_check")) replica = table_.FirstAfter(ReplicaId{});
  // A failed drive's replicas are dropped a step at a time.
  if (replica != nullptr && replica->tier == wire::SSD && ssd_.store(replica->drive).failed())
    replica = nullptr;
  const bool may_go_on = request.job().kind() == wire::Job::REPAIR && !request.relay();  // From any byte.
  if (replica != nullptr && !may_go_on && replica->object.grid().Floor(request.offset()) != request.offset())
    return RefuseRead(wire::NO_REPLICA);
  // An honest reader then looks the key up again, and does not blame the replica.
  if (replica != nullptr && reader.narrow() && !HasPasses(request, replica->object))
    return RefuseRead(wire::BUSY);
  const bool sealed = replica != nullptr && replica->state >= ReplicaState::kSealed;
  if (request.relay() && !request.local()) counters_.set_relayed_reads(counters_.relayed_reads() + 1);
  if (!sealed && request.relay()) return relays_.Open(now, request, reader, std::move(wake));
  if (!sealed || uint64_t{request.offset()} + request.length() > replica->object.piece_bytes()) {
    KVTARN_REACHED("stale_read_refused");
    counters_.set_stale_reads(counters_.stale_reads() + 1);
    return RefuseRead(wire::NO_REPLICA);
  }
  if (replica->damaged) return RefuseRead(wire::DAMAGED, replica->unreadable);

  if (request.job().kind() != wire::Job::REPAIR) {
    CountUse(now, *replica, request);
    if (ssd_.Sheds(*replica, request, reader.PartyOf(request))) return RefuseRead(wire::BEHIND);
  }
  if (replica->tier == wire::SSD)
    return ssd_.store(replica->drive).Read(now, *replica, request, reader.PartyOf(request), std::move(wake));
  // A pin for the whole read would keep a fan-out copy's room from the copies that are wanted sooner.
  if (request.relay() && replica->state == ReplicaState::kSealed)
    return relays_.Open(now, request, reader, std::move(wake));
  return ReadMemory(table_, *replica, request.offset(), request.length());
}

void StorageNode::CountUse(Instant now, Replica& replica, const wire::Read& request) {
  replica.tier == wire::SSD ? counters_.set_ssd_reads(counters_.ssd_reads() + 1)
                            : counters_.set_memory_reads(counters_.memory_reads() + 1);
  if (replica.tier == wire::SSD) near_loan_.ReadFromSsd(request.length());
  if (request.offset() == 0) {
    ssd_.ReadBegins(replica, now);
    EvictorOf(replica).Credit(replica);
  }
  replica.depth = request.depth();
  EvictorOf(replica).Used(replica, now);
}

std::unique_ptr<Store::Space> StorageNode::BeginWrite(Instant now, const wire::Write& request,
                                                      const Visitor& writer, Wake wake) {
  if (request.trial() != 0) {
    trials_.SampleWasRead(request.trial());
    return std::make_unique<SampleSpace>(trials_, request.trial());
  }
  rest_.Stir();
  const Object object = FromWire(request.object());
  if (undecided_at_stop_ || drainer_.draining() || !sessions_.IsOpen(object.key)) return nullptr;
  const ReplicaId id{request.target().replica()};
  // A narrow token is not trusted to use its ticket once, and in time.
  const auto ticket =
      writer.narrow() ? tickets_.Present(object.key, request.target(), now) : Tickets::Standing::kFresh;
  if (ticket == Tickets::Standing::kSpent) return nullptr;
  auto reservation = reservation_queue_.Begin(now, id, object, Urgency::kPut, std::move(wake),
                                              /*held_back=*/ticket == Tickets::Standing::kInDoubt);
  if (!reservation) return nullptr;
  reservation->replica().depth = request.depth();
  const Instant began_at =
      now - FromMicros(std::min(request.job().waited_us(), ToMicros(config_.timing.max_lease)));
  // A prompt's tail may arrive long after its head, and must not outlast it.
  reservation->replica().last_used = began_at;
  reservation_queue_.JoinPublish(*reservation, {request.job().id(), writer.party.token, began_at});
  reservation_queue_.NoteTicket(request.target().into_room(), now);
  ssd_.PutArrives();
  // Even before it is sealed, so that a writer who trickles bytes cannot keep the space of a dead ticket.
  verdict_poller_.Add(now, id);
  table_.owners().Learn(object.key.name_space, writer.name_space, writer.narrow() ? writer.party.tenant : 0);
  return std::make_unique<ReplicaSpace>(table_, sessions_, std::move(reservation));
}

std::optional<uint64_t> StorageNode::BytesOf(const wire::Write& request) const {
  if (request.trial() != 0) return SampleBytes();
  const Object object = FromWire(request.object());
  return object.HasValidSize() ? std::optional<uint64_t>(object.piece_bytes()) : std::nullopt;
}

void StorageNode::Answer(Instant now, const wire::NodeMessage& request, wire::NodeMessage& answer) {
  if (!request.has_status_request() && !request.has_release_node()) return;
  if (request.has_release_node() && request.release_node() == name()) ReleaseWithheld();
  if (request.status_request().has_leave()) NoteLeave(now, request.status_request().leave());
  if (request.status_request().probe()) {
    rest_.Stir();
    if (probed_) probed_();
    ProbeDrives();
    HastenTrial();
  }
  *answer.mutable_node_status() = Status(now);
}

void StorageNode::NoteLeave(Instant now, const wire::Leave& leave) {
  const auto named = leave.servers().find(name());
  if (named != leave.servers().end() && Incarnation{named->second} == incarnation_) {
    leave_ = leave.id();
    on_leave_until_ = now + wire::kLeaveTerm;
  } else if (leave.id() == leave_) {
    on_leave_until_ = {};
  }
}

void StorageNode::CountPayload(uint64_t bytes_sent, uint64_t bytes_received) {
  counters_.set_payload_bytes_sent(counters_.payload_bytes_sent() + bytes_sent);
  counters_.set_payload_bytes_received(counters_.payload_bytes_received() + bytes_received);
}

}  // namespace kvtarn::node
