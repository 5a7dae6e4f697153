// A node's regions of near copies, and the pages that they have borrowed.
//
// Whoever maps a region can read and write all of it. Holders of a token that may write share one, since they
// could store any bytes under its keys anyway. A client whose token may only read gets one to itself.
//
// A page is borrowed before it is made, and freed before it is returned, so the node never has more than its
// memory. Everything here is on the thread of near_server.h.
#pragma once

#include <list>

#include "near/keeper.h"
#include "near/meeting.h"
#include "near/shared_memory.h"
#include "node/near/shares.h"
#include "node/shell/shared_node.h"

namespace kvtarn::node {

class Regions {
 public:
  struct Region;

  Regions(SharedNode& node, uint64_t memory_bytes) : node_(node), memory_bytes_(memory_bytes) {}
  Regions(const Regions&) = delete;
  ~Regions();

  // Answers the guest, and serves it until either side hangs up.
  net::Task<void> Serve(near::Guest guest, std::function<void()> stir);
  // Closes the regions of the other tokens. Returns whether there were any.
  bool KeepOnly(const std::vector<std::string>& pool_tokens);

  // Drops the copies of what the pool no longer has, and wipes a little. Returns how soon to call it again.
  Duration Erase();
  // Moves a few pages to where they belong. Returns how soon to call it again.
  Duration Balance();

 private:
  std::shared_ptr<Region> RegionFor(const near::Guest& guest);
  // For a guest whose ranks share their fetches.
  bool HasRoomForRanks(Region& region, uint64_t least_bytes);
  uint64_t MostOf(const Region& region) const;
  void Close(Region& region);
  // Notes that the region is about to be asked for these items. Returns whether it wants more pages for that.
  bool Expect(Region& region, std::span<const near::Note> notes) const;
  // The same for the room in which a rank that has given `least_bytes` could share them.
  static bool ExpectShared(Region& region, uint64_t least_bytes, std::span<const near::Note> notes);
  NearLoan::Pages WantOf(const Region& region, Instant now) const;
  void BalanceNow();
  void Plan(Instant now);
  void DismissRanks(Region& region, Instant now) const;
  void PayForRecords();
  static void Free(Region& region, uint64_t begin, uint64_t end);
  bool Shrink(Region& region, Instant now);
  bool Grow(Region& region);

  SharedNode& node_;
  const uint64_t memory_bytes_;
  std::list<std::shared_ptr<Region>> regions_;
  bool pool_has_quotas_ = true;
  bool pressed_ = false;      // Puts wait, and the regions have more pages than they are given.
  uint64_t empty_pages_ = 0;  // Borrowed for the keepers' records.
  uint64_t due_empty_pages_ = 0;
  uint64_t last_rank_ = 0;
  Instant next_review_{};
  Instant next_look_for_orphans_{};
  NearCounts counts_;
};

}  // namespace kvtarn::node
