#include "client/restore_call.h"

#include "base/probe.h"
#include "client/crowding.h"
#include "client/lookup_call.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

// What one transfer carries. The bytes left are shared out evenly within these bounds, so a lone chunk is
// split over the streams, and the streams of a long restore end together.
constexpr uint64_t kMinStripeBytes = 2 << 20;
constexpr uint64_t kMaxStripeBytes = 32 << 20;
// All of a transfer's requests are sent before any answer is read, so they must fit in the socket's buffer.
constexpr size_t kMaxStripesPerStream = 128;

}  // namespace

RestoreCall::RestoreCall(Context& context, Instant now, Instant deadline, RestoreRequest request,
                         std::function<void(ReadResult)> done)
    : Call(context, deadline),
      started_at_(now),
      past_gaps_(request.past_gaps),
      optional_(request.optional),
      done_(std::move(done)),
      on_ready_(std::move(request.on_ready)) {
  chunks_.reserve(request.keys.size());
  for (uint32_t i = 0; i < request.keys.size(); ++i) {
    chunks_.push_back({ChunkRead(context, request.keys[i], i, std::move(request.buffers[i]))});
  }
}

void RestoreCall::Expire(StopReason why) {
  Settle();  // Those behind a gap stop for the gap's reason.
  for (Chunk& chunk : chunks_) chunk.read.Fail(why);
  Settle();
}

Instant RestoreCall::Advance(Instant now) {
  for (Stream& stream : streams_) Watch(now, stream);
  Settle();
  const Instant wake = KeepLeased(now);
  for (Stream& stream : streams_) {
    const auto settled = [&](const auto& stripe) { return chunks_[stripe.first].read.outcome().has_value(); };
    if (std::ranges::all_of(stream.stripes, settled)) stream.transfer.Cancel(context_.mover);
  }
  StartStreams(now);

  if ((streams_.empty() || KVTARN_MUTANT("call_ends_before_its_transfers")) && settled_ == chunks_.size()) {
    Report(now);
    return kNever;
  }
  const bool watching = !streams_.empty() || admission_ == Admission::kHeldBack;
  return watching ? std::min(wake, now + timing().resend / 10) : wake;
}

// Stops asking about the chunks that have their outcome. A gap decides all that follow it.
void RestoreCall::Settle() {
  StopReason gap = StopReason::kNone;
  for (size_t i = settled_; i < chunks_.size(); ++i) {
    ChunkRead& read = chunks_[i].read;
    if (gap != StopReason::kNone) read.Fail(gap);
    if (!read.outcome()) continue;
    if (!past_gaps_ && read.outcome() != StopReason::kNone) gap = *read.outcome();
    context_.questions.Withdraw(chunks_[i].lookup);
    if (i == settled_) ++settled_;
  }
  const size_t announced = ready_;
  while (ready_ < settled_ && chunks_[ready_].read.outcome() == StopReason::kNone) ++ready_;
  if (ready_ > announced && on_ready_) on_ready_(ready_);
}

Instant RestoreCall::KeepLeased(Instant now) {
  Instant wake = kNever;
  for (Chunk& chunk : std::span(chunks_).subspan(settled_)) {
    if (chunk.read.outcome()) continue;
    if (chunk.lookup == Tag{} && (now >= chunk.renew_at || chunk.read.WantsLookup())) LookUp(now, chunk);
    wake = std::min({wake, chunk.lookup == Tag{} ? chunk.renew_at : kNever, chunk.read.RestedAt(now)});
  }
  return wake;
}

void RestoreCall::LookUp(Instant now, Chunk& chunk) {
  const ReplicaId failed_relay = chunk.read.failed_relay();
  // The slower a restore, the less often it renews. Otherwise a slow pool would be asked ever more.
  const Duration longest = std::min(4 * timing().restore_lease, timing().max_lease);
  const Duration term = std::max(timing().restore_lease, std::min<Duration>(now - started_at_, longest));
  const auto write = [this, &chunk, failed_relay, term](uint64_t tag, wire::Message& batch) {
    wire::Lookup& lookup = *batch.add_lookups();
    lookup.set_tag(tag);
    ToWire(chunk.read.key(), lookup.mutable_key());
    lookup.set_term_us(ToMicros(term));
    lookup.set_will_read(!chunk.read.found() || failed_relay != ReplicaId{});
    lookup.set_failed_relay(Raw(failed_relay));
    lookup.set_local_node(context_.settings.local_node);
  };
  const auto listen = [this, &chunk, failed_relay, term](Instant, Answer answer) {
    context_.questions.Withdraw(chunk.lookup);
    const StopReason outcome = OutcomeOf(chunk.read.key(), answer);
    const auto* hit = outcome == StopReason::kNone ? std::get<const wire::LookupAnswer*>(answer) : nullptr;
    if (hit != nullptr) {
      // The lease counts from before we asked (R5), which was half a term before the renewal is due.
      chunk.read.Found(*hit, chunk.renew_at + term / 2);
    } else {
      chunk.read.NotFound(outcome);
    }
    if (failed_relay != ReplicaId{}) chunk.read.Redirected(hit);
    Wake();
  };
  chunk.renew_at = now + term / 2;
  chunk.lookup = context_.questions.Ask(now, chunk.read.key(), write, listen);
}

// Two writers must never share a buffer, so a slow stream is not raced: it is stopped, and another replica
// carries on from its last whole block.
void RestoreCall::Watch(Instant now, Stream& stream) {
  WatchedTransfer& transfer = stream.transfer;
  if (transfer.cancelled) return;
  transfer.Observe(now, context_.mover);
  const Duration stalled = now - transfer.advanced_at;
  // A relay is as slow as the slowest link above it, and a replica would be slower still.
  if (stream.relayed && stalled > timing().claim_term) {
    stream.relay_stalled = true;
    return transfer.Cancel(context_.mover);
  }
  const bool slow = !stream.relayed && context_.health.Slow(transfer.bytes_moved, now - transfer.started_at);
  if (slow && !stream.from_ssd) transfer.ReportSlow(now, context_);
  for (const auto& [index, stripe] : stream.stripes) {
    ChunkRead& read = chunks_[index].read;
    if (slow && read.LeaveIfBetterElsewhere(now, transfer.node, transfer.bytes_moved > 0)) {
      KVTARN_REACHED("client_left_a_slow_replica");
      ++context_.counters.slow_transfers_moved;
      context_.health.Suspect(now, transfer.node);
      return transfer.Cancel(context_.mover);
    }
    if (read.lost() && stalled > timing().node_absent / 2 && !StillSends(now, transfer.node))
      read.Fail(*read.lost());
  }
  // A connection can hang by itself, on a node that is well.
  if (stalled > timing().write_stall) transfer.Cancel(context_.mover);
}

// A node's heartbeats share its link with its payload, so a swamped one can be called absent. Each of its
// streams then stalls now and again, but not all at once.
bool RestoreCall::StillSends(Instant now, const Address& node) const {
  return std::ranges::any_of(streams_, [&](const Stream& stream) {
    const WatchedTransfer& transfer = stream.transfer;
    return transfer.node == node && transfer.bytes_moved > 0 &&
           now - transfer.advanced_at <= timing().node_absent / 2;
  });
}

void RestoreCall::StartStreams(Instant now) {
  // Nothing is read past a chunk that may yet turn out to be a miss.
  size_t end = settled_;
  uint64_t wanted_bytes = 0;
  for (; end < chunks_.size() && (past_gaps_ || chunks_[end].read.found()); ++end) {
    wanted_bytes += chunks_[end].read.wanted_bytes();
  }
  if (!NodesHaveRoom(now, end, wanted_bytes) || !Admit(now, wanted_bytes)) return;
  const size_t streams = context_.settings.streams;
  const uint64_t stripe_bytes = StripeBytes(wanted_bytes);
  for (size_t i = settled_; i < end && streams_.size() < streams;) {
    if (chunks_[i].read.NextSource(now) == nullptr) {
      ++i;
    } else {
      StartStream(now, i, end, stripe_bytes);
    }
  }
}

uint64_t RestoreCall::StripeBytes(uint64_t wanted_bytes) const {
  return std::clamp(wanted_bytes / context_.settings.streams, kMinStripeBytes, kMaxStripeBytes);
}

// It is shed at once, not held back: all that waited for a crowd to thin would come back as the next.
bool RestoreCall::NodesHaveRoom(Instant now, size_t end, uint64_t wanted_bytes) {
  if (admission_ == Admission::kAdmitted || wanted_bytes == 0) return true;
  const size_t streams = context_.settings.streams;
  CrowdedWork work(deadline() - now);
  for (size_t i = settled_; i < end; ++i) {
    work.Add(chunks_[i].read.crowding(), chunks_[i].read.wanted_bytes(), StripeBytes(wanted_bytes));
  }
  if (!work.Fits(streams)) {
    Expire(StopReason::kOverloaded);
    return false;
  }
  const bool length_known = end == chunks_.size() || chunks_[end].read.outcome();
  return !work.crowded() || length_known;
}

bool RestoreCall::Admit(Instant now, uint64_t wanted_bytes) {
  if (admission_ != Admission::kAdmitted) {
    if (wanted_bytes == 0) return false;
    if (!context_.reading.Admits(now, wanted_bytes, deadline())) {
      admission_ = Admission::kHeldBack;
      if (HeldBackTooLong(now, started_at_, deadline())) Expire(StopReason::kOverloaded);
      return false;
    }
    admission_ = Admission::kAdmitted;
  }
  for (const Stream& stream : streams_) {
    for (const auto& [index, stripe] : stream.stripes) wanted_bytes += stripe.length;
  }
  SetBacklog(wanted_bytes);
  return true;
}

void RestoreCall::SetBacklog(uint64_t bytes) {
  context_.reading.Remove(std::exchange(backlog_bytes_, bytes));
  context_.reading.Add(bytes);
}

// Takes a stripe of chunk `first`, and as many later small chunks on the same node as make a full load.
void RestoreCall::StartStream(Instant now, size_t first, size_t end, uint64_t stripe_bytes) {
  Transfer transfer{.node = chunks_[first].read.NextSource(now)->node()};
  const auto stream = streams_.insert(streams_.end(), Stream{{.node = transfer.node, .started_at = now}});
  stream->mark = context_.reading.Begin(now);
  uint64_t bytes = 0;
  for (size_t i = first; i < end && bytes < stripe_bytes && transfer.reads.size() < kMaxStripesPerStream;
       ++i) {
    ChunkRead& read = chunks_[i].read;
    if (i > first && bytes + read.wanted_bytes() > stripe_bytes) continue;
    const wire::Location* source = read.NextSource(now);
    if (source == nullptr || source->node() != transfer.node) continue;
    // A disk may turn a chunk away, so it is asked for little beyond the earliest.
    if (source->tier() == wire::SSD && bytes >= kMinStripeBytes) continue;
    auto [stripe, part] = read.TakeStripe(*source, stripe_bytes);
    part.request.set_optional(optional_);
    part.request.set_waited_us(ToMicros(now - started_at_));
    bytes += stripe.length;
    stream->relayed |= source->relay();
    stream->from_ssd |= source->tier() == wire::SSD;
    stream->stripes.emplace_back(i, stripe);
    transfer.reads.push_back(std::move(part));
  }
  stream->transfer.id = context_.mover.Start(
      std::move(transfer), [this, stream](Instant then, const std::vector<PartResult>& results) {
        Finish(then, stream, results);
      });
}

void RestoreCall::Finish(Instant now, std::list<Stream>::iterator stream,
                         const std::vector<PartResult>& results) {
  const WatchedTransfer& transfer = stream->transfer;
  uint64_t bytes = 0;
  for (size_t i = 0; i < results.size(); ++i) {
    const auto& [index, stripe] = stream->stripes[i];
    chunks_[index].read.Finish(now, stripe, results[i], transfer.cancelled && !stream->relay_stalled);
    bytes += results[i].bytes;
  }
  context_.reading.End();
  if (stream->relayed) {
    // Neither its pace nor its breaking says anything about its node.
  } else if (results.back().status == wire::OK) {
    context_.reading.NoteDelivered(now, stream->mark, bytes);
    context_.health.NoteFinished(bytes, now - transfer.started_at);
  } else if (results.back().status == wire::BROKEN && !transfer.cancelled) {
    ++context_.counters.broken_transfers;
    context_.health.Suspect(now, transfer.node);
  }
  streams_.erase(stream);
  Wake();
}

void RestoreCall::Report(Instant now) {
  std::vector<StopReason> outcomes;
  for (const Chunk& chunk : chunks_) outcomes.push_back(*chunk.read.outcome());
  ReadResult result = Summarise(outcomes);
  ++context_.counters.restores[static_cast<size_t>(result.stopped_by)];
  context_.counters.restore_microseconds += ToMicros(now - started_at_);
  SetBacklog(0);
  End();
  done_(std::move(result));
}

}  // namespace kvtarn::client
