#include "meta/leader/writes/waiters.h"

#include "base/check.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxWaitersPerKey = 4'096;

}  // namespace

void Waiters::Add(const Key& awaited, Writer writer) {
  if (!tokens_shares_.HasPlaceFor(writer.token)) return;
  auto& line = lines_[awaited];
  if (line.size() >= kMaxWaitersPerKey) return;
  const Attempt attempt{writer.wanted.key, writer.attempt};
  const Place place{-writer.heard_at.time_since_epoch(), attempt};
  const bool is_new = places_.try_emplace(attempt, awaited, place).second;
  KVTARN_CHECK(is_new);
  tokens_shares_.Take(writer.token, writer.wanted.key_count());
  line.emplace(place, std::move(writer));
}

std::optional<Writer> Waiters::Take(const Attempt& attempt) {
  if (places_.empty()) return std::nullopt;
  const auto entry = places_.extract(attempt);
  if (!entry) return std::nullopt;
  const auto& [awaited, place] = entry.mapped();
  auto& line = lines_.at(awaited);
  Writer writer = std::move(line.extract(place).mapped());
  if (line.empty()) lines_.erase(awaited);
  tokens_shares_.GiveBack(writer.token, writer.wanted.key_count());
  return writer;
}

std::optional<Writer> Waiters::TakeLatest(const Key& awaited) {
  const auto line = lines_.find(awaited);
  if (line == lines_.end()) return std::nullopt;
  return Take(Attempt(line->second.begin()->first.second));
}

}  // namespace kvtarn::meta
