#include "sim/mover.h"

#include <numeric>

#include "sim/bytes.h"
#include "sim/node_host.h"

namespace kvtarn::sim {

// ---- For its owner ----

void SimMover::Boot(EndpointSettings settings, const Address& home, Party party) {
  settings.timing = stage_.settings.timing;
  settings.link.least_range_bytes = stage_.settings.least_range_bytes;
  endpoint_.emplace(settings, static_cast<Carrier&>(*this));
  home_ = home;
  party_ = party;
}

void SimMover::Abandon() {
  for (const auto& [id, socket] : std::exchange(sockets_, {})) {
    socket->Close();
    closed_.push_back(socket);
  }
  for (const std::weak_ptr<Socket>& caller : std::exchange(unaccepted_, {})) {
    if (!caller.expired() && owner_.powered()) caller.lock()->Break();
  }
  // Its flows are destroyed in the order of a hash table, and one's end may set another going. A dead process
  // does none of that, so it must not move the dice.
  const Random dice = stage_.scheduler.random();
  endpoint_.reset();
  stage_.scheduler.random() = dice;
  started_.clear();
  working_.clear();
}

Instant SimMover::Poll(Instant now) {
  unaccepted_.clear();
  for (bool due = now >= poll_at_; due || endpoint_->needs_poll() || !queued_.empty(); due = false) {
    poll_at_ = endpoint_->Poll(now);
    for (const ConnectionId connection : std::exchange(queued_, {})) {
      if (Socket* socket = Find(connection)) socket->Pump(now);
    }
  }
  return poll_at_;
}

TransferId SimMover::Start(Transfer transfer, Done done) {
  for (const WritePart& part : transfer.writes) NoteWriter(part);
  const auto started = started_.insert(started_.end(), {transfer});
  return endpoint_->Start(std::move(transfer), [this, started, done = std::move(done)](
                                                   Instant now, std::vector<PartResult> results) {
    CheckLanded(*started, results);
    started_.erase(started);
    done(now, std::move(results));
  });
}

// It waits its turn, and then its parts run in any order, each as an event.
WorkId SimMover::StartWork(Work work, WorkDone done) {
  const WorkId id{++last_work_};
  std::vector<size_t> parts(work.parts);
  std::iota(parts.begin(), parts.end(), 0);
  working_[id] = {std::move(work), std::move(done), std::move(parts)};
  const Duration wait = stage_.scheduler.Spread(1us, stage_.scheduler.Chance(0.1) ? 20ms : 500us);
  owner_.PostAfter(wait, [this, id](Instant) { BeginPart(id); });
  return id;
}

void SimMover::CancelWork(WorkId work) {
  const auto found = working_.find(work);
  if (found == working_.end() || found->second.waiting.empty()) return;
  found->second.waiting.clear();
  found->second.whole = false;
  BeginPart(work);
}

void SimMover::BeginPart(WorkId work) {
  const auto found = working_.find(work);
  if (found == working_.end() || std::exchange(found->second.busy, true)) return;
  std::vector<size_t>& waiting = found->second.waiting;
  if (waiting.empty()) {
    return Report([this, work](Instant now) {
      const Working over = std::move(working_.extract(work).mapped());
      over.done(now, over.whole);
    });
  }
  std::swap(waiting[stage_.scheduler.random().Below(waiting.size())], waiting.back());
  Report([this, work, part = waiting.back()](Instant) {
    Working& working = working_.at(work);
    working.work.run(part);
    working.busy = false;
    BeginPart(work);
  });
  waiting.pop_back();
}

void SimMover::KeepLentPages(std::span<const std::byte> memory) {
  for (const auto& [id, socket] : sockets_) socket->KeepLentPages(memory);
  std::erase_if(closed_, [](const auto& socket) { return socket.expired(); });
  for (const auto& socket : closed_) socket.lock()->KeepLentPages(memory);
}

void SimMover::BreakConnectionsTo(const Process& node) {
  for (const auto& [id, socket] : sockets_) {
    if (&socket->node() == &node) socket->Break();
  }
}

// ---- Checks ----

void SimMover::NoteWriter(const WritePart& part) {
  if (part.request.trial() != 0) return;
  ObjectFacts& object = stage_.ledger.object(part.request.object().id());
  if (!object.puts.empty() || stage_.ledger.replica(part.request.target().replica()).piece() != 0) return;
  // There is no writer if a fuzzer's lies have made some other piece look like the first.
  const uint64_t keys = std::max(part.request.object().member_count(), 1U);
  const uint64_t stride = SizeOf(part.from) / keys;
  for (uint64_t member = 0; member < keys; ++member) {
    const ConstPieces bytes = Slice(part.from, member * stride, stride);
    PutFacts* put = object.packed ? stage_.ledger.PackerOf(bytes) : stage_.ledger.WriterOf(bytes);
    if (put == nullptr)
      return stage_.scheduler.Fail("bytes", "an object's first piece begins with the bytes of no Put");
    object.puts.push_back(put);
    put->attempts.push_back(&object);
  }
}

void SimMover::NoteGarbled(const wire::Read& request) {
  for (Started& started : started_) {
    for (const ReadPart& part : started.transfer.reads) {
      if (part.request.replica() != request.replica()) continue;
      started.garbled = true;
      // Only a relay passes on what it has not verified.
      if (ObjectFacts* object = stage_.ledger.replica(request.replica()).object)
        object->garbled |= part.on_bytes != nullptr;
    }
  }
}

void SimMover::NoteDamaged(std::span<const std::byte> memory) {
  for (Started& started : started_) {
    for (const ReadPart& part : started.transfer.reads)
      started.garbled |=
          std::ranges::any_of(part.into, [&](const auto& piece) { return Overlap(piece, memory); });
  }
}

// A socket checks the bytes as they were sent. These are the same as they were read, which for a loan is
// later.
void SimMover::CheckLanded(const Started& started, const std::vector<PartResult>& results) {
  for (size_t i = 0; i < started.transfer.reads.size() && !started.garbled; ++i) {
    const ReadPart& part = started.transfer.reads[i];
    if (part.request.trial() || !part.xor_with.empty() || results[i].bytes == 0) continue;
    stage_.ledger.CheckServed(*stage_.network.Find(started.transfer.node), part.request,
                              part.request.offset(), Gather(AsConst(Slice(part.into, 0, results[i].bytes))));
  }
}

bool SimMover::Uses(std::span<const std::byte> memory) const {
  const auto uses = [&](const auto& pieces) {
    return std::ranges::any_of(pieces, [&](const auto& piece) { return Overlap(piece, memory); });
  };
  const auto reads = [&](const ReadPart& part) {
    return uses(part.into) || std::ranges::any_of(part.xor_with, uses);
  };
  const auto writes = [&](const WritePart& part) {
    return uses(part.from) || std::ranges::any_of(part.xor_with, uses);
  };
  for (const auto& [id, working] : working_) {
    if (working.work.borrows != nullptr && Overlap(std::span(working.work.borrows, 1), memory)) return true;
  }
  return std::ranges::any_of(started_, [&](const Started& started) {
    return std::ranges::any_of(started.transfer.reads, reads) ||
           std::ranges::any_of(started.transfer.writes, writes);
  });
}

// ---- For its sockets ----

void SimMover::AwaitAccept(const std::shared_ptr<Socket>& caller) {
  if (!owner_.running()) unaccepted_.push_back(caller);
}

std::shared_ptr<Socket> SimMover::Accept(Instant now, NodeHost& node, const Visitor& visitor) {
  const ConnectionId connection = endpoint_->Accept(now, node.node().store(), visitor);
  return sockets_[connection] = std::make_shared<Socket>(stage_, *this, connection, node);
}

std::unique_ptr<Intake> SimMover::Receive(Instant now, ConnectionId connection,
                                          const wire::NodeMessage& frame) {
  receiving_ = connection;
  std::unique_ptr<Intake> intake = endpoint_->Receive(now, connection, frame);
  receiving_.reset();
  return intake;
}

void SimMover::Closed(Instant now, ConnectionId connection) {
  closed_.push_back(sockets_.extract(connection).mapped());
  endpoint_->Closed(now, connection, wire::BROKEN);
}

// ---- For its endpoint ----

Socket* SimMover::Find(ConnectionId connection) const {
  const auto found = sockets_.find(connection);
  return found == sockets_.end() ? nullptr : found->second.get();
}

void SimMover::Dial(ConnectionId connection, const Address& node) {
  auto* host = dynamic_cast<NodeHost*>(stage_.network.Find(node));
  if (host == nullptr) return stage_.scheduler.Fail("address", owner_.name(), " dials '", node, "'");
  (sockets_[connection] = std::make_shared<Socket>(stage_, *this, connection, *host))->Dial();
}

void SimMover::Send(ConnectionId connection, std::unique_ptr<Parcel> parcel) {
  if (Socket* socket = Find(connection)) socket->Queue(std::move(parcel));
  queued_.push_back(connection);
}

void SimMover::HangUp(ConnectionId connection) {
  if (receiving_ == connection)
    stage_.scheduler.Fail("frame", owner_.name(), " hangs up on an honest peer's frame");
  if (Socket* socket = Find(connection)) socket->Break();
}

uint64_t SimMover::QueuedBytes(ConnectionId connection) {
  const Socket* socket = Find(connection);
  return socket == nullptr ? 0 : socket->queued_bytes();
}

void SimMover::Report(std::function<void(Instant now)> event) {
  owner_.PostAfter(stage_.scheduler.Between(1us, 100us), std::move(event));
}

}  // namespace kvtarn::sim
