#include "meta/control/eras.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kUnknownPlace = 0;
constexpr uint32_t kPlaceOfEarliest = 1;
constexpr uint32_t kFirstListedPlace = 2;
// Every swap carries the eras twice, and a stamp adds two thirds to the size of one.
constexpr ptrdiff_t kMostStamped = 256;

}  // namespace

Eras::Eras(uint64_t floor, std::vector<Era> by_rank) : floor_(floor), by_rank_(std::move(by_rank)) {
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
  if (const Era* era = Find(version))
    return {kFirstListedPlace + static_cast<uint32_t>(era - by_rank_.data()), version};
  return {version <= floor_ || NumberOf(version) == 0 ? kPlaceOfEarliest : kUnknownPlace, version};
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
    by_rank_.back().last_stamp = last_stamp;
  }
  const uint64_t number = NumberOf(std::max(last, past)) + 1;
  const uint64_t base = (number << kTagBits | random % (uint64_t{1} << kTagBits)) << kCountBits;
  KVTARN_CHECK(base > last);
  by_rank_.push_back({.base = base, .kept = kMaxCount});
  for (ptrdiff_t i = 0; i < std::ssize(by_rank_) - kMostStamped; ++i) by_rank_[i].last_stamp = 0;
  ForgetEarliest();
  Reindex();
  return base;
}

void Eras::ForgetEarliest() {
  if (by_rank_.size() <= kMostKept) return;
  const auto first_kept = by_rank_.end() - kMostKept;
  // A lost version that stayed above the floor would count as unknown again, and so rank lowest.
  for (auto era = by_rank_.begin(); era != first_kept; ++era)
    floor_ = std::max(floor_, era->base + std::max(era->kept, era->given_back));
  by_rank_.erase(by_rank_.begin(), first_kept);
}

void Eras::GiveBack(const Eras& other, uint64_t last) {
  auto next = by_rank_.begin();  // Just after the other's previous era.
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
