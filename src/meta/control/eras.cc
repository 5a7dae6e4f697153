#include "meta/control/eras.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kUnknownPlace = 0;
constexpr uint32_t kPlaceOfEarliest = 1;
constexpr uint32_t kFirstListedPlace = 2;

}  // namespace

Eras::Eras(uint64_t floor, std::vector<Era> by_rank, std::vector<uint64_t> gaps,
           std::vector<Overtaken> overtaken)
    : floor_(floor), by_rank_(std::move(by_rank)), gaps_(std::move(gaps)), overtaken_(std::move(overtaken)) {
  Reindex();
}

void Eras::Reindex() {
  index_of_.clear();
  for (uint32_t i = 0; i < by_rank_.size(); ++i) index_of_[by_rank_[i].base] = i;
}

const Eras::Era* Eras::Find(uint64_t version) const {
  const auto found = index_of_.find(BaseOf(version));
  return found == index_of_.end() ? nullptr : &by_rank_[found->second];
}

Rank Eras::RankOf(uint64_t version) const {
  if (version == 0 || KVTARN_MUTANT("eras_ranked_by_number")) return {kUnknownPlace, version};
  const Era* era = Find(version);
  // The last era to be forgotten may have had lost versions beyond the floor.
  if (era == nullptr && NumberOf(version) <= NumberOf(floor_)) {
    const auto found = std::ranges::find(overtaken_, BaseOf(version), &Overtaken::base);
    if (found == overtaken_.end()) return {kPlaceOfEarliest, version};
    const auto turn = static_cast<uint64_t>(found - overtaken_.begin() + 1);
    return {kPlaceOfEarliest, found->follows, turn << kCountBits | (version & kMaxCount)};
  }
  if (era == nullptr) {
    const auto gap = std::ranges::lower_bound(gaps_, version);
    if (gap != gaps_.end()) era = Find(*gap);
  }
  if (era == nullptr) return {kUnknownPlace, version};
  return {kFirstListedPlace + static_cast<uint32_t>(era - by_rank_.data()), version};
}

bool Eras::IsForgotten(uint64_t version) const {
  return NumberOf(version) > 0 && version <= floor_ && Find(version) == nullptr;
}

bool Eras::IsOwn(uint64_t version) const {
  const Era* era = Find(version);
  return era != nullptr ? version - era->base <= era->kept : version <= floor_;
}

bool Eras::IsGivenBack(uint64_t version) const {
  const Era* era = Find(version);
  return era != nullptr && version - era->base <= era->given_back;
}

uint64_t Eras::StampOf(uint64_t version) const {
  const Era* era = Find(version);
  return era != nullptr && version - era->base == era->kept ? era->last_stamp : 0;
}

// An unknown era followed one with a lower number, and nothing more can be said of it.
uint64_t Eras::FirstAfter(uint64_t version) const {
  const Rank rank = RankOf(version);
  const auto first = std::ranges::find_if(by_rank_, [&](const Era& era) {
    if (era.kept == 0) return false;
    return rank.place == kUnknownPlace ? NumberOf(era.base) >= NumberOf(version)
                                       : RankOf(era.base).place > rank.place;
  });
  return first == by_rank_.end() ? 0 : first->base;
}

uint64_t Eras::Begin(uint64_t last, uint64_t last_stamp, uint64_t past, uint64_t random) {
  if (by_rank_.empty()) {
    floor_ = last;
  } else {
    KVTARN_CHECK(by_rank_.back().base == BaseOf(last) && last != BaseOf(last));
    by_rank_.back().kept = static_cast<uint32_t>(last & kMaxCount) - KVTARN_MUTANT("era_ends_early");
    // An era's first version has its random tag, so no other swap can have taken that number.
    if (by_rank_.back().kept > 1) by_rank_.back().last_stamp = last_stamp;
  }
  const uint64_t number = NumberOf(std::max(last, past)) + 1;
  const uint64_t base = (number << kTagBits | random % (uint64_t{1} << kTagBits)) << kCountBits;
  KVTARN_CHECK(base > last);
  by_rank_.push_back({.base = base, .kept = kMaxCount});
  ForgetEarliest();
  Reindex();
  return base;
}

void Eras::ForgetEarliest() {
  if (by_rank_.size() <= Remembered().eras) return;
  const auto first_kept = by_rank_.end() - static_cast<ptrdiff_t>(Remembered().eras);
  for (auto era = by_rank_.begin(); era != first_kept; ++era) {
    if (era->base < floor_ && !KVTARN_MUTANT("forgotten_era_loses_rank"))
      overtaken_.push_back({era->base, floor_});
    // A lost version that stayed above the floor would count as unknown again, and so rank lowest.
    floor_ = std::max(floor_, era->base + std::max(era->kept, era->given_back));
  }
  by_rank_.erase(by_rank_.begin(), first_kept);
  std::erase_if(gaps_, [&](uint64_t gap) { return gap <= floor_; });
}

std::vector<Eras::Era>::iterator Eras::BridgeGap(const Eras& other, uint64_t restored) {
  if (other.floor_ <= floor_ || NumberOf(other.floor_) == 0 || KVTARN_MUTANT("gap_ranks_first"))
    return by_rank_.begin();
  const auto listed = std::ranges::find(by_rank_, BaseOf(other.floor_), &Era::base);
  if (listed != by_rank_.end()) return std::min(listed + 1, by_rank_.end() - 1);
  const auto after = std::find_if(by_rank_.begin(), by_rank_.end() - 1, [&](const Era& era) {
    return era.base == restored || era.base > other.floor_;
  });
  gaps_.insert(std::ranges::lower_bound(gaps_, other.floor_), other.floor_);
  const Era last_forgotten{.base = BaseOf(other.floor_),
                           .given_back = static_cast<uint32_t>(other.floor_ & kMaxCount)};
  return by_rank_.insert(after, last_forgotten) + 1;
}

void Eras::GiveBack(const Eras& other, uint64_t last, uint64_t restored) {
  auto next = BridgeGap(other, restored);  // Just after the other's previous era.
  for (const Era& theirs : other.by_rank_) {
    auto ours = std::ranges::find(by_rank_, theirs.base, &Era::base);
    if (ours == by_rank_.end() && theirs.base < floor_) continue;
    if (ours == by_rank_.end()) ours = by_rank_.insert(next, {.base = theirs.base});
    const uint32_t reached = theirs.base == BaseOf(last) ? static_cast<uint32_t>(last & kMaxCount)
                                                         : std::max(theirs.kept, theirs.given_back);
    if (reached > ours->kept) ours->given_back = std::max(ours->given_back, reached);
    next = std::min(ours + 1, by_rank_.end() - 1);  // The newest era stays the last.
  }
  Reindex();
}

}  // namespace kvtarn::meta
