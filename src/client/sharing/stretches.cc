#include "client/sharing/stretches.h"

#include "base/check.h"

namespace kvtarn::client::sharing {
namespace {

// After so many that are too short, the longest is taken.
constexpr int kMostTried = 16;

}  // namespace

std::optional<uint64_t> Stretches::Find(uint64_t hand, uint64_t bytes) const {
  if (by_length_.empty() || by_length_.rbegin()->first < bytes) return std::nullopt;
  auto next = begin_by_end_.upper_bound(hand);
  for (int tried = 0; tried < kMostTried; ++tried, ++next) {
    if (next == begin_by_end_.end()) {
      next = begin_by_end_.begin();
      hand = 0;
    }
    const uint64_t begin = std::max(next->second, hand);
    if (begin + bytes <= next->first) return begin;
  }
  return by_length_.rbegin()->second;
}

void Stretches::Take(uint64_t begin, uint64_t end) {
  const auto around = begin_by_end_.lower_bound(end);
  KVTARN_CHECK(around != begin_by_end_.end() && around->second <= begin);
  const uint64_t limit = around->first;
  Insert(Erase(limit), begin);
  Insert(end, limit);
}

void Stretches::GiveBack(uint64_t begin, uint64_t end) {
  if (begin_by_end_.contains(begin)) begin = Erase(begin);
  if (const auto next = begin_by_end_.upper_bound(end); next != begin_by_end_.end() && next->second == end) {
    end = next->first;
    Erase(end);
  }
  Insert(begin, end);
}

void Stretches::Insert(uint64_t begin, uint64_t end) {
  if (begin == end) return;
  begin_by_end_.emplace(end, begin);
  by_length_.emplace(end - begin, begin);
}

uint64_t Stretches::Erase(uint64_t end) {
  const uint64_t begin = begin_by_end_.extract(end).mapped();
  by_length_.erase({end - begin, begin});
  return begin;
}

}  // namespace kvtarn::client::sharing
