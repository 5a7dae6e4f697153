#include "client/publish_call.h"

namespace kvtarn::client {
namespace {

// Fewer than a restore gets: nobody waits for a publish.
constexpr size_t kStreams = 4;
// Small objects for one node share a transfer, up to these bounds.
constexpr uint64_t kStreamBytes = 2 << 20;
constexpr size_t kMaxCopiesPerStream = 128;
// Space that is reserved for a slow write has already been taken from the cache, so little may be under way.
constexpr Duration kLongestBacklog = 300ms;
// Nodes may hold a publish back for restores: for this long in all, and at most a tenth of its time.
constexpr Duration kPatience = 150ms;

}  // namespace

PublishCall::PublishCall(Context& context, PromptMemory& prompts, Instant now, Instant deadline,
                         PublishRequest request, std::function<void(std::vector<PutResult>)> done)
    : Call(context, deadline),
      done_(std::move(done)),
      search_(context.questions, prompts, request.position,
              request.keys.empty() ? Key{} : request.keys.back().key, now,
              now + std::min(timing().resend, (deadline - now) / 10), [this] { Wake(); }),
      patient_until_(now + std::min(kPatience, (deadline - now) / 10)),
      moved_at_(now) {
  for (size_t i = 0; i < request.keys.size(); ++i) {
    const auto depth = static_cast<uint32_t>(request.position.depth + i);
    puts_.emplace_back(context, request.keys[i], depth, search_.group(), std::move(request.buffers[i]),
                       [this] { Wake(); });
  }
}

void PublishCall::Expire(StopReason /*why*/) {
  for (Put& put : puts_) put.GiveUp();
}

Instant PublishCall::Advance(Instant now) {
  held_back_ = false;
  while (streams_.size() < kStreams && StartStream(now)) {
  }
  if (!streams_.empty()) moved_at_ = now;
  if (held_back_ && streams_.empty() && HeldBackTooLong(now, moved_at_, deadline())) RefuseUnsent();
  bool advancing = held_back_;
  for (Stream& stream : streams_) {
    Watch(now, stream);
    advancing |= !stream.transfer.cancelled;
  }
  Instant wake = streams_.empty() ? kNever : now + timing().resend / 2;
  if (held_back_) wake = now + timing().resend / 10;
  wake = std::min(wake, search_.Poll(now));
  for (size_t i = ended_puts_; i < puts_.size(); ++i) {
    wake = std::min(wake, puts_[i].Poll(now, advancing));
    if (i == ended_puts_ && puts_[i].result()) ++ended_puts_;
  }

  if (ended_puts_ == puts_.size() && streams_.empty()) {
    std::vector<PutResult> results;
    for (const Put& put : puts_) results.push_back(*put.result());
    End();
    done_(std::move(results));
  }
  return wake;
}

void PublishCall::RefuseUnsent() {
  for (Put& put : puts_) {
    if (!put.UnsentCopies().empty()) put.GiveUp();
  }
}

void PublishCall::Watch(Instant now, Stream& stream) {
  WatchedTransfer& transfer = stream.transfer;
  transfer.Observe(now, context_.mover);
  if (context_.health.Slow(transfer.bytes_moved, now - std::max(transfer.started_at, patient_until_)))
    transfer.ReportSlow(now, context_);
  const bool stalled = now - transfer.advanced_at > timing().node_absent;
  if (stalled) context_.health.Suspect(now, transfer.node);
  const auto wanted = [](const auto& entry) { return entry.first->Wants(entry.second); };
  if (stalled || std::ranges::none_of(stream.copies, wanted)) transfer.Cancel(context_.mover);
}

// Takes the earliest copy that waits, and as many later ones for the same node as make a full load.
bool PublishCall::StartStream(Instant now) {
  Transfer transfer;
  std::vector<std::pair<Put*, Put::Copy>> copies;
  uint64_t bytes = 0;
  for (size_t i = ended_puts_;
       i < puts_.size() && bytes < kStreamBytes && copies.size() < kMaxCopiesPerStream; ++i) {
    Put& put = puts_[i];
    if (put.CrowdedOut(deadline() - now)) {
      // The chunks behind a hole are of no use to anybody.
      for (size_t later = i; later < puts_.size(); ++later) puts_[later].GiveUpIfUnsent();
      continue;
    }
    if (!copies.empty() && bytes + put.copy_bytes() > kStreamBytes) continue;
    for (const auto& [node, copy] : put.UnsentCopies()) {
      if (!copies.empty() && node != transfer.node) continue;
      if (copies.empty() && !context_.writing.Admits(now, put.copy_bytes(), deadline(), kLongestBacklog)) {
        held_back_ = true;
        if (streams_.empty()) context_.publish_queued_at = now;
        return false;
      }
      transfer.node = node;
      transfer.writes.push_back(put.Take(copy));
      transfer.writes.back().request.set_patience_us(ToMicros(std::max(now, patient_until_) - now));
      transfer.writes.back().request.set_queued(now < context_.publish_queued_at + timing().resend);
      copies.emplace_back(&put, copy);
      bytes += put.copy_bytes();
    }
  }
  if (copies.empty()) return false;

  const auto stream = streams_.insert(
      streams_.end(),
      Stream{
          {.node = transfer.node, .started_at = now}, std::move(copies), bytes, context_.writing.Begin(now)});
  context_.writing.Add(bytes);
  stream->transfer.id = context_.mover.Start(
      std::move(transfer), [this, stream](Instant then, const std::vector<PartResult>& results) {
        Finish(then, stream, results);
      });
  return true;
}

void PublishCall::Finish(Instant now, std::list<Stream>::iterator stream,
                         const std::vector<PartResult>& results) {
  for (size_t i = 0; i < results.size(); ++i) {
    const auto& [put, copy] = stream->copies[i];
    put->Finish(now, copy, results[i]);
    context_.counters.bytes_written += results[i].bytes;
  }
  context_.writing.Remove(stream->bytes);
  context_.writing.End();
  if (results.back().status == wire::OK) context_.writing.NoteDelivered(now, stream->mark, stream->bytes);
  if (results.back().status == wire::BROKEN && !stream->transfer.cancelled) {
    ++context_.counters.broken_transfers;
    context_.health.Suspect(now, stream->transfer.node);
  }
  streams_.erase(stream);
  Wake();
}

}  // namespace kvtarn::client
