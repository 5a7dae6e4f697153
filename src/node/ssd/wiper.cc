#include "node/ssd/wiper.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

// A step takes so many bytes or this share of the free space, whichever is more. The evictor must hardly
// miss it.
constexpr uint64_t kStepBytes = 64 << 20;
constexpr uint64_t kStepsOfFreeSpace = 64;
constexpr size_t kMostExtents = 256;

// A file system holds up a file's reads while it wipes, so a step is followed by a longer rest. But a pass
// that has lasted for a part of a period goes on without rests, unless it has to overwrite.
constexpr int kRestFactor = 4;
constexpr int kPartsOfPeriod = 5;

}  // namespace

void Wiper::Opened(Instant now) {
  whole_drive_.left.Include(0, table_.drive(drive_).space.capacity_bytes());
  whole_drive_.begins = now + 2 * period_;
}

void Wiper::Freed(Instant now, const Extents& extents) {
  if (fresh_.total_bytes() + waiting_.total_bytes() == 0) next_period_ = now + period_;
  for (const Extent& extent : extents) fresh_.Include(extent.offset, extent.offset + extent.length);
}

Instant Wiper::NextPeriod() const {
  return freed_.left.total_bytes() > 0 || fresh_.total_bytes() + waiting_.total_bytes() == 0 ? kNever
                                                                                             : next_period_;
}

Instant Wiper::due() const {
  if (!lent_.empty()) return kNever;
  return std::max(rest_until_, std::min({freed_.due(), whole_drive_.due(), NextPeriod()}));
}

uint64_t Wiper::bytes_left() const {
  uint64_t bytes = fresh_.total_bytes() + waiting_.total_bytes() + freed_.left.total_bytes() +
                   whole_drive_.left.total_bytes();
  for (const Extent& extent : lent_) bytes += extent.length;
  return bytes;
}

bool Wiper::JoinYounger() {
  const uint64_t begin = freed_.left.First().value().second;
  const uint64_t end = std::max(fresh_.EndAround(begin), waiting_.EndAround(begin));
  if (end == begin) return false;
  fresh_.Take(begin, end);
  waiting_.Take(begin, end);
  freed_.left.Include(begin, end);
  return true;
}

Extents Wiper::Next(Instant now) {
  if (now < due()) return {};
  if (now >= NextPeriod()) {
    freed_ = {std::exchange(waiting_, std::exchange(fresh_, {})), now};
    next_period_ = now + period_;
  }
  if (Pass* other = pass_ == &freed_ ? &whole_drive_ : &freed_; other->due() <= now) pass_ = other;

  const ExtentAllocator& space = table_.drive(drive_).space;
  const uint64_t most = std::max(kStepBytes, space.free_bytes() / kStepsOfFreeSpace);
  // Demotions keep half of the free space.
  uint64_t room = space.Footprint(std::clamp<uint64_t>(space.free_bytes() / 2, 1, most));
  for (size_t step = 0;
       step < kReplicasPerStep && pass_->due() <= now && room > 0 && lent_.size() < kMostExtents; ++step) {
    const auto [begin, end] = pass_->left.First().value();
    if (pass_ == &freed_ && end - begin < room && JoinYounger()) continue;
    const std::optional<Extent> free = table_.LendWithin(drive_, {begin, end - begin}, room);
    pass_->left.Take(begin, free ? free->offset + free->length : end);
    if (!free) continue;
    lent_.push_back(*free);
    room -= free->length;
  }
  began_ = now;
  if (KVTARN_MUTANT("space_reused_under_wipe")) table_.TakeBack(drive_, lent_);
  return lent_;
}

void Wiper::Finished(Instant now, const Zeroing& zeroing) {
  KVTARN_INVARIANT(!lent_.empty() && zeroing.passed_bytes > 0);
  if (!KVTARN_MUTANT("space_reused_under_wipe")) table_.TakeBack(drive_, lent_);
  uint64_t passed_bytes = zeroing.passed_bytes;
  for (const Extent& extent : lent_) {
    const uint64_t passed = std::min(passed_bytes, extent.length);
    passed_bytes -= passed;
    if (!zeroing.status.ok()) Freed(now, {{extent.offset, passed}});
    pass_->left.Include(extent.offset + passed, extent.offset + extent.length);
  }
  lent_.clear();
  const Duration longest_rest = period_ / kPartsOfPeriod;
  if (!zeroing.status.ok()) {
    rest_until_ = now + longest_rest;
  } else if (zeroing.overwrote || now < pass_->begins + longest_rest) {
    rest_until_ = now + std::min(kRestFactor * (now - began_), longest_rest);
  }
}

}  // namespace kvtarn::node
