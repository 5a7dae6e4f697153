#include "node/near/near_loan.h"

namespace kvtarn::node {
namespace {

// Replicas keep at least one part in so many of the memory.
constexpr uint64_t kReplicasShare = 8;
// Beside the headroom, memory that was not earned is lent only while the first share is free, and recalled
// once less than the second is. So writers seldom wait for it, and no page goes back and forth.
constexpr uint64_t kFreeToLend = 16;
constexpr uint64_t kFreeToKeep = 64;

}  // namespace

uint64_t NearLoan::Harmless() const {
  const ExtentAllocator& memory = table_.memory();
  const uint64_t there = memory.unused_bytes() + memory.lent_bytes() + rule_.RoomToDisplace();
  const uint64_t needed = writers_.waiting_bytes() + headroom_.WantedBytes() + rule_.vacated_bytes();
  return std::max(memory.ceded_bytes(), there - std::min(there, needed)) / kLoanBytes;
}

uint64_t NearLoan::MostEarned() const { return Harmless() + rule_.following_bytes() / kLoanBytes; }

NearLoan::Pages NearLoan::Allowed() const {
  const ExtentAllocator& memory = table_.memory();
  const uint64_t whole = memory.whole_bytes();
  const uint64_t lent = table_.near_pages();
  // The most that could be on loan, with so much left free beside what writers wait for.
  const auto leaving = [&](uint64_t bytes) {
    const uint64_t there = lent * kLoanBytes + memory.unused_bytes();
    return (there - std::min(there, writers_.waiting_bytes() + bytes)) / kLoanBytes;
  };
  // An object that fits the node must not be kept out by near copies.
  const uint64_t kept = std::min(whole, std::max(whole / kReplicasShare, 2 * writers_.next_bytes()));
  const uint64_t most =
      ssd_.LendsToNearCopies() ? whole - kept : std::min(whole - kept, memory.ceded_bytes());
  // In an empty node they displace nothing, and it must read as empty.
  const uint64_t earned =
      table_.size() == 0 ? 0 : std::min({wanted_.earned, wanted_.all, most / kLoanBytes, MostEarned()});
  const uint64_t headroom = headroom_.WantedBytes();
  const uint64_t firm = std::min(earned, std::max(lent, leaving(headroom / 2)));
  const uint64_t spare =
      std::clamp(lent, leaving(headroom + whole / kFreeToLend), leaving(headroom + whole / kFreeToKeep));
  return {std::min(wanted_.all, std::max(firm, spare)), earned};
}

// One page more than is on loan, so that room is made for the next. A drive that cannot keep up would have
// objects evicted for it.
void NearLoan::Cede() {
  const bool grows = !ssd_.behind() && !ssd_.stalled();
  const uint64_t pages = std::min({told_.earned, table_.near_pages() + grows, MostEarned()});
  rule_.Follow((pages - std::min(pages, Harmless())) * kLoanBytes);
  const uint64_t bytes = pages * kLoanBytes;
  needs_poll_ |= bytes != table_.memory().ceded_bytes();
  table_.CedeMemory(bytes);
}

NearLoan::Pages NearLoan::Ask(Pages wanted) {
  in_use_ = true;
  wanted_ = wanted;
  told_ = Allowed();
  Cede();
  return told_;
}

uint64_t NearLoan::Depth() const {
  uint64_t bytes = table_.memory().whole_bytes();
  for (size_t i = 0; i < ssd_.drive_count(); ++i) {
    const auto drive = static_cast<DriveId>(i);
    if (ssd_.store(drive).in_service() && !ssd_.store(drive).full()) bytes += table_.CapacityOf(drive);
  }
  return bytes / table_.memory().whole_bytes();
}

bool NearLoan::Borrow() {
  if (table_.near_pages() >= Allowed().all || !table_.LendNearPage()) return false;
  Cede();
  return true;
}

void NearLoan::Return(uint64_t pages) {
  for (; pages > 0; --pages) table_.TakeBackNearPage();
  Cede();
  needs_poll_ = true;
}

void NearLoan::Poll() {
  if (!in_use_) return;
  const Pages before = std::exchange(told_, Allowed());
  Cede();
  needs_poll_ = false;
  if (told_ != before && changed_) changed_();
}

void NearLoan::Arrived(const Object& object) {
  if (!in_use_) return;
  evidence_.arrived_bytes += object.piece_bytes();
  for (uint32_t place = 0; object.has_list() && place < object.key_count(); ++place) {
    if (left_.Has(object.KeyAt(place))) evidence_.returned_bytes += object.stride();
  }
}

void NearLoan::Left(const Object& object) {
  for (uint32_t place = 0; in_use_ && object.has_list() && place < object.key_count(); ++place)
    left_.Add(object.KeyAt(place), object.stride());
}

}  // namespace kvtarn::node
