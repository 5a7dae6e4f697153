#include "peer/flows/transfers.h"

#include "base/check.h"
#include "peer/flows/calls.h"

namespace kvtarn::flows {

TransferId Transfers::Start(Transfer transfer, Mover::Done done) {
  const TransferId id{++hub_.last_id};
  const size_t parts = transfer.result_count();
  auto errand = std::make_unique<Errand>(
      Errand{id, std::move(transfer), std::move(done), std::vector<PartResult>(parts), parts});
  LineOf(*errand).waiting.push_back(errand.get());
  errands_.emplace(id, std::move(errand));
  needs_poll_ = true;
  return id;
}

void Transfers::Cancel(TransferId id) {
  cancelled_.push_back(id);
  needs_poll_ = true;
}

void Transfers::Hasten(TransferId id, Instant due) {
  const auto found = errands_.find(id);
  if (found == errands_.end()) return;
  Job& job = found->second->transfer.job;
  job.wanted = true;
  job.optional = false;
  job.due = due;
  hastened_.push_back(id);
  needs_poll_ = true;
}

// A flow that is not yet scheduled or open takes the job from its transfer when it is.
void Transfers::HastenFlows(Instant now, const Errand& errand) {
  const Instant due = errand.transfer.job.due.value();
  for (const Flow* flow : errand.flows) {
    if (flow == nullptr) continue;
    flow->schedule().Hasten(now, flow->id(), due);
    if (flow->connection() == nullptr) continue;
    wire::Hasten& hasten = *flow->connection()->Out().Frame().add_hastens();
    hasten.set_flow(flow->number());
    hasten.set_due_us((due - now) / 1us);
  }
}

TransferProgress Transfers::ProgressOf(TransferId id) const {
  const auto found = errands_.find(id);
  if (found == errands_.end()) return {};
  Errand& errand = *found->second;
  TransferProgress progress = errand.progress;
  if (errand.probe != nullptr) progress.awaited_since = errand.launched_at;
  if (errand.peer != nullptr && !errand.peer->connections.empty()) {
    const Dialled& first = *errand.peer->connections.front();
    if (!first.connected() && errand.awaited_flows == 0)
      progress.awaited_since = std::max(first.dialled_at(), errand.launched_at);
  }
  for (const Flow* flow : errand.flows) {
    if (flow == nullptr) continue;
    progress.moved_bytes += flow->moved_bytes();
    if (flow->awaited_since() == kNever) continue;
    progress.awaited_bytes += flow->awaited_bytes();
    progress.heard_at = std::max(progress.heard_at, flow->connection()->HeardAheadOf(flow->awaited_since()));
  }
  errand.progress.heard_at = progress.heard_at;  // A connection remembers only its latest payload.
  return progress;
}

void Transfers::Poll(Instant now) {
  for (const TransferId id : std::exchange(cancelled_, {})) {
    if (const auto found = errands_.find(id); found != errands_.end()) Abort(now, *found->second);
  }
  for (const TransferId id : std::exchange(hastened_, {})) {
    if (const auto found = errands_.find(id); found != errands_.end()) HastenFlows(now, *found->second);
  }
  while (LaunchNext(now)) {
  }
  needs_poll_ = false;
}

// Reads go first, but only after any kind of which none is under way. A transfer that lacks a connection
// holds up those behind it, so that the busy connections fall idle.
bool Transfers::LaunchNext(Instant now) {
  for (Line* line : {&reads_, &writes_, &probes_}) {
    if (line->waiting.empty() || line->launched > 0) {
      std::erase(starved_, line);
    } else if (std::ranges::count(starved_, line) == 0) {
      starved_.push_back(line);
    }
  }
  if (!starved_.empty()) return LaunchFirst(now, *starved_.front());
  if (!reads_.waiting.empty()) return LaunchFirst(now, reads_);
  return LaunchFirst(now, writes_) || LaunchFirst(now, probes_);
}

bool Transfers::LaunchFirst(Instant now, Line& line) {
  if (line.waiting.empty()) return false;
  Errand& errand = *line.waiting.front();
  if (!(errand.transfer.is_probe() ? LaunchProbe(now, errand) : LaunchParts(errand))) return false;
  line.waiting.pop_front();
  ++line.launched;
  errand.launched_at = now;
  return true;
}

// Writes may wait long for space, so they never hold more than half of the connections.
bool Transfers::LaunchParts(Errand& errand) {
  const Transfer& transfer = errand.transfer;
  const size_t most = hub_.settings.most_connections;
  Peer& peer = peers_.Of(transfer.node);
  peers_.Note(peer);
  const bool writes = !transfer.writes.empty();
  if (peer.transfers == 0 && needed_connections_ >= most) return false;
  if (writes && peer.writes == 0 && 2 * written_peers_ >= most) return false;
  if (peer.transfers++ == 0) ++needed_connections_;
  if (writes && peer.writes++ == 0) ++written_peers_;
  errand.peer = &peer;
  errand.flows.reserve(errand.results.size());
  for (size_t part = 0; part < errand.results.size(); ++part) {
    const Part place{*this, errand, part};
    Call& call = writes ? static_cast<Call&>(hub_.Make<WriteCall>(place)) : hub_.Make<ReadCall>(place);
    errand.flows.push_back(&call.flow());
    peers_.Await(peer, call);
  }
  return true;
}

// A probe of a node that is cut off takes long, so probes never hold more than a quarter.
bool Transfers::LaunchProbe(Instant now, Errand& errand) {
  const size_t most = hub_.settings.most_connections;
  if (needed_connections_ >= most || 4 * probes_.launched >= most) return false;
  errand.probe =
      peers_.Probe(now, errand.transfer.node, [this, &errand](wire::TransferStatus status, bool same_host) {
        errand.results.front().status = status;
        errand.results.front().same_host = same_host;
        Report(errand);
      });
  if (errand.probe == nullptr) return false;
  ++needed_connections_;
  return true;
}

void Transfers::Abort(Instant now, Errand& errand) {
  if (errand.launched_at == kNever) std::erase(LineOf(errand).waiting, &errand);
  if (errand.probe != nullptr) errand.probe->AbandonProbe();
  if (errand.flows.empty()) {
    for (PartResult& result : errand.results) result.status = wire::CANCELLED;
    return Report(errand);
  }
  for (Flow* flow : std::vector(errand.flows)) {
    if (flow == nullptr) continue;
    if (flow->connection() != nullptr) peers_.Find(flow->connection()->id())->NoteCancel(now, *flow);
    flow->Stop(now, wire::CANCELLED);
  }
}

void Transfers::Finish(Errand& errand, size_t part) {
  KVTARN_CHECK(errand.flows[part] != nullptr);
  errand.progress.moved_bytes += std::exchange(errand.flows[part], nullptr)->moved_bytes();
  if (--errand.unfinished == 0) Report(errand);
}

void Transfers::Report(Errand& errand) {
  if (errand.launched_at != kNever) --LineOf(errand).launched;
  if (errand.probe != nullptr) --needed_connections_;
  if (Peer* peer = errand.peer) {
    if (!errand.transfer.writes.empty() && --peer->writes == 0) --written_peers_;
    if (--peer->transfers == 0) --needed_connections_;
    peers_.Note(*peer);
    // The process may end now, and a loan that breaks off costs the node its pages.
    if (peer->transfers == peer->writes) {
      for (Dialled* connection : peer->connections) connection->Out().HastenReceipts();
    }
  }
  needs_poll_ = true;
  // The transfer's callbacks are destroyed with `done`, as an event of their owner.
  const std::shared_ptr<Errand> owned = std::move(errands_.extract(errand.id).mapped());
  hub_.carrier.Report([owned](Instant now) { owned->done(now, std::move(owned->results)); });
}

}  // namespace kvtarn::flows
