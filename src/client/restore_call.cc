#include "client/restore_call.h"

#include "base/probe.h"
#include "client/lookup_call.h"
#include "wire/convert.h"

namespace kvtarn::client {

RestoreCall::RestoreCall(Context& context, Instant now, Instant deadline, RestoreRequest request,
                         std::function<void(ReadResult)> done)
    : Call(context, deadline),
      started_at_(now),
      wait_until_(now + std::min(request.wait, (deadline - now) / 2)),
      buffer_bytes_(request.buffer_bytes),
      past_gaps_(request.past_gaps),
      objects_(std::move(request.objects)),
      done_(std::move(done)),
      on_ready_(std::move(request.on_ready)),
      lookups_(request.keys.size()),
      reads_(
          context, chunks_,
          {.id = context.random.Next(), .began_at = now, .deadline = deadline, .optional = request.optional},
          [this](size_t chunk) {
            agenda_.Add(chunk);
            Wake();
          }),
      failed_from_(request.keys.size()) {
  chunks_.reserve(request.keys.size());
  for (uint32_t i = 0; i < request.keys.size(); ++i) {
    chunks_.emplace_back(context, request.keys[i], i, std::move(request.buffers[i]));
  }
}

void RestoreCall::Expire(StopReason why) {
  // Those behind a gap stop for the gap's reason.
  while (const std::optional<size_t> chunk = agenda_.Take(deadline())) {
    if (chunks_[*chunk].outcome()) Review(deadline(), *chunk);
  }
  FailFrom(settled_, why);
}

Instant RestoreCall::Advance(Instant now) {
  reads_.Watch(now);
  while (const std::optional<size_t> chunk = agenda_.Take(now)) Review(now, *chunk);
  Settle();
  reads_.Ask(now, readable_);
  if (now >= renew_at_) RenewLeases(now);

  if (settled_ == chunks_.size() && (reads_.idle() || KVTARN_MUTANT("call_ends_before_its_transfers"))) {
    Report(now);
    return kNever;
  }
  return std::min({agenda_.next_at(), renew_at_, reads_.watch_at()});
}

void RestoreCall::Review(Instant now, size_t chunk) {
  const ChunkRead& read = chunks_[chunk];
  reads_.Review(chunk);
  if (const std::optional<StopReason> outcome = read.outcome()) {
    context_.pending_requests.Withdraw(lookups_[chunk].unanswered);
    if (outcome != StopReason::kNone && !past_gaps_) FailFrom(chunk, *outcome);
    return;
  }
  agenda_.Add(chunk, read.RestedAt(now));
  const Lookup& lookup = lookups_[chunk];
  if (lookup.unanswered == Tag{} && (read.WantsLookup() || now >= lookup.again_at))
    LookUp(now, chunk, LeaseTerm(now));
}

void RestoreCall::FailFrom(size_t first, StopReason why) {
  while (failed_from_ > first) {
    chunks_[--failed_from_].Fail(why);
    reads_.Review(failed_from_);
    context_.pending_requests.Withdraw(lookups_[failed_from_].unanswered);
  }
}

void RestoreCall::Settle() {
  while (readable_ < chunks_.size() && (past_gaps_ || chunks_[readable_].found())) ++readable_;
  while (settled_ < chunks_.size() && chunks_[settled_].outcome()) ++settled_;
  const size_t announced = ready_;
  while (ready_ < settled_ && chunks_[ready_].outcome() == StopReason::kNone) ++ready_;
  if (ready_ > announced && on_ready_) on_ready_(ready_);
}

void RestoreCall::Report(Instant now) {
  KVTARN_INVARIANT(std::ranges::count(lookups_, Tag{}, &Lookup::unanswered) == std::ssize(lookups_));
  std::vector<StopReason> outcomes;
  outcomes.reserve(chunks_.size());
  for (const ChunkRead& read : chunks_) outcomes.push_back(*read.outcome());
  ReadResult result = Summarise(outcomes);
  ++context_.counters.restores[static_cast<size_t>(result.stopped_by)];
  context_.counters.restore_microseconds += ToMicros(now - started_at_);
  End();
  done_(std::move(result));
}

bool RestoreCall::IsAnotherObject(size_t chunk, const Answer& answer) const {
  const auto* found = std::get_if<const wire::LookupAnswer*>(&answer);
  return !objects_.empty() && found != nullptr && ObjectId{(*found)->object().id()} != objects_[chunk];
}

// ---- Leases ----

// All its chunks are looked up together, which is one frame for each metadata server.
void RestoreCall::RenewLeases(Instant now) {
  renew_at_ = kNever;
  if (settled_ == chunks_.size()) return;
  const Duration term = LeaseTerm(now);
  for (size_t chunk = settled_; chunk < failed_from_; ++chunk) {
    if (!chunks_[chunk].outcome() && lookups_[chunk].unanswered == Tag{}) LookUp(now, chunk, term);
  }
  // The last lookups are still unanswered.
  if (renew_at_ == kNever) renew_at_ = now + timing().restore_lease / 2;
}

// A term that most restores do not outlast: twice what the link needs for this one. If it is slower than
// that, each renewal lasts as long as it has taken so far, so that a slow pool is not asked ever more.
Duration RestoreCall::LeaseTerm(Instant now) const {
  const uint64_t bytes = chunks_[settled_].found() ? reads_.lacking_bytes() : buffer_bytes_;
  const uint64_t rate = context_.mover.inbound().bytes_per_s;
  const Duration alone = rate == 0 ? 0s : FromMicros(bytes * 1'000'000 / rate);
  const Duration expected = std::min(std::max(2 * alone, now - started_at_), deadline() - now);
  return std::min(std::max(expected, timing().restore_lease), timing().max_lease);
}

void RestoreCall::LookUp(Instant now, size_t chunk, Duration term) {
  ChunkRead& read = chunks_[chunk];
  const ReplicaId failed_relay = read.failed_relay();
  const auto write = [this, &read, chunk, failed_relay, term](uint64_t tag, wire::Message& batch) {
    batch.set_lookups_under_way(true);
    wire::Lookup& lookup = *batch.add_lookups();
    lookup.set_tag(tag);
    ToWire(read.key(), lookup.mutable_key());
    lookup.set_term_us(ToMicros(term));
    lookup.set_will_read(!read.found() || failed_relay != ReplicaId{});
    lookup.set_failed_relay(Raw(failed_relay));
    lookup.set_local_node(context_.settings.local_node);
    lookup.set_waiting(lookups_[chunk].again_at != kNever);
  };
  // A lookup can reach the leader before the claim of a Put that this client began earlier.
  const bool own_put = context_.open_puts.contains(read.key());
  // The lease counts from before we asked (R5).
  const auto listen = [this, &read, chunk, own_put, failed_relay, lease_until = now + term](Instant then,
                                                                                            Answer answer) {
    context_.pending_requests.Withdraw(lookups_[chunk].unanswered);
    if (IsAnotherObject(chunk, answer)) answer = NoAnswer::kUnreachable;
    if (WaitsForWriter(then, chunk, answer, own_put)) return Wake();
    const StopReason outcome = OutcomeOf(read.key(), answer);
    const auto* hit = outcome == StopReason::kNone ? std::get<const wire::LookupAnswer*>(answer) : nullptr;
    if (hit != nullptr) {
      read.Found(*hit, lease_until);
    } else {
      read.NotFound(outcome);
    }
    if (failed_relay != ReplicaId{}) read.Redirected(hit);
    agenda_.Add(chunk);
    Wake();
  };
  lookups_[chunk].unanswered = context_.pending_requests.Ask(now, read.key(), write, listen);
  renew_at_ = std::min(renew_at_, now + term * 2 / 3);
}

// It asks again ever less often. The chunks that one frame has answered for are asked for again in one.
bool RestoreCall::WaitsForWriter(Instant now, size_t chunk, const Answer& answer, bool own_put) {
  const auto* found = std::get_if<const wire::LookupAnswer*>(&answer);
  Instant& again_at = lookups_[chunk].again_at = kNever;
  const bool being_written =
      found != nullptr && ((*found)->being_written() ||
                           (own_put && OutcomeOf(chunks_[chunk].key(), answer) == StopReason::kMiss));
  if (!being_written || chunks_[chunk].found() || now >= wait_until_) return false;
  KVTARN_REACHED("restore_waits_for_a_put");
  const Duration pause = std::clamp((now - started_at_) / 4, timing().resend / 20, timing().resend);
  again_at = std::min(now + pause, wait_until_);
  agenda_.Add(chunk, again_at);
  return true;
}

}  // namespace kvtarn::client
