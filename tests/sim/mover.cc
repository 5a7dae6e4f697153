#include "sim/mover.h"

#include "sim/flow.h"

namespace kvtarn::sim {

TransferId SimMover::Start(Transfer transfer, Done done) {
  const TransferId id{++started_};
  for (const WritePart& part : transfer.writes) {
    if (part.request.trial() != 0) continue;
    ObjectFacts& object = stage_.ledger.object(part.request.object().id());
    if (object.put != nullptr || stage_.ledger.replica(part.request.target().replica()).piece() != 0)
      continue;
    // There is no writer if a fuzzer's lies have made some other piece look like the first.
    object.put = stage_.ledger.WriterOf(part.from);
    if (object.put != nullptr) {
      object.put->attempts.push_back(&object);
    } else {
      stage_.scheduler.Fail("bytes", "an object's first piece begins with the bytes of no Put");
    }
  }
  auto& flow = flows_[id];
  flow = std::make_shared<Flow>(
      stage_, owner_, std::move(transfer),
      [this, id, done = std::move(done)](Instant now, std::vector<PartResult> results) {
        flows_.erase(id);
        done(now, std::move(results));
      });
  flow->Connect();
  return id;
}

void SimMover::Cancel(TransferId transfer) {
  if (const auto it = flows_.find(transfer); it != flows_.end()) it->second->Cancel();
}

uint64_t SimMover::BytesMoved(TransferId transfer) const {
  const auto it = flows_.find(transfer);
  return it == flows_.end() ? 0 : it->second->moved_bytes();
}

Reminders SimMover::RemindersOf(TransferId transfer) const {
  const auto it = flows_.find(transfer);
  return it == flows_.end() ? Reminders() : it->second->reminders();
}

bool SimMover::Uses(std::span<const std::byte> memory) const {
  const auto overlaps = [&](const auto& piece) {
    return std::less<const std::byte*>()(piece.data(), memory.data() + memory.size()) &&
           std::less<const std::byte*>()(memory.data(), piece.data() + piece.size());
  };
  const auto uses = [&](const auto& pieces) { return std::ranges::any_of(pieces, overlaps); };
  return std::ranges::any_of(flows_, [&](const auto& entry) {
    const Transfer& transfer = entry.second->transfer();
    return std::ranges::any_of(
               transfer.reads,
               [&](auto& part) { return uses(part.into) || std::ranges::any_of(part.xor_with, uses); }) ||
           std::ranges::any_of(transfer.writes, [&](auto& part) {
             return uses(part.from) || std::ranges::any_of(part.xor_with, uses);
           });
  });
}

void SimMover::Abandon() {
  for (const auto& [id, flow] : std::exchange(flows_, {})) flow->Abandon();
}

}  // namespace kvtarn::sim
