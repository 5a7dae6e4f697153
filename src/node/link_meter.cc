#include "node/link_meter.h"

#include <algorithm>
#include <vector>

namespace kvtarn::node {
namespace {

// A transfer that has not advanced for this long takes nothing from the others.
constexpr Duration kStalled = 1s;
constexpr int kLeastCrowd = 4;
constexpr double kLeastShareOfLink = 0.25;
// Fewer bytes measure the round trip and the buffers, not the link.
constexpr uint64_t kStretchBytes = 3 << 20;

}  // namespace

LinkMeter::Gauge::~Gauge() {
  if (!used_) return;
  const std::lock_guard sampling(meter_.sampling_mutex_);
  meter_.Count(*this, read_());
  const std::lock_guard lock(meter_.mutex_);
  meter_.active_.erase(this);
}

void LinkMeter::Gauge::Begin(Instant now) {
  const std::lock_guard lock(meter_.mutex_);
  used_ = open_ = true;
  advanced_at_ = now;
  meter_.active_.insert(this);
  if (meter_.open_++ == 0) meter_.opened_at_ = now;
}

void LinkMeter::Gauge::End(Instant now) {
  const std::lock_guard lock(meter_.mutex_);
  open_ = false;
  if (--meter_.open_ == 0) meter_.busy_ += std::max(now - meter_.opened_at_, Duration{});
}

uint64_t LinkMeter::Count(Gauge& gauge, const net::Traffic& traffic) {
  const uint64_t more = traffic.bytes - std::min(traffic.bytes, gauge.counted_bytes_);
  gauge.counted_bytes_ += more;
  bytes_ += more;
  return more;
}

LinkMeter::Reading LinkMeter::Sample(Instant now, uint64_t link_bytes_per_s) {
  const std::lock_guard sampling(sampling_mutex_);
  std::unique_lock lock(mutex_);
  const std::vector<Gauge*> gauges(active_.begin(), active_.end());
  if (open_ > 0 && now > opened_at_) busy_ += now - std::exchange(opened_at_, now);
  const Duration busy = std::exchange(busy_, {});
  lock.unlock();

  int streams = 0;
  for (Gauge* gauge : gauges) {
    const net::Traffic traffic = gauge->read_();
    const std::lock_guard again(mutex_);
    if (Count(*gauge, traffic) > 0) gauge->advanced_at_ = now;
    if (gauge->open_ || traffic.pending) {
      streams += now - gauge->advanced_at_ < kStalled;
    } else if (gauge->advanced_at_ < now) {
      active_.erase(gauge);
    }
  }

  const uint64_t bytes = std::exchange(bytes_, 0);
  NoteSpeed(bytes, busy);
  // Quick to rise and slow to fall, so that a moment without a core is not taken for a crowd.
  const double latest = static_cast<double>(bytes) / ToSeconds(now - std::exchange(sampled_at_, now) + 1ns);
  recent_bytes_per_s_ = std::max(latest, (3 * recent_bytes_per_s_ + latest) / 4);

  Reading reading{.active = !gauges.empty(), .bytes_per_s = std::ranges::max(speeds_)};
  const bool full = recent_bytes_per_s_ >= kLeastShareOfLink * static_cast<double>(link_bytes_per_s);
  crowded_since_ = streams >= kLeastCrowd && full ? std::min(crowded_since_, now) : kNever;
  if (now > crowded_since_) {
    reading.crowding.set_stream_bytes_per_s(static_cast<uint64_t>(recent_bytes_per_s_) / streams);
    reading.crowding.set_lasted_us(ToMicros(now - crowded_since_));
  }
  return reading;
}

void LinkMeter::NoteSpeed(uint64_t bytes, Duration busy) {
  stretch_bytes_ += bytes;
  stretch_busy_ += busy;
  if (stretch_bytes_ < kStretchBytes || stretch_busy_ == 0s) return;
  speeds_[stretches_++ % speeds_.size()] = static_cast<uint64_t>(
      static_cast<double>(std::exchange(stretch_bytes_, 0)) / ToSeconds(std::exchange(stretch_busy_, {})));
}

}  // namespace kvtarn::node
