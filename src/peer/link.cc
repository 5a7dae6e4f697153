#include "peer/link.h"

#include "net/clock.h"

namespace kvtarn {
namespace {

constexpr uint64_t kLongestSliceBytes = 2 << 20;
// On a capped link slices are short, so that each of hundreds of transfers is seen to advance.
constexpr uint64_t kCappedSlicesPerSecond = 500;
constexpr uint64_t kShortestSliceBytes = 32 << 10;
// An idle link saves up this much, which makes up for timers that fire late.
constexpr Duration kBurst = 10ms;

}  // namespace

Duration Throttle::Book(Instant now, uint64_t bytes) {
  const Duration cost(bytes * 1'000'000'000 / bytes_per_s_);
  Instant before = booked_until_.load(std::memory_order_relaxed);
  Instant after;
  do {
    after = std::max(before, now - kBurst) + cost;
  } while (!booked_until_.compare_exchange_weak(before, after, std::memory_order_relaxed));
  return after - now;
}

Link::Link(uint64_t cap_bytes_per_s)
    : queues_{LinkQueue(cap_bytes_per_s == 0 ? &inbound_file_ : nullptr, cap_bytes_per_s),
              LinkQueue(cap_bytes_per_s == 0 ? &outbound_file_ : nullptr, cap_bytes_per_s), LinkQueue()},
      inbound_cap_(cap_bytes_per_s),
      outbound_cap_(cap_bytes_per_s) {}

bool Link::NoteConnection(const net::Stream& stream) {
  if (net::PeerIsThisHost(stream.socket())) return true;
  if (const std::optional<Duration> round_trip = net::LeastRoundTrip(stream.socket())) {
    queues_.inbound.NoteRoundTrip(*round_trip);
    queues_.outbound.NoteRoundTrip(*round_trip);
  }
  return false;
}

Link::Path Link::From(bool same_host) {
  if (inbound_cap_.bytes_per_s() > 0) return {queues_.inbound, &inbound_cap_};
  return {queues_.From(same_host), nullptr};
}

Link::Path Link::To(bool same_host, bool own_reader) {
  if (outbound_cap_.bytes_per_s() > 0 && !own_reader) return {queues_.outbound, &outbound_cap_};
  return {queues_.To(same_host), nullptr};
}

uint64_t Link::ProvenBytesPerSecond(bool same_host) {
  const LinkQueue& outbound = To(same_host).queue;
  const uint64_t sent = outbound.rate_outdated() ? 0 : outbound.proven_bytes_per_s();
  LinkQueue& inbound = From(same_host).queue;
  inbound.Consult(Now());
  return sent > 0 && inbound.recent_bytes_per_s() > 0 ? std::max(sent, inbound.proven_bytes_per_s()) : sent;
}

Pace::Pace(Link::Path path, Priority priority, const net::Stream& stream, net::Signal signal,
           LinkQueue::Party party)
    : path_(path),
      stream_(stream),
      signal_(signal),
      place_(
          path.queue, priority, [signal]() mutable { signal.Raise(); }, party) {}

net::Task<bool> Pace::NextTurn(Instant until, uint64_t bytes) {
  // In line first, or the turn that ends here would go to somebody further back.
  place_.Join(Now(), place_time_);
  if (turn_) turn_->End(Now(), std::exchange(moved_bytes_, 0));
  turn_.reset();
  for (Instant now = Now(); !stream_.aborted(); now = Now()) {
    if (std::optional<LinkQueue::Turn> turn = place_.Take(now)) {
      turn_.emplace(*std::move(turn));
      moved_bytes_ = 0;
      booked_bytes_ = StepOf(bytes);
      turn_->Book(now, booked_bytes_);
      place_.Leave(now);
      co_return true;
    }
    if (now >= until) break;
    co_await signal_.WaitAtMost(std::min(place_.retry_at(), until) - now);
  }
  co_return false;
}

void Pace::EndTurn() {
  if (turn_) turn_->End(Now(), moved_bytes_);
  turn_.reset();
  place_.Leave(Now());
}

uint64_t Pace::slice_bytes() const {
  if (path_.cap == nullptr) return kLongestSliceBytes;
  return std::clamp(path_.cap->bytes_per_s() / kCappedSlicesPerSecond, kShortestSliceBytes,
                    kLongestSliceBytes);
}

Duration Pace::Book(uint64_t bytes) {
  moved_bytes_ += bytes;
  // A peer with a faster link asks for more than a step at a time. The rest is booked only as it moves.
  if (turn_ && moved_bytes_ > booked_bytes_) turn_->Book(Now(), moved_bytes_ - booked_bytes_);
  booked_bytes_ = std::max(booked_bytes_, moved_bytes_);
  return path_.cap != nullptr ? path_.cap->Book(Now(), bytes) : Duration::zero();
}

}  // namespace kvtarn
