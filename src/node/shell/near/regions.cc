#include "node/shell/near/regions.h"

#include "base/log.h"
#include "base/probe.h"
#include "net/admission.h"

namespace kvtarn::node {
namespace {

static_assert(kLoanBytes == near::SharedMemory::kHugePageBytes);

// What these take beside their pages must fit in the node's allowance of memory.
constexpr size_t kMostRegions = 16;
constexpr size_t kMostRanksOfARegion = 256;
constexpr size_t kMostPrivateRegions = kMostRegions / 2;
// A region wants room ahead of its copies: as much again, since a rank fills half of it at most, but within
// these bounds.
constexpr uint64_t kLeastAhead = 4 << 20;
constexpr uint64_t kMostAhead = 512 << 20;
// The room that ranks which share their fetches get without having earned it, as a share of the memory.
constexpr uint64_t kLeastShare = 16;
// Ranks that have found no room ask again well within this.
constexpr Duration kWishTerm = 5s;
// What a keeper's records of one slot take. They are paid for with pages that are borrowed and left empty.
constexpr uint64_t kSlotRecordBytes = 576;
// In each step, between which the keepers get a turn.
constexpr uint64_t kPagesFreedAtOnce = 8;

constexpr Duration kPlanPeriod = 250ms;
constexpr Duration kIdlePeriod = 1h;  // Until the first client comes.
constexpr Duration kRecallPause = 2ms;

uint64_t PagesFor(uint64_t bytes) { return (bytes + kLoanBytes - 1) / kLoanBytes; }

bool IsPrivate(Scope::Level level) {
  return level == Scope::Level::kRead && !KVTARN_MUTANT("readers_share_a_region");
}

}  // namespace

struct Regions::Region {
  struct Rank {
    std::shared_ptr<near::Link> link;
    uint64_t least_bytes;
  };

  std::string pool_token;
  std::string scope;
  Scope::Level level;
  std::unique_ptr<near::SharedMemory> memory;
  Earnings earnings;
  std::optional<near::Keeper> keeper = {};
  std::map<near::RankId, Rank> ranks = {};
  Instant asked_at = Instant::min();  // By a restore.
  // The room that ranks want which it has turned away.
  uint64_t wished_bytes = 0;
  Instant wished_until = Instant::min();
  // The room in which ranks could share their largest item. Without it they use buffers of their own.
  uint64_t sharing_pages = 0;
  uint64_t wanted_pages = 0;
  uint64_t due_pages = 0;
  uint64_t pages = 0;  // That it has, from its start.
  uint64_t record_pages = 0;
  bool closed = false;
};

// Clients may outlive the node, and would keep the pages.
Regions::~Regions() {
  for (const auto& region : regions_) Close(*region);
}

void Regions::Close(Region& region) {
  region.closed = true;
  for (const auto& [id, rank] : region.ranks) rank.link->HangUp();
  region.memory->GiveBack(0, region.memory->region().slots.size());
  node_.With([&](StorageNode& node, Instant) { node.near_loan().Return(std::exchange(region.pages, 0)); });
}

bool Regions::KeepOnly(const std::vector<std::string>& pool_tokens) {
  return 0 < std::erase_if(regions_, [&](const auto& region) {
           const bool stays = pool_tokens.empty() ? region->pool_token.empty()
                                                  : std::ranges::count(pool_tokens, region->pool_token) > 0;
           if (!stays) Close(*region);
           return !stays;
         });
}

std::shared_ptr<Regions::Region> Regions::RegionFor(const near::Guest& guest) {
  const std::optional<Scope> scope = Scope::FromText(guest.credential.scope);
  if (!scope || scope->level == Scope::Level::kMonitor) return nullptr;
  // Ranks that could not meet here, or count on any room, do better with buffers of their own.
  pool_has_quotas_ = node_.With([](StorageNode& node, Instant) { return node.pool_has_quotas(); });
  if (guest.least_bytes > 0 &&
      (IsPrivate(scope->level) || MostToEarn(scope->level, pool_has_quotas_, memory_bytes_) == 0))
    return nullptr;
  size_t private_regions = 0;
  for (const auto& region : regions_) {
    if (IsPrivate(region->level)) {
      ++private_regions;
    } else if (region->pool_token == guest.pool_token && region->scope == guest.credential.scope) {
      return region->ranks.size() < kMostRanksOfARegion ? region : nullptr;
    }
  }
  if (IsPrivate(scope->level) && private_regions == kMostPrivateRegions) return nullptr;
  if (regions_.size() == kMostRegions) {
    const auto idlest = std::ranges::min_element(
        regions_, {}, [](const auto& each) { return std::pair(!each->ranks.empty(), each->asked_at); });
    if (!(*idlest)->ranks.empty()) return nullptr;
    Close(**idlest);
    regions_.erase(idlest);
  }
  auto memory = near::SharedMemory::Create(memory_bytes_ / kLoanBytes * kLoanBytes);
  if (memory.ok() && !(*memory)->MakeBoard()) memory = absl::ErrnoToStatus(errno, "fallocate");
  if (!memory.ok()) {
    KVTARN_LOG(kWarn, "cannot make a region for near copies", {"error", memory.status().ToString()});
    return nullptr;
  }
  Region& region = *regions_.emplace_back(new Region{guest.pool_token,
                                                     guest.credential.scope,
                                                     scope->level,
                                                     *std::move(memory),
                                                     {memory_bytes_, FreshSeed()}});
  near::Keeper::Hooks hooks;
  hooks.send = [&region](near::RankId rank, std::span<const near::Note> notes) {
    region.ranks.at(rank).link->Send(notes);
  };
  hooks.hit = [this, &region](const near::Item& item) {
    ++counts_.hits;
    counts_.hit_bytes += item.size_bytes;
    region.earnings.Hit(region.asked_at = Now(), item.size_bytes);
  };
  hooks.missed = [this, &region](const near::Item& item) {
    ++counts_.misses;
    if (IsObjectSize(item.size_bytes))
      region.earnings.Missed(region.asked_at = Now(), item.key, item.size_bytes,
                             region.wanted_pages * kLoanBytes);
  };
  hooks.left = [&region](const near::Item& item) { region.earnings.Left(item.key, item.size_bytes); };
  region.keeper.emplace(region.memory->region(), Timing(), std::move(hooks), IsPrivate(region.level));
  region.wanted_pages = PagesFor(kLeastAhead);
  return regions_.back();
}

// In a full node their room comes only with Puts. It is gathered while they use buffers of their own.
bool Regions::HasRoomForRanks(Region& region, uint64_t least_bytes) {
  const uint64_t bytes = std::min(least_bytes, memory_bytes_ / kLeastShare);
  const uint64_t most = node_.With([](StorageNode& node, Instant) { return node.near_loan().MostEarned(); });
  if (bytes / kLoanBytes <= most && (least_bytes == 0 || region.due_pages >= region.sharing_pages))
    return true;
  region.wished_bytes = bytes;
  region.wished_until = Now() + kWishTerm;
  return false;
}

net::Task<void> Regions::Serve(near::Guest guest, std::function<void()> stir) {
  const std::shared_ptr<void> seat =
      net::SeatLocalCaller(guest.credential.ToToken(), std::bind_front(&near::Link::Dismiss, guest.link));
  const std::shared_ptr<Region> region = seat ? RegionFor(guest) : nullptr;
  const near::RankId rank{++last_rank_};
  const bool welcome = region && HasRoomForRanks(*region, guest.least_bytes);
  if (welcome) BalanceNow();  // Its first restore then finds a limit on the board.
  const auto close_if_private = [&] {
    if (!region || !IsPrivate(region->level)) return;
    Close(*region);
    regions_.remove(region);
  };
  if (!guest.Answer(welcome ? &region->memory->file() : nullptr)) {
    close_if_private();
    if (region) stir();
    co_return;
  }
  region->ranks[rank] = {guest.link, guest.least_bytes};
  stir();
  const auto deliver = [&](std::span<const near::Note> notes) {
    if (region->closed) return;
    const bool larger = ExpectShared(*region, region->ranks.at(rank).least_bytes, notes);
    if (Expect(*region, notes) || larger) {
      BalanceNow();
      stir();
    }
    const uint64_t earned = WantOf(*region, Now()).earned;
    region->keeper->Receive(Now(), rank, notes);
    if (WantOf(*region, Now()).earned > earned || region->keeper->awaits_wipe()) stir();
  };
  co_await guest.link->ReceiveAll(deliver);
  region->keeper->Forget(rank);
  region->ranks.erase(rank);
  if (region->keeper->awaits_wipe()) stir();
  close_if_private();
}

bool Regions::Expect(Region& region, std::span<const near::Note> notes) const {
  const near::Board& board = region.memory->region().board;
  uint64_t bytes = region.keeper->used_bytes();
  for (const near::Note& note : notes) {
    const bool asks = note.kind == near::Note::Kind::kWant || note.kind == near::Note::Kind::kOffer;
    if (asks && IsObjectSize(note.item.size_bytes) && !board.Shows(note.item.key))
      bytes += near::SlotBytes(note.item.size_bytes);
  }
  const uint64_t pages =
      PagesFor(std::min(bytes + std::clamp(bytes, kLeastAhead, kMostAhead), memory_bytes_));
  const uint64_t before = region.wanted_pages;
  if (bytes > region.keeper->used_bytes()) region.wanted_pages = std::max(pages, region.pages);
  return region.wanted_pages > before && before <= region.due_pages;  // Or it would get none.
}

// A rank's window is a quarter of the region, as it is of its own buffers.
bool Regions::ExpectShared(Region& region, uint64_t least_bytes, std::span<const near::Note> notes) {
  const uint64_t before = region.sharing_pages;
  for (const near::Note& note : notes) {
    if (note.kind == near::Note::Kind::kWant && note.item.size_bytes <= least_bytes / 4 &&
        IsObjectSize(note.item.size_bytes) && !KVTARN_MUTANT("ranks_stay_in_small_region"))
      region.sharing_pages =
          std::max(region.sharing_pages, PagesFor(4 * near::SlotBytes(note.item.size_bytes)));
  }
  return region.sharing_pages > before;
}

// A token's private regions divide what it may earn.
uint64_t Regions::MostOf(const Region& region) const {
  const uint64_t most = MostToEarn(region.level, pool_has_quotas_, memory_bytes_);
  if (!IsPrivate(region.level)) return most;
  return most / std::ranges::count(regions_, region.scope, &Region::scope);
}

NearLoan::Pages Regions::WantOf(const Region& region, Instant now) const {
  uint64_t earned = std::max(region.earnings.Bytes(now), now < region.wished_until ? region.wished_bytes : 0);
  // Even while they are idle, since room that is made only once they ask comes too late for that restore.
  for (const auto& [id, rank] : region.ranks)
    earned = std::max(earned, std::min(rank.least_bytes, memory_bytes_ / kLeastShare));
  earned = std::min(earned, MostOf(region)) / kLoanBytes;
  return {std::max(std::max(region.wanted_pages, region.sharing_pages) + region.record_pages, earned),
          earned};
}

void Regions::Plan(Instant now) {
  counts_.bytes = 0;
  for (const auto& region : regions_) {
    counts_.bytes += region->keeper->used_bytes();
    const auto shares = [](const auto& rank) { return rank.second.least_bytes > 0; };
    if (now >= region->wished_until && std::ranges::none_of(region->ranks, shares)) region->sharing_pages = 0;
    const uint64_t records = region->keeper->slot_count() * kSlotRecordBytes;
    region->record_pages = std::clamp(region->record_pages, records / kLoanBytes, PagesFor(records));
  }
  std::vector<NearLoan::Pages> wanted;
  const NearLoan::Pages given = node_.With([&](StorageNode& node, Instant) {
    node.NoteNearCopies(counts_);
    pool_has_quotas_ = node.pool_has_quotas();
    const NearLoan::Evidence evidence = node.near_loan().TakeEvidence();
    double earned_bytes = 0;
    for (const auto& region : regions_) earned_bytes += static_cast<double>(region->earnings.Bytes(now));
    NearLoan::Pages sum;
    uint64_t borrowed = empty_pages_;
    for (const auto& region : regions_) {
      const double part =
          earned_bytes > 0 ? static_cast<double>(region->earnings.Bytes(now)) / earned_bytes : 1;
      const auto of = [&](uint64_t bytes) {
        return static_cast<uint64_t>(part * static_cast<double>(bytes));
      };
      region->earnings.SetDepth(node.near_loan().Depth());
      region->earnings.Charge(
          {of(evidence.arrived_bytes), of(evidence.returned_bytes), of(evidence.ssd_read_bytes)});
      wanted.push_back(WantOf(*region, now));
      borrowed += region->pages;
      sum.all += wanted.back().all;
      sum.earned += wanted.back().earned;
    }
    sum.earned = std::min(sum.earned, MostToEarnInAll(node.near_loan().Depth(), memory_bytes_) / kLoanBytes);
    const NearLoan::Pages allowed = node.near_loan().Ask(sum);
    pressed_ = borrowed > allowed.all && node.near_loan().writers_wait();
    return allowed;
  });
  const std::vector<uint64_t> shares = Divide(given, wanted);
  auto share = shares.begin();
  due_empty_pages_ = 0;
  for (const auto& region : regions_) {
    const uint64_t empty = std::min(*share, region->record_pages);
    due_empty_pages_ += empty;
    region->due_pages = std::min(*share++ - empty, memory_bytes_ / kLoanBytes);
    const bool lacks_room = MostOf(*region) == 0 || region->due_pages < region->sharing_pages;
    if (lacks_room && !KVTARN_MUTANT("ranks_stay_without_room")) DismissRanks(*region, now);
  }
}

// They meet again in buffers of their own, and want there what they had wanted here.
void Regions::DismissRanks(Region& region, Instant now) const {
  for (auto& [id, rank] : region.ranks) {
    if (rank.least_bytes == 0) continue;
    region.wished_bytes = std::min(std::exchange(rank.least_bytes, 0), memory_bytes_ / kLeastShare);
    region.wished_until = now + kWishTerm;
    rank.link->Dismiss();
  }
}

void Regions::PayForRecords() {
  if (empty_pages_ == due_empty_pages_) return;
  node_.With([&](StorageNode& node, Instant) {
    for (; empty_pages_ > due_empty_pages_; --empty_pages_) node.near_loan().Return(1);
    while (empty_pages_ < due_empty_pages_ && node.near_loan().Borrow()) ++empty_pages_;
  });
}

void Regions::Free(Region& region, uint64_t begin, uint64_t end) {
  region.memory->GiveBack(begin, end - begin);
  region.keeper->Freed(begin, end);
}

// Returns whether it has freed any.
bool Regions::Shrink(Region& region, Instant now) {
  const uint64_t limit = std::min(region.due_pages, region.pages) * kLoanBytes;
  if (limit != region.keeper->limit_bytes()) region.keeper->SetLimit(limit);
  if (region.due_pages >= region.pages) return false;
  const uint64_t kept = PagesFor(region.keeper->Recall(now, pressed_));
  const uint64_t freed =
      std::min(region.pages - std::min(region.pages, std::max(kept, region.due_pages)), kPagesFreedAtOnce);
  if (freed == 0) return false;
  region.pages -= freed;
  Free(region, region.pages * kLoanBytes, (region.pages + freed) * kLoanBytes);
  node_.With([&](StorageNode& node, Instant) { node.near_loan().Return(freed); });
  return true;
}

bool Regions::Grow(Region& region) {
  if (region.pages >= region.due_pages ||
      !node_.With([](StorageNode& node, Instant) { return node.near_loan().Borrow(); }))
    return false;
  if (!region.memory->MakePage(region.pages * kLoanBytes)) {
    region.memory->GiveBack(region.pages * kLoanBytes, kLoanBytes);
    node_.With([](StorageNode& node, Instant) { node.near_loan().Return(1); });
    return false;
  }
  region.keeper->SetLimit(++region.pages * kLoanBytes);
  return true;
}

// Making a page takes far less time than fetching its bytes again would, so restores may wait for this.
void Regions::BalanceNow() {
  const Instant until = Now() + near::Patience(Timing()) / 4;
  while (Balance() == 0s && Now() < until) continue;
}

Duration Regions::Erase() {
  if (last_rank_ == 0) return kIdlePeriod;
  if (const Instant now = Now(); now >= next_review_) {
    next_review_ = now + near::kReviewPeriod;
    const std::vector<NearQuestions::Answer> answers =
        node_.With([](StorageNode& node, Instant) { return node.near_questions().TakeAnswers(); });
    for (const auto& region : regions_) {
      for (const auto& [doubt, as_of, sighting] : answers)
        sighting ? region->keeper->Vouch(doubt, as_of, *sighting) : region->keeper->Discard(doubt);
      if (std::vector<near::Doubt> doubts = region->keeper->Review(now); !doubts.empty())
        node_.With([&](StorageNode& node, Instant) { node.near_questions().Ask(now, std::move(doubts)); });
    }
  }
  if (const Instant now = Now(); now >= next_look_for_orphans_) {
    next_look_for_orphans_ = now + near::kOrphanPeriod;
    for (const auto& region : regions_) {
      for (const auto& [id, rank] : region->ranks) {
        const bool is_done = rank.link->dismissed() && !region->keeper->IsFilling(id);
        is_done ? rank.link->HangUp() : rank.link->HangUpIfOrphaned();
      }
    }
  }
  bool wiped = false;
  for (const auto& region : regions_) wiped |= region->keeper->Wipe();
  return wiped ? 0s : next_review_ - Now();
}

Duration Regions::Balance() {
  if (last_rank_ == 0) return kIdlePeriod;
  const Instant now = Now();
  Plan(now);
  bool moved = false;
  for (const auto& region : regions_) moved |= Shrink(*region, now);
  PayForRecords();
  for (const auto& region : regions_) moved |= Grow(*region);
  if (moved) return 0s;
  bool recalling = false;
  for (const auto& region : regions_) {
    recalling |= region->due_pages < region->pages;
    // A client that was late, or means harm, may have touched pages that the region does not have.
    const uint64_t begin = region->pages * kLoanBytes, end = region->memory->region().slots.size();
    if (begin < end) Free(*region, begin, end);
  }
  return recalling ? kRecallPause : kPlanPeriod;
}

}  // namespace kvtarn::node
