#include "client/restore_call.h"

#include "base/probe.h"
#include "client/lookup_call.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

// A short restore is cut finer than the link's step, so that several threads and nodes share it, down to
// this.
constexpr uint64_t kLeastRangeBytes = 1 << 20;
// All of a transfer's requests are sent before any answer is read, so they must fit in the socket's buffer.
constexpr size_t kMostRangesPerTransfer = 128;
// Including those that hold no turn, because they are small or late.
constexpr size_t kMostTransfers = 4 * LinkQueue::kRestoreTurns;
// A restore spreads its ranges: it gives a node a second only if every other with any to send has one, and a
// node that is late never. It gives one node half of the turns at most, and leaves the rest for the next
// restore, which fills the link if that node cannot.
constexpr size_t kMostAtANode = LinkQueue::kRestoreTurns / 2;
// Waiting is worth it only if much of the time will be left for reading. So a restore that could not begin
// within this share of its time is shed. Under overload that sheds whole restores as they arrive, and leaves
// the link to those that will end.
constexpr double kWaitShare = 0.55;
// How many chunks it looks through for a node that is free. What is read far ahead may come to nothing.
constexpr size_t kLookahead = 64;
// A restore that fits in the link's window delays the others by no more than that, so it passes those that
// came up to this long before it.
constexpr Duration kShortHeadStart = 1s;

// Such a range needs no turn, since the node takes them. Many are asked for at once, so that the first of
// each can climb the tree while the others come down.
bool IsOwnRelay(const ChunkRead::Range& range) { return range.relay && range.local; }

}  // namespace

RestoreCall::RestoreCall(Context& context, Instant now, Instant deadline, RestoreRequest request,
                         std::function<void(ReadResult)> done)
    : Call(context, deadline),
      started_at_(now),
      buffer_bytes_(request.buffer_bytes),
      past_gaps_(request.past_gaps),
      optional_(request.optional),
      done_(std::move(done)),
      on_ready_(std::move(request.on_ready)),
      due_(now),
      lines_{Line{{context.links.From(false), Priority::kRestore, [this] { Wake(); }}},
             Line{{context.links.From(true), Priority::kRestore, [this] { Wake(); }}}} {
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
  for (Request& request : requests_) Watch(now, request);
  Settle();
  Instant wake = AskForRanges(now);
  wake = std::min(wake, KeepLeased(now));
  for (Request& request : requests_) {
    const auto settled = [&](const ChunkRange& range) {
      return chunks_[range.first].read.outcome().has_value();
    };
    if (std::ranges::all_of(request.ranges, settled)) request.transfer.Cancel(context_.mover);
  }

  if ((requests_.empty() || KVTARN_MUTANT("call_ends_before_its_transfers")) && settled_ == chunks_.size()) {
    Report(now);
    return kNever;
  }
  // Its own node is left only after a long silence, so it needs less watching.
  const bool at_home = std::ranges::all_of(
      requests_, [](const Request& each) { return IsOwnRelay(each.ranges.front().second); });
  return requests_.empty() ? wake : std::min(wake, now + timing().resend / (at_home ? 1 : 10));
}

// Stops asking about the chunks that have their outcome. A gap decides all that follow it.
void RestoreCall::Settle() {
  StopReason gap = StopReason::kNone;
  for (size_t i = settled_; i < chunks_.size(); ++i) {
    ChunkRead& read = chunks_[i].read;
    if (gap != StopReason::kNone) read.Fail(gap);
    if (!read.outcome()) continue;
    if (!past_gaps_ && read.outcome() != StopReason::kNone) gap = *read.outcome();
    if (chunks_[i].lookup != Tag{}) context_.pending_requests.Withdraw(chunks_[i].lookup);
    if (i == settled_) ++settled_;
  }
  const size_t announced = ready_;
  while (ready_ < settled_ && chunks_[ready_].read.outcome() == StopReason::kNone) ++ready_;
  if (ready_ > announced && on_ready_) on_ready_(ready_);
}

void RestoreCall::Report(Instant now) {
  std::vector<StopReason> outcomes;
  for (const Chunk& chunk : chunks_) outcomes.push_back(*chunk.read.outcome());
  ReadResult result = Summarise(outcomes);
  ++context_.counters.restores[static_cast<size_t>(result.stopped_by)];
  context_.counters.restore_microseconds += ToMicros(now - started_at_);
  End();
  done_(std::move(result));
}

// ---- Leases ----

// All its chunks are looked up together, which is one frame for each metadata server, and for a term that
// most restores do not outlast: twice what the link needs for them and for the restores ahead. If it is
// slower than that, each renewal lasts as long as it has taken so far, so that a slow pool is not asked ever
// more.
Instant RestoreCall::KeepLeased(Instant now) {
  const bool all_due = now >= renew_at_;
  std::optional<Duration> term;
  Instant wake = kNever;
  for (Chunk& chunk : std::span(chunks_).subspan(settled_)) {
    if (chunk.read.outcome()) continue;
    wake = std::min(wake, chunk.read.RestedAt(now));
    if (chunk.lookup != Tag{} || !(all_due || chunk.read.WantsLookup())) continue;
    if (!term) {
      const uint64_t bytes = chunks_[settled_].read.found() ? Measure().bytes : buffer_bytes_;
      const Duration expected = std::max(2 * lines_[0].place.queue().TimeToCarry(bytes), now - started_at_);
      term = std::min(std::max(std::min(expected, deadline() - now), timing().restore_lease),
                      timing().max_lease);
    }
    LookUp(now, chunk, *term);
    renew_at_ = std::min(renew_at_ <= now ? kNever : renew_at_, now + *term * 2 / 3);
  }
  if (renew_at_ <= now)
    renew_at_ = now + timing().restore_lease / 2;  // The last lookups are still unanswered.
  return std::min(wake, renew_at_);
}

void RestoreCall::LookUp(Instant now, Chunk& chunk, Duration term) {
  const ReplicaId failed_relay = chunk.read.failed_relay();
  const auto write = [this, &chunk, failed_relay, term](uint64_t tag, wire::Message& batch) {
    wire::Lookup& lookup = *batch.add_lookups();
    lookup.set_tag(tag);
    ToWire(chunk.read.key(), lookup.mutable_key());
    lookup.set_term_us(ToMicros(term));
    lookup.set_will_read(!chunk.read.found() || failed_relay != ReplicaId{});
    lookup.set_failed_relay(Raw(failed_relay));
    lookup.set_local_node(context_.settings.local_node);
  };
  // The lease counts from before we asked (R5).
  const auto listen = [this, &chunk, failed_relay, lease_until = now + term](Instant, Answer answer) {
    context_.pending_requests.Withdraw(chunk.lookup);
    const StopReason outcome = OutcomeOf(chunk.read.key(), answer);
    const auto* hit = outcome == StopReason::kNone ? std::get<const wire::LookupAnswer*>(answer) : nullptr;
    if (hit != nullptr) {
      chunk.read.Found(*hit, lease_until);
    } else {
      chunk.read.NotFound(outcome);
    }
    if (failed_relay != ReplicaId{}) chunk.read.Redirected(hit);
    Wake();
  };
  chunk.lookup = context_.pending_requests.Ask(now, chunk.read.key(), write, listen);
}

// ---- Asking ----

// Nothing is read past a chunk that may yet turn out to be a miss.
RestoreCall::Remainder RestoreCall::Measure() const {
  Remainder remainder{.end = settled_};
  for (; remainder.end < chunks_.size() && (past_gaps_ || chunks_[remainder.end].read.found());
       ++remainder.end) {
    remainder.bytes += chunks_[remainder.end].read.wanted_bytes();
  }
  return remainder;
}

Instant RestoreCall::AskForRanges(Instant now) {
  Remainder remainder = Measure();
  if (remainder.end > sized_chunks_) {
    // Its size comes to be known a metadata server at a time.
    sized_chunks_ = remainder.end;
    LinkQueue& queue = lines_[0].place.queue();
    queue.Consult(now);
    const uint64_t bytes = asked_bytes_ + remainder.bytes;
    due_ = started_at_ + queue.TimeToCarry(bytes) - (queue.IsShort(bytes) ? kShortHeadStart : 0s);
  }
  lacking_bytes_ = asked_bytes_ - finished_bytes_ + remainder.bytes;
  for (Line& line : lines_) line.waiting = false;
  out_of_time_ = false;
  const bool scheduled = arrived_bytes_ + remainder.bytes >= context_.settings.unscheduled_bytes;
  while (const std::optional<ChunkRange> range = Choose(now, remainder.end)) {
    if (IsOwnRelay(range->second)) {
      remainder.bytes -= Ask(now, *range, remainder, std::nullopt);
      continue;
    }
    Line& line = LineFor(*range->second.node);
    if (scheduled) line.place.Join(now, due_, remainder.bytes);
    std::optional<LinkQueue::Turn> turn = scheduled ? line.place.Take(now) : std::nullopt;
    line.waiting = scheduled && !turn;
    if (!line.waiting) remainder.bytes -= Ask(now, *range, remainder, std::move(turn));
  }

  const bool too_far_back = std::ranges::any_of(lines_, [&](const Line& line) {
    return line.waiting && !line.place.has_had_turn() && now + line.place.time_ahead() > BeginBy();
  });
  const bool waiting = std::ranges::any_of(lines_, &Line::waiting);
  const bool shed = too_far_back || (out_of_time_ && !waiting && requests_.empty());
  if (shed) Expire(StopReason::kOverloaded);

  Instant wake = kNever;
  for (Line& line : lines_) {
    if (line.waiting && !shed) {
      wake = std::min(wake, line.place.retry_at());
    } else {
      line.place.Leave(now);
    }
  }
  return wake;
}

// The earliest range whose node has none of this restore's, or failing that, the one whose node has fewest.
std::optional<RestoreCall::ChunkRange> RestoreCall::Choose(Instant now, size_t end) {
  if (requests_.size() >= kMostTransfers) return std::nullopt;
  // Once it has seen the link at work, it begins no chunk that could not arrive in time. The link's rate may
  // have been measured while every peer was stalled, but it is no less than what this restore has had of it.
  std::array<double, 2> bytes_in_time;
  for (size_t i = 0; i < lines_.size(); ++i) {
    const uint64_t rate = optional_ && arrived_bytes_ > 0 ? lines_[i].place.queue().recent_bytes_per_s() : 0;
    const double own_rate = static_cast<double>(lines_[i].arrived_bytes) / ToSeconds(now - started_at_ + 1ns);
    bytes_in_time[i] =
        rate == 0 ? INFINITY : std::max(static_cast<double>(rate), own_rate) * ToSeconds(deadline() - now);
  }

  std::optional<ChunkRange> best;
  size_t fewest = kMostAtANode;
  uint64_t bytes = 0;
  for (size_t i = settled_, looked = 0; i < end && looked < kLookahead; ++i) {
    const ChunkRead& read = chunks_[i].read;
    if (read.wanted_bytes() == 0) continue;
    ++looked;
    bytes += read.wanted_bytes();
    for (const ChunkRead::Range& range : read.Offers(now)) {
      if (IsOwnRelay(range)) {
        if (RequestsAt(*range.node) < kMostAtANode) return ChunkRange(i, range);
        continue;
      }
      if (LineFor(*range.node).waiting) continue;
      if (static_cast<double>(bytes) > bytes_in_time[range.node->same_host]) {
        out_of_time_ |= looked == 1;
        continue;
      }
      const size_t requests = RequestsAt(*range.node);
      if (requests == 0) return ChunkRange(i, range);
      if (requests >= fewest || (!range.relay && context_.nodes.IsLate(now, *range.node))) continue;
      fewest = requests;
      best.emplace(i, range);
    }
  }
  return best;
}

Instant RestoreCall::BeginBy() const {
  return started_at_ + std::chrono::duration_cast<Duration>((deadline() - started_at_) * kWaitShare);
}

size_t RestoreCall::RequestsAt(const KnownNode& node) const {
  return std::ranges::count(requests_, &node, [](const Request& request) { return request.transfer.node; });
}

// Takes a step of `first`, and as many later small ranges on the same node as make a step. Returns their
// bytes.
uint64_t RestoreCall::Ask(Instant now, ChunkRange first, const Remainder& remainder,
                          std::optional<LinkQueue::Turn> turn) {
  KnownNode& node = *first.second.node;
  LinkQueue& queue = LineFor(node).place.queue();
  const uint64_t step_bytes =
      std::min(queue.step_bytes(),
               std::max(kLeastRangeBytes, (asked_bytes_ + remainder.bytes) / LinkQueue::kRestoreTurns));
  const auto request = requests_.insert(requests_.end(), Request{{now, node}, queue, std::move(turn)});
  Transfer transfer{.node = node.address};
  const auto add = [&](size_t chunk, ChunkRead::Range range) {
    ReadPart& part = transfer.reads.emplace_back(chunks_[chunk].read.Take(range, step_bytes));
    part.request.set_optional(optional_);
    part.request.set_waited_us(ToMicros(now - started_at_));
    part.request.set_due_us(std::chrono::duration_cast<std::chrono::microseconds>(due_ - now).count());
    part.request.set_patience_us(ToMicros(std::max(arrived_bytes_ == 0 ? BeginBy() : deadline(), now) - now));
    part.request.set_lacking_bytes(lacking_bytes_);
    part.request.set_time_left_us(ToMicros(deadline() - now));
    request->bytes += part.request.length();
    request->relayed |= range.relay;
    request->from_ssd |= range.on_ssd;
    request->ranges.emplace_back(chunk, range);
  };
  add(first.first, first.second);
  if (IsOwnRelay(first.second)) {
    for (size_t i = first.first; i < remainder.end && transfer.reads.size() < kMostRelayReads; ++i) {
      for (const ChunkRead::Range& range : chunks_[i].read.Offers(now)) {
        if (IsOwnRelay(range) && range.node == &node && transfer.reads.size() < kMostRelayReads)
          add(i, range);
      }
    }
  }
  for (size_t i = first.first + 1; i < remainder.end && request->bytes < step_bytes / 2; ++i) {
    if (transfer.reads.size() == kMostRangesPerTransfer) break;
    const ChunkRead& read = chunks_[i].read;
    if (read.wanted_bytes() > kMaxDataPieces * step_bytes) break;
    for (const ChunkRead::Range& range : read.Offers(now)) {
      const bool alike = range.node == &node && range.relay == first.second.relay;
      const bool fits = !range.relay || transfer.reads.size() < kMostRelayReads;
      if (alike && fits && request->bytes + read.BytesOf(range) <= step_bytes) add(i, range);
    }
  }
  if (request->bytes < context_.settings.unscheduled_bytes) request->turn.reset();
  if (request->turn) request->turn->Book(now, request->bytes);
  asked_bytes_ += request->transfer.history.bytes = request->bytes;

  request->transfer.id = context_.mover.Start(
      std::move(transfer), [this, request](Instant then, const std::vector<PartResult>& results) {
        Finish(then, request, results);
      });
  return request->bytes;
}

// ---- What comes of it ----

// Two writers must never share a buffer, so a late range is not raced: it is stopped, and another source
// carries on from its last whole block.
void RestoreCall::Watch(Instant now, Request& request) {
  Watched& transfer = request.transfer;
  if (transfer.cancelled) return;
  transfer.Update(now, context_.mover, timing());
  KnownNode& node = *transfer.node;
  // If the rest of the restore came at this range's pace, the range would have this much of the time.
  const double share =
      IsOwnRelay(request.ranges.front().second)
          ? 1
          : static_cast<double>(request.bytes) / static_cast<double>(std::max(lacking_bytes_, request.bytes));
  const Instant share_ends = now + std::chrono::duration_cast<Duration>((deadline() - now) * share);
  const Expectation expected{request.queue.lapse(Priority::kRestore), request.queue.bytes_per_s(), share_ends,
                             request.relayed ? PatienceAfter(relays_given_up_) : 1};
  const Lateness lateness = Judge(now, transfer.history, expected, timing());

  // A relay's readers are too many for the holders, so it is left only if it would cost the whole restore.
  request.relay_stalled = request.relayed && (lateness == Lateness::kDead || lateness == Lateness::kHopeless);
  // A connection can hang by itself, on a node that is well.
  if (request.relay_stalled || lateness == Lateness::kDead) return transfer.Cancel(context_.mover);

  // A swamped node can be called absent. Each of its transfers then stalls now and again, but not all at
  // once.
  const TransferHistory whole_node{.asked_at = std::max(transfer.history.heard_at, node.heard_at)};
  if (Judge(now, whole_node, {.patience = kWary}, timing()) == Lateness::kDead) {
    for (const auto& [chunk, range] : request.ranges) {
      if (ChunkRead& read = chunks_[chunk].read; read.lost()) read.Fail(*read.lost());
    }
  }

  if (request.relayed || lateness <= Lateness::kWaiting) return;
  request.late = true;
  node.late_at = now;
  // Silence, or a trickle from a disk, says nothing about the node's link.
  const bool slow = lateness == Lateness::kSlowLink || (lateness != Lateness::kSilent && !request.from_ssd);
  if (slow && node.reported_at < now - timing().node_heartbeat) {
    node.reported_at = now;
    context_.pending_requests.ReportSlow(node.address);
  }
  const auto should_move = [&](const ChunkRange& range) {
    return chunks_[range.first].read.ShouldMove(now, range.second, now - transfer.history.heard_at);
  };
  if (std::ranges::none_of(request.ranges, should_move)) return;
  KVTARN_REACHED("client_left_a_slow_replica");
  ++context_.counters.slow_transfers_moved;
  transfer.Cancel(context_.mover);
}

void RestoreCall::Finish(Instant now, std::list<Request>::iterator request,
                         const std::vector<PartResult>& results) {
  const Watched& transfer = request->transfer;
  KnownNode& node = *transfer.node;
  uint64_t bytes = 0;
  for (size_t i = 0; i < results.size(); ++i) {
    const auto& [chunk, range] = request->ranges[i];
    const bool cancelled = transfer.cancelled && !request->relay_stalled;
    chunks_[chunk].read.Finish(now, range, results[i], cancelled);
    bytes += results[i].bytes;
  }
  arrived_bytes_ += bytes;
  finished_bytes_ += request->bytes;
  if (request->turn) request->turn->End(now, bytes);
  if (bytes > 0) {
    node.same_host = results.front().same_host;
    LineFor(node).arrived_bytes += bytes;
    node.heard_at = now;
  }
  if (request->relayed) {
    // Its pace says nothing about its node. If it broke or hung, so would the other chunks' relays there.
    if (results.back().status == wire::BROKEN && (request->relay_stalled || !transfer.cancelled)) {
      ++relays_given_up_;
      for (Chunk& chunk : std::span(chunks_).subspan(settled_)) chunk.read.LeaveRelaysAt(node);
      for (Request& other : requests_) {
        if (&other != &*request && other.relayed && other.transfer.node == &node)
          other.transfer.Cancel(context_.mover);
      }
    }
  } else if (results.back().status == wire::OK) {
    if (!request->late) node.late_at = Instant::min();
  } else if (results.back().status == wire::BROKEN && !transfer.cancelled) {
    ++context_.counters.broken_transfers;
    context_.nodes.NoteFailure(now, node);
  }
  requests_.erase(request);
  Wake();
}

}  // namespace kvtarn::client
