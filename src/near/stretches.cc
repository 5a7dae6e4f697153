#include "near/stretches.h"

namespace kvtarn::near {

std::optional<uint64_t> Stretches::BestFit(uint64_t bytes) const {
  const auto fit = by_length_.lower_bound({bytes, 0});
  return fit == by_length_.end() ? std::nullopt : std::optional(fit->second);
}

std::optional<uint64_t> Stretches::FitAround(uint64_t offset, uint64_t bytes) const {
  const auto around = begin_by_end_.upper_bound(offset);
  if (around == begin_by_end_.end() || around->second > offset || around->first - around->second < bytes)
    return BestFit(bytes);
  return std::min(offset, around->first - bytes);
}

std::optional<std::pair<uint64_t, uint64_t>> Stretches::First() const {
  if (begin_by_end_.empty()) return std::nullopt;
  return std::pair(begin_by_end_.begin()->second, begin_by_end_.begin()->first);
}

uint64_t Stretches::EndAround(uint64_t offset) const {
  const auto around = begin_by_end_.upper_bound(offset);
  return around == begin_by_end_.end() || around->second > offset ? offset : around->first;
}

void Stretches::Take(uint64_t begin, uint64_t end) {
  while (begin < end) {
    const auto next = begin_by_end_.upper_bound(begin);
    if (next == begin_by_end_.end() || next->second >= end) return;
    const uint64_t to = next->first;
    Insert(Erase(to), begin);
    Insert(end, to);
    begin = to;
  }
}

void Stretches::GiveBack(uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  if (begin_by_end_.contains(begin)) begin = Erase(begin);
  if (const auto next = begin_by_end_.upper_bound(end); next != begin_by_end_.end() && next->second == end) {
    end = next->first;
    Erase(end);
  }
  Insert(begin, end);
}

void Stretches::Include(uint64_t begin, uint64_t end) {
  Take(begin, end);
  GiveBack(begin, end);
}

std::optional<std::pair<uint64_t, uint64_t>> Stretches::FirstWithin(uint64_t begin, uint64_t end) const {
  const auto next = begin_by_end_.upper_bound(begin);
  if (next == begin_by_end_.end() || std::max(next->second, begin) >= end) return std::nullopt;
  return std::pair(std::max(next->second, begin), std::min(next->first, end));
}

void Stretches::Insert(uint64_t from, uint64_t to) {
  if (from >= to) return;
  begin_by_end_.emplace(to, from);
  by_length_.emplace(to - from, from);
  total_bytes_ += to - from;
}

uint64_t Stretches::Erase(uint64_t end) {
  const uint64_t begin = begin_by_end_.extract(end).mapped();
  by_length_.erase({end - begin, begin});
  total_bytes_ -= end - begin;
  return begin;
}

}  // namespace kvtarn::near
