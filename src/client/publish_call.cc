#include "client/publish_call.h"

namespace kvtarn::client {
namespace {

// Most of these wait, for a turn on this server's link or on the node's. There are enough that a node which
// is busy does not hold up the copies for the others.
constexpr size_t kStreams = 12;
constexpr size_t kStreamsAtANode = 3;
// But the others go only this many Puts further, since sealed copies hold space and are of no use by
// themselves.
constexpr size_t kLookahead = 16;
// Each claim is renewed four times a term. With too many at once, that takes longer than a term, and all
// lapse.
constexpr size_t kMostOpenPuts = 1'024;
// Small objects for one node share a transfer, up to these bounds.
constexpr uint64_t kStreamBytes = 1 << 20;
constexpr size_t kMaxCopiesPerStream = 128;

}  // namespace

PublishCall::PublishCall(Context& context, PromptMemory& prompts, Instant now, Instant deadline,
                         PublishRequest request, std::function<void(std::vector<PutResult>)> done)
    : Call(context, deadline),
      done_(std::move(done)),
      search_(context.pending_requests, prompts, request.position,
              request.keys.empty() ? Key{} : request.keys.back().key, now,
              now + std::min(timing().resend, (deadline - now) / 10), [this] { Wake(); }),
      started_at_(now),
      begin_by_(now + (deadline - now) / 4 * 3) {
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
  // The chunks behind a hole are of no use to anybody.
  bool shed = false;
  for (size_t i = ended_puts_; i < puts_.size(); ++i) {
    shed |= puts_[i].shed();
    if (shed) puts_[i].GiveUpIfUnsent();
  }
  while (streams_.size() < kStreams && StartStream(now)) {
  }
  bool advancing = false;
  for (Stream& stream : streams_) {
    Watch(now, stream);
    advancing |= !stream.transfer.cancelled;
  }
  Instant wake = streams_.empty() ? kNever : now + timing().resend / 2;
  wake = std::min(wake, search_.Poll(now));
  for (size_t i = ended_puts_, open = 0; i < puts_.size() && open < kMostOpenPuts; ++i) {
    wake = std::min(wake, puts_[i].Poll(now, advancing, deadline() - timing().claim_term));
    open += !puts_[i].result();
    if (i > ended_puts_ || !puts_[i].result()) continue;
    ++ended_puts_;
    // The rest would each wait as long to learn that the pool is out of reach.
    unanswered_in_a_row_ = puts_[i].unanswered() ? unanswered_in_a_row_ + 1 : 0;
    if (unanswered_in_a_row_ == kMostOpenPuts) Expire(StopReason::kUnavailable);
  }

  if (ended_puts_ == puts_.size() && streams_.empty()) {
    std::vector<PutResult> results;
    for (const Put& put : puts_) results.push_back(*put.result());
    End();
    done_(std::move(results));
  }
  return wake;
}

void PublishCall::Watch(Instant now, Stream& stream) {
  Watched& transfer = stream.transfer;
  transfer.Update(now, context_.mover, timing());
  if (transfer.cancelled) return;
  // Nodes are often cut off together, and the call must have time to find out about them all. So after the
  // first, they get less patience. One that is used although it has failed is a last resort, and keeps it.
  const bool wary = met_stall_ && !transfer.node->unreachable;
  const bool stalled =
      Judge(now, transfer.history, {.patience = wary ? kWary : 1}, timing()) == Lateness::kDead;
  if (stalled) {
    met_stall_ = true;
    context_.nodes.NoteFailure(now, *transfer.node);
    for (size_t i = ended_puts_; i < puts_.size(); ++i) puts_[i].Avoid(now, transfer.node->address);
    Wake();
  }
  const auto wanted = [](const auto& entry) { return entry.first->Wants(entry.second); };
  if (stalled || std::ranges::none_of(stream.copies, wanted)) transfer.Cancel(context_.mover);
}

// Takes the earliest copy whose node has room for another stream. If that is too small to take turns, it also
// takes as many later small ones for the same node as make a full load.
bool PublishCall::StartStream(Instant now) {
  const auto has_room = [&](const Address& node) {
    const auto there = [&](const Stream& stream) { return stream.transfer.node->address == node; };
    return std::cmp_less(std::ranges::count_if(streams_, there), kStreamsAtANode);
  };
  Transfer transfer{.began_at = started_at_, .begin_by = begin_by_};
  std::vector<std::pair<Put*, Put::Copy>> copies;
  uint64_t bytes = 0;
  size_t passed = 0;
  for (size_t i = ended_puts_; i < puts_.size() && passed < kLookahead; ++i) {
    Put& put = puts_[i];
    const bool small = put.copy_bytes() < kUnscheduledBytes;
    if (!copies.empty() && !small) continue;
    const auto unsent = put.UnsentCopies();
    for (const auto& [node, copy] : unsent) {
      if (copies.empty() ? !has_room(node) : node != transfer.node) continue;
      transfer.node = node;
      transfer.writes.push_back(put.Take(copy));
      copies.emplace_back(&put, copy);
      bytes += small ? put.copy_bytes() : kStreamBytes;
      break;
    }
    if (bytes >= kStreamBytes || copies.size() == kMaxCopiesPerStream) break;
    passed += copies.empty() && !unsent.empty();
  }
  if (copies.empty()) return false;

  const auto stream =
      streams_.insert(streams_.end(), Stream{{now, context_.nodes[transfer.node]}, std::move(copies)});
  for (const WritePart& part : transfer.writes) stream->transfer.history.bytes += SizeOf(part.from);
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
    put->Finish(now, copy, results[i], /*may_retry=*/now - started_at_ < deadline() - now);
    context_.counters.bytes_written += results[i].bytes;
  }
  if (results.back().status == wire::BROKEN && !stream->transfer.cancelled) {
    ++context_.counters.broken_transfers;
    context_.nodes.NoteFailure(now, *stream->transfer.node);
  }
  streams_.erase(stream);
  Wake();
}

}  // namespace kvtarn::client
