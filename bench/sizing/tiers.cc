#include "bench/sizing/tiers.h"

namespace kvtarn::bench {

Tiers::Tiers(uint64_t memory_bytes, uint64_t ssd_bytes, double drive_writes_per_day)
    : has_ssd_(ssd_bytes > 0),
      memory_(memory_bytes, std::bind_front(&Tiers::Demote, this)),
      ssd_(ssd_bytes,
           [this](uint64_t id) {
             if (!memory_.Holds(id)) chunks_.erase(id);
           }),
      budget_({.drive_writes_per_day = drive_writes_per_day}, ssd_bytes, Instant{}) {}

size_t Tiers::Restore(Instant now, std::span<const uint64_t> ids) {
  now_ = now;
  size_t count = 0;
  while (count < ids.size() && chunks_.contains(ids[count])) ++count;
  for (size_t i = count; i-- > 0;) Read(ids[i]);
  return count;
}

size_t Tiers::Publish(Instant now, std::span<const uint64_t> ids, size_t first, uint32_t stored_bytes) {
  now_ = now;
  size_t added = 0;
  for (size_t i = ids.size(); i-- > first;) {
    if (!chunks_.try_emplace(ids[i], Chunk{now, stored_bytes, static_cast<uint32_t>(i)}).second) continue;
    memory_.Use(ids.subspan(i, 1), stored_bytes);
    ++added;
  }
  return added;
}

void Tiers::Read(uint64_t id) {
  const auto found = chunks_.find(id);
  if (found == chunks_.end()) return;  // A promotion from its own prompt has pushed it out.
  Chunk& chunk = found->second;
  chunk.was_read = true;
  const bool hot = now_ - std::exchange(chunk.used_at, now_) < memory_age_;
  if (!memory_.Holds(id) && !hot) return ssd_.Use({&id, 1}, chunk.stored_bytes);
  // Under a tight budget, a promoted chunk also stays on SSD.
  if (budget_.IsAmple(now_)) ssd_.Remove(id);
  memory_.Use({&id, 1}, chunk.stored_bytes);
}

void Tiers::Demote(uint64_t id) {
  const Chunk chunk = chunks_.at(id);
  memory_age_ = now_ - chunk.used_at;
  if (!ssd_.Holds(id)) {
    if (!has_ssd_ || !budget_.Admits(chunk.depth, chunk.was_read, now_)) {
      chunks_.erase(id);
      return;
    }
    budget_.Spend(chunk.stored_bytes, now_);
    written_bytes_ += chunk.stored_bytes;
  }
  ssd_.Use({&id, 1}, chunk.stored_bytes);
}

}  // namespace kvtarn::bench
