#include "node/ssd/wiper.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

// Of one step.
constexpr uint64_t kMostBytes = 64 << 20;
constexpr size_t kMostExtents = 256;

constexpr size_t kMostWaiting = 65'536;
// A file system holds up a file's reads while it wipes, so a step is followed by a longer rest.
constexpr int kRestFactor = 4;

}  // namespace

void Wiper::Add(Instant due, Extent extent) {
  waiting_.push_back({due, extent});
  bytes_left_ += extent.length;
}

void Wiper::Freed(Instant now, const Extents& extents) {
  for (const Extent& extent : extents) Add(now + delay_, extent);
  if (waiting_.size() <= kMostWaiting) return;
  // The whole drive stands in for the rest. The first stays, since it may be the last such walk, which would
  // never end.
  const Instant due = waiting_[1].due;
  for (; waiting_.size() > 1; waiting_.pop_back()) bytes_left_ -= waiting_.back().extent.length;
  Add(due, {0, table_.drive(drive_).space.capacity_bytes()});
}

Extents Wiper::Next(Instant now) {
  Extents taken;
  const ExtentAllocator& space = table_.drive(drive_).space;
  // Demotions keep half of the free space.
  uint64_t room = space.Footprint(std::clamp<uint64_t>(space.free_bytes() / 2, 1, kMostBytes));
  for (size_t step = 0; step < kReplicasPerStep && due() <= now && room > 0 && taken.size() < kMostExtents;
       ++step) {
    Extent& rest = waiting_.front().extent;
    const std::optional<Extent> free = table_.LendWithin(drive_, rest, room);
    const uint64_t passed = free ? free->offset + free->length - rest.offset : rest.length;
    bytes_left_ -= passed - (free ? free->length : 0);
    rest = {rest.offset + passed, rest.length - passed};
    if (rest.length == 0) waiting_.pop_front();
    if (!free) continue;
    taken.push_back(*free);
    room -= free->length;
  }
  if (!taken.empty()) began_ = now;
  if (KVTARN_MUTANT("space_reused_under_wipe")) table_.TakeBack(drive_, taken);
  return taken;
}

void Wiper::Finished(Instant now, const Extents& extents, bool wiped) {
  if (!KVTARN_MUTANT("space_reused_under_wipe")) table_.TakeBack(drive_, extents);
  for (const Extent& extent : extents) bytes_left_ -= extent.length;
  const Duration took = now - std::exchange(began_, std::nullopt).value();
  rest_until_ = now + (wiped ? std::min(kRestFactor * took, delay_ / 10) : delay_ / 10);
  if (!wiped) Freed(now, extents);
}

}  // namespace kvtarn::node
