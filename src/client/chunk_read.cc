#include "client/chunk_read.h"

#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

// A replica is given up after this many broken connections or refusals, or at once if it is missing or bad.
constexpr int kMaxFailures = 3;
constexpr int kMaxRestarts = 4;
constexpr int kMaxRedirections = 3;

}  // namespace

ChunkRead::ChunkRead(Context& context, const HashedKey& key, uint32_t depth, BufferFor buffer_for)
    : context_(context), key_(key), depth_(depth), buffer_for_(std::move(buffer_for)) {}

void ChunkRead::Found(const wire::LookupAnswer& answer, Instant lease_until) {
  if (outcome_) return;
  if (object_ && object_->id() != answer.object().id()) {
    // The key was evicted and published again. Bytes of two Puts must never share the buffer.
    KVTARN_REACHED("client_saw_another_object_in_mid_read");
    if (stripes_out_ > 0) return NotFound(StopReason::kMiss);
    sources_.clear();
    object_.reset();
  }
  if (!object_) Begin(answer.object());
  lost_.reset();

  for (Source& source : sources_) source.listed = source.listed && source.location.relay();
  for (const wire::Location& location : answer.locations()) {
    Source* source = FindSource(ReplicaId{location.replica()});
    if (source == nullptr) source = &sources_.emplace_back(Source{location});
    source->listed = true;
    *source->location.mutable_crowding() = location.crowding();
    if (!location.relay()) source->lease_until = lease_until;
  }
  looked_since_failure_ = true;
  Reconsider();
}

void ChunkRead::NotFound(StopReason why) {
  if (!object_) return Fail(why);
  if (why != StopReason::kOverloaded) lost_ = why;
  looked_since_failure_ = true;
  Reconsider();
}

void ChunkRead::Begin(const wire::Object& object) {
  if (restarts_++ > kMaxRestarts) return Fail(last_failure_);
  if (!object_) buffer_ = buffer_for_(object.size_bytes());
  if (SizeOf(buffer_) != object.size_bytes()) return Fail(StopReason::kSize);
  object_ = object;
  Rewind();
}

void ChunkRead::Rewind() {
  wanted_ = {{0, object_->size_bytes()}};
  sum_ = {};
  for (Source& source : sources_) source.bytes_given = 0;
}

void ChunkRead::LeaveRelay(Source& source) {
  source.failures = kMaxFailures;
  ++context_.counters.relays_failed;
  if (relays_left_++ < kMaxRedirections) failed_relay_ = ReplicaId{source.location.replica()};
}

void ChunkRead::Redirected(const wire::LookupAnswer* answer) {
  failed_relay_ = {};
  if (outcome_ || answer == nullptr || answer->locations().empty()) return;
  Source* first = FindSource(ReplicaId{answer->locations(0).replica()});
  if (first == nullptr) return;
  KVTARN_REACHED("client_redirected_from_a_relay");
  // A new copy starts at the first byte, and a reader that waited further on would take it for stalled.
  if (first->location.relay() && stripes_out_ == 0) Rewind();
  std::rotate(sources_.data(), first, first + 1);
}

bool ChunkRead::Usable(const Source& source) { return source.listed && source.failures < kMaxFailures; }

const wire::Location* ChunkRead::NextSource(Instant now) const {
  if (outcome_ || wanted_.empty() || failed_relay_ != ReplicaId{}) return nullptr;
  const Source* best = nullptr;
  for (const Source& source : sources_) {
    if (!Usable(source) || now < source.rest_until) continue;
    if (!context_.health.IsSuspect(now, source.location.node())) return &source.location;
    if (best == nullptr) best = &source;
  }
  return best == nullptr ? nullptr : &best->location;
}

std::pair<ChunkRead::Stripe, ReadPart> ChunkRead::TakeStripe(const wire::Location& source,
                                                             uint64_t target_bytes) {
  // Equal stripes, and no sliver at the end. A relay gets its bytes in order, so it is read in order.
  Range& range = wanted_.back();
  if (source.relay()) target_bytes = range.length;
  const uint64_t stripes = std::max<uint64_t>(1, (range.length + target_bytes / 2) / target_bytes);
  const uint64_t blocks = (range.length / stripes + kBlockBytes - 1) / kBlockBytes;
  const Stripe stripe{ReplicaId{source.replica()}, range.offset,
                      std::min(range.length, blocks * kBlockBytes)};
  range.offset += stripe.length;
  range.length -= stripe.length;
  if (range.length == 0) wanted_.pop_back();
  ++stripes_out_;

  ReadPart part{.into = Slice(buffer_, stripe.offset, stripe.length)};
  ToWire(key_.key, part.request.mutable_key());
  part.request.set_replica(source.replica());
  part.request.set_offset(stripe.offset);
  part.request.set_length(stripe.length);
  part.request.set_depth(depth_);
  part.request.set_relay(source.relay());
  part.request.set_local(source.local());
  return {stripe, std::move(part)};
}

void ChunkRead::Finish(Instant now, const Stripe& stripe, const PartResult& result, bool cancelled) {
  --stripes_out_;
  if (outcome_) return;
  Source& source = *FindSource(stripe.replica);
  if (result.bytes > 0) {
    sum_ += result.sum;
    source.bytes_given += result.bytes;
    source.stored_sum = result.stored_sum;
  }
  if (result.bytes < stripe.length) {
    if (result.bytes > 0) KVTARN_REACHED("client_resumed_a_broken_stripe");
    wanted_.push_back({stripe.offset + result.bytes, stripe.length - result.bytes});
    if (!cancelled || result.status != wire::BROKEN) Blame(now, source, result.status);
  }
  if (wanted_.empty() && stripes_out_ == 0) Verify(now);
  Reconsider();
}

void ChunkRead::Blame(Instant now, Source& source, wire::TransferStatus status) {
  if (source.failures >= kMaxFailures) return;
  if (source.location.relay()) {
    LeaveRelay(source);
  } else if (status == wire::NO_REPLICA || status == wire::DAMAGED) {
    if (status == wire::NO_REPLICA) ++context_.counters.missing_replicas;
    source.failures = kMaxFailures;
    last_failure_ = status == wire::DAMAGED ? StopReason::kCorrupt : StopReason::kMiss;
    Complain(now, source, false);
  } else if (status == wire::BEHIND) {
    source.failures = kMaxFailures;
    last_failure_ = StopReason::kOverloaded;
  } else {
    if (now < source.rest_until) return;  // Stripes that fail together count once.
    ++source.failures;
    source.rest_until = now + context_.random.Jitter(context_.settings.timing.resend / 10 * source.failures);
    last_failure_ = status == wire::BUSY ? StopReason::kOverloaded : StopReason::kUnavailable;
  }
  looked_since_failure_ = false;
}

void ChunkRead::Verify(Instant now) {
  if (sum_ + key_.binding == FromWire(object_->checksum()) || KVTARN_MUTANT("no_checksum")) {
    outcome_ = StopReason::kNone;
    ++context_.counters.chunks_restored;
    context_.counters.bytes_restored += object_->size_bytes();
    return;
  }
  KVTARN_REACHED("client_checksum_failed");
  ++context_.counters.checksum_failures;
  last_failure_ = StopReason::kCorrupt;
  looked_since_failure_ = false;
  // If several replicas gave bytes, any may be at fault: their nodes recheck, and the next try tells.
  for (Source& source : sources_) {
    if (source.bytes_given == 0) continue;
    if (source.location.relay()) {
      LeaveRelay(source);
      continue;
    }
    const bool alone = source.bytes_given == object_->size_bytes();
    Complain(now, source, alone && source.stored_sum == sum_);
    if (alone) source.failures = kMaxFailures;
  }
  Begin(*object_);
}

void ChunkRead::Complain(Instant now, const Source& source, bool wrong_object) {
  if (now < source.lease_until) ++context_.counters.guards_fired_under_lease;
  wire::Complaint& complaint = *context_.questions.ToLeaderOf(key_.key).add_complaints();
  ToWire(key_.key, complaint.mutable_key());
  complaint.set_replica(source.location.replica());
  complaint.set_wrong_object(wrong_object);
}

void ChunkRead::Reconsider() {
  if (outcome_ || stripes_out_ > 0 || !looked_since_failure_ || std::ranges::any_of(sources_, Usable)) return;
  Fail(last_failure_ == StopReason::kCorrupt ? last_failure_ : lost_.value_or(last_failure_));
}

bool ChunkRead::WantsLookup() const {
  if (failed_relay_ != ReplicaId{}) return true;
  return object_ && !outcome_ && !looked_since_failure_ && std::ranges::none_of(sources_, Usable);
}

bool ChunkRead::LeaveIfBetterElsewhere(Instant now, const Address& node, bool begun) {
  for (Source& source : sources_) source.was_slow |= source.location.node() == node;
  return std::ranges::any_of(sources_, [&](const Source& source) {
    return Usable(source) && source.location.node() != node && !(begun && source.was_slow) &&
           !context_.health.IsSuspect(now, source.location.node());
  });
}

Instant ChunkRead::RestedAt(Instant now) const {
  Instant earliest = kNever;
  for (const Source& source : sources_) {
    if (source.rest_until > now) earliest = std::min(earliest, source.rest_until);
  }
  return earliest;
}

uint64_t ChunkRead::wanted_bytes() const {
  uint64_t bytes = 0;
  for (const Range& range : wanted_) bytes += range.length;
  return outcome_ ? 0 : bytes;
}

const wire::Crowding& ChunkRead::crowding() const {
  const wire::Crowding* least = &wire::Crowding::default_instance();
  for (const Source& source : sources_) {
    if (!Usable(source)) continue;
    const wire::Crowding& crowding = source.location.crowding();
    if (crowding.stream_bytes_per_s() == 0) return crowding;
    if (crowding.stream_bytes_per_s() > least->stream_bytes_per_s()) least = &crowding;
  }
  return *least;
}

ChunkRead::Source* ChunkRead::FindSource(ReplicaId replica) {
  const auto it =
      std::ranges::find(sources_, Raw(replica), [](auto& each) { return each.location.replica(); });
  return it == sources_.end() ? nullptr : &*it;
}

}  // namespace kvtarn::client
