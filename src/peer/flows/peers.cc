#include "peer/flows/peers.h"

#include "peer/limits.h"

namespace kvtarn::flows {
namespace {

// To one peer. More for writes cost more CPU than they gained in rate (journal/fast-links.md).
constexpr size_t kMostConnectionsForReads = 8;
constexpr size_t kMostConnectionsForWrites = 4;
// A connection is full with so many of the least ranges, which make 2 MiB. A socket's buffer holds little
// more, and some clouds cap each connection's rate.
constexpr uint64_t kRangesOfAFullConnection = 32;
// A read's pulls would wait behind a write's payload, so a read shuns those bytes so many times as much.
constexpr uint64_t kWeightOfWrites = 8;

// Null if none is left.
Call* FirstOf(const Hub& hub, Waiting& waiting) {
  while (!waiting.empty() && hub.Find(waiting.front().first) == nullptr) waiting.pop_front();
  return waiting.empty() ? nullptr : waiting.front().second;
}

bool IsAwaited(const Hub& hub, Peer& peer) {
  return std::ranges::any_of(peer.waiting,
                             [&](Waiting& waiting) { return FirstOf(hub, waiting) != nullptr; });
}

}  // namespace

// ---- One connection ----

bool Dialled::HasRoomFor(const Flow& flow) const {
  return connected_ && !hung_up() && flow_count() < kMostOpenFlows / (flow.inbound() ? 1 : 2);
}

uint64_t Dialled::LoadFor(const Flow& flow) const {
  return read_bytes_ + write_bytes_ * (flow.inbound() ? kWeightOfWrites : 1);
}

void Dialled::Open(Instant now, Call& call) {
  Flow& flow = call.flow();
  (flow.inbound() ? read_bytes_ : write_bytes_) += flow.size();
  flow.Open(now, *this, ++last_number_);
}

void Dialled::Detach(Flow& flow) {
  (flow.inbound() ? read_bytes_ : write_bytes_) -= flow.size();
  Connection::Detach(flow);
  if (peer_ != nullptr && IsAwaited(hub(), *peer_)) peers_.Note(*peer_);
}

// A sound node would have sent a reminder in half the time.
void Dialled::NoteCancel(Instant now, const Flow& flow) {
  if (flow.awaited_since() == kNever) return;
  const Duration silence = 2 * hub().settings.timing.ReminderAfter(heard_at() - flow.awaited_since());
  answer_due_ = std::min(answer_due_, std::max(flow.awaited_since(), heard_at()) + silence + respite_);
  if (answer_due_ > now || peer_ == nullptr) return;
  // A firewall that has forgotten this one has forgotten the idle ones too, and each would cost as long.
  for (Dialled* other : std::vector(peer_->connections)) {
    if (other->connected() && other->flow_count() == 0 && other->heard_at() < flow.awaited_since())
      other->Retire();
  }
  Retire();
}

void Dialled::Retire() {
  if (peer_ == nullptr) return;
  std::erase(peer_->connections, this);
  peers_.Note(*std::exchange(peer_, nullptr));
  Touch();
}

void Dialled::AbandonProbe() {
  probe_ = nullptr;
  HangUp();
}

void Dialled::Connected(bool same_host) {
  connected_ = true;
  same_host_ = same_host;
  Touch();
  if (probe_) std::exchange(probe_, nullptr)(wire::OK, same_host);
  if (peer_ != nullptr) peers_.Note(*peer_);
}

void Dialled::Closed(Instant now, wire::TransferStatus why) {
  if (probe_) std::exchange(probe_, nullptr)(why, false);
  if (peer_ != nullptr && !connected()) {
    peer_->dial_failed_at = now;
    if (peer_->connections.size() == 1) FailWaiting(now, why);
  }
  Retire();
  for (Flow* flow : Flows()) {
    auto& call = dynamic_cast<Call&>(*flow);
    if (call.persists() && MayHaveTimedOut(now, why)) {
      call.Persist(now, flow->awaited_since());
    } else if (!hung_up() && why == wire::BROKEN) {
      call.RetryIfUnseen(now, id());
    }
  }
  Connection::Closed(now, why);
}

void Dialled::FailWaiting(Instant now, wire::TransferStatus why) {
  for (Waiting& waiting : peer_->waiting) {
    Waiting staying;
    while (Call* call = FirstOf(hub(), waiting)) {
      if (call->persists() && MayHaveTimedOut(now, why)) {
        call->Persist(now, dialled_at_);
        staying.push_back(waiting.front());
        waiting.pop_front();
      } else {
        call->flow().Stop(now, why);
      }
    }
    waiting = std::move(staying);
  }
}

bool Dialled::ReceiveFirst(Instant /*now*/, const wire::NodeMessage& frame) {
  answer_due_ = kNever;
  if (frame.has_reminder()) respite_ = hub().RespiteOf(frame.reminder());
  return frame.closes().empty() && frame.reads().empty() && frame.writes().empty() &&
         frame.receipts().empty() && frame.sums().empty();
}

bool Dialled::ReceiveLast(Instant now, const wire::NodeMessage& frame) {
  return std::ranges::all_of(frame.ends(), [&](const wire::End& end) {
    Flow* flow = Find(end.flow());
    return flow == nullptr || (wire::TransferStatus_IsValid(end.status()) && flow->OnEnd(now, end));
  });
}

// TCP's pauses double with each loss, and a far end that has given up says nothing. A new connection is free
// of both.
bool Dialled::HoldsUpARepair(Instant now) const {
  const Instant stalled_by = now - hub().settings.timing.write_stall;
  if (heard_at() + respite_ > stalled_by) return false;
  return std::ranges::any_of(Flows(), [&](Flow* flow) {
    return flow->awaited_since() <= stalled_by && dynamic_cast<Call&>(*flow).persists();
  });
}

// A dial or a retired connection that hangs is given up once nobody waits for it. Until then it is for the
// transfers' owners to judge.
bool Dialled::Stalled(Instant now) {
  if (HoldsUpARepair(now)) return true;
  if (peer_ == nullptr) return flow_count() == 0 && now - heard_at() >= kLongestSilence;
  if (connected() || now - dialled_at_ < hub().review_period()) return false;
  if (peer_->connections.size() == 1) return !IsAwaited(hub(), *peer_);
  return now - dialled_at_ >= kLongestSilence;
}

void Dialled::Flush(Instant now) {
  if (hung_up()) Retire();
  if (peer_ == nullptr) Out().HastenReceipts();
  Connection::Flush(now);
  // Its last receipts go first, unless the node takes nothing.
  const bool finished = answer_due_ != kNever ? flow_count() == 0 : flow_count() == 0 && outbound().idle();
  if (peer_ == nullptr && !probe_ && finished) HangUp();
}

// ---- All of them ----

Peer& Peers::Of(const Address& node) {
  std::unique_ptr<Peer>& peer = peers_[node];
  if (!peer) peer = std::make_unique<Peer>(Peer{.address = node, .id = ++hub_.last_id});
  return *peer;
}

void Peers::Note(Peer& peer) {
  if (!std::exchange(peer.noted, true)) noted_.push_back(&peer);
}

// The first that is not full, so that small flows share frames; or else the least full. Writes leave the
// first connection to reads if they can.
Dialled* Peers::Choose(Instant now, Peer& peer, const Flow& flow) {
  const uint64_t full_bytes = kRangesOfAFullConnection * hub_.settings.link.least_range_bytes;
  const bool spares_first =
      !flow.inbound() && peer.connections.size() > 1 && peer.connections[1]->connected();
  const size_t most = flow.inbound() ? kMostConnectionsForReads : kMostConnectionsForWrites;
  const auto usable = std::span(peer.connections).first(std::min(peer.connections.size(), most));
  Dialled* best = nullptr;
  for (Dialled* connection : usable.subspan(spares_first ? 1 : 0)) {
    if (!connection->HasRoomFor(flow)) continue;
    if (connection->LoadFor(flow) < full_bytes) return connection;
    if (best == nullptr || connection->LoadFor(flow) < best->LoadFor(flow)) best = connection;
  }
  if (!peer.connections.empty() && peer.connections.size() < most && peer.connections.back()->connected() &&
      has_room() && undialled_.empty() && peer.dial_failed_at <= now - kLongestSilence) {
    Dial(now, peer.address, &peer);
  }
  return best;
}

void Peers::Await(Peer& peer, Call& call) {
  peer.waiting[call.flow().inbound() ? 0 : 1].emplace_back(call.flow().id(), &call);
  Note(peer);
}

Dialled* Peers::Probe(Instant now, const Address& node, Dialled::Probe probe) {
  if (has_room()) return &Dial(now, node, nullptr, std::move(probe));
  MakeRoom(undialled_.size() + 1);
  return nullptr;
}

Dialled& Peers::Dial(Instant now, const Address& node, Peer* peer, Dialled::Probe probe) {
  auto made = std::make_unique<Dialled>(hub_, now, *this, peer, std::move(probe));
  Dialled& connection = *made;
  connections_.emplace(connection.id(), std::move(made));
  if (peer != nullptr) {
    peer->connections.push_back(&connection);
    connection.ReviewBy(now + hub_.review_period());
  }
  hub_.carrier.Dial(connection.id(), node);
  return connection;
}

// Closes connections until so many places are free, or soon will be. Of those that no peer depends on, an
// idle one makes way before a busy one, and then the one that has been unused for longest.
void Peers::MakeRoom(size_t places) {
  size_t staying = 0;
  std::vector<Dialled*> spare;
  for (const auto& [id, connection] : connections_) {
    if (connection->hung_up()) continue;
    ++staying;
    const Peer* peer = connection->peer();
    if (peer != nullptr && (peer->transfers == 0 || peer->connections.front() != connection.get()))
      spare.push_back(connection.get());
  }
  const auto rank = [](const Dialled* connection) {
    return std::pair(!connection->idle(), connection->heard_at());
  };
  for (; staying + places > hub_.settings.most_connections && !spare.empty(); --staying) {
    const auto first = std::ranges::min_element(spare, {}, rank);
    (*first)->Retire();
    if ((*first)->idle()) (*first)->HangUp();
    spare.erase(first);
  }
}

Dialled* Peers::Find(ConnectionId id) const {
  const auto found = connections_.find(id);
  return found == connections_.end() ? nullptr : found->second.get();
}

void Peers::Forget(ConnectionId id) {
  connections_.erase(id);
  has_closed_ = true;
}

void Peers::RetireAll() {
  for (const auto& [id, connection] : connections_) connection->Retire();
}

void Peers::Serve(Instant now, Peer& peer) {
  for (Waiting& waiting : peer.waiting) {
    while (Call* call = FirstOf(hub_, waiting)) {
      Dialled* connection = Choose(now, peer, call->flow());
      if (connection == nullptr) break;
      waiting.pop_front();
      call->OnRoom(now, *connection);
    }
  }
  if (!peer.connections.empty() || !IsAwaited(hub_, peer)) return;
  if (std::ranges::find(undialled_, peer.address) == undialled_.end()) undialled_.push_back(peer.address);
}

void Peers::DialForWaiting(Instant now) {
  for (; !undialled_.empty() && has_room(); undialled_.pop_front()) {
    const auto found = peers_.find(undialled_.front());
    if (found != peers_.end() && IsAwaited(hub_, *found->second))
      Dial(now, found->first, found->second.get());
  }
  if (!undialled_.empty()) MakeRoom(undialled_.size());
}

void Peers::Poll(Instant now) {
  if (!needs_poll()) return;
  has_closed_ = false;
  for (; !noted_.empty(); noted_.pop_front()) {
    Peer& peer = *noted_.front();
    Serve(now, peer);
    peer.noted = false;
    if (peer.transfers == 0 && peer.connections.empty()) peers_.erase(peers_.find(peer.address));
  }
  DialForWaiting(now);
}

}  // namespace kvtarn::flows
