#include "meta/leader/removal/wishes.h"

#include "base/probe.h"
#include "kvtarn/client.h"

namespace kvtarn::meta {
namespace {

// How much may be kept.
constexpr double kPartOfPool = 0.25;
constexpr double kPartOfQuota = 0.5;

constexpr int kMostEndedPerTurn = 64;
constexpr uint64_t kMostMarks = 4096;

}  // namespace

Wishes::Wishes(Leadership& leadership) : leadership_(leadership) {
  for (const auto& [key, wish] : table_.all()) space_.Add(wish);
}

Wishes::~Wishes() {
  for (const auto& [key, wish] : table_.all()) space_.Subtract(wish);
}

uint64_t Wishes::MarkOf(const Key& key) const {
  const auto count = takings_back_.find(key.low % kMostMarks);
  return (uint64_t{Raw(leadership_.epoch())} << 32) + (count == takings_back_.end() ? 0 : count->second) + 1;
}

uint64_t Wishes::MarkToShow(const Key& key, uint64_t shown) const {
  return takings_back_.contains(key.low % kMostMarks) && shown != MarkOf(key) ? MarkOf(key) : 0;
}

bool Wishes::Keep(const Object& object, Duration term, uint64_t tenant) {
  const Instant until = leadership_.now() + std::min<Duration>(term, kLongestKeep);
  const Wish* earlier = table_.Find(object.key);
  const uint64_t id = MarkOf(object.key);
  if (earlier != nullptr) {
    if (until > earlier->until || id != earlier->id)
      leadership_.Commit(SetWish{object.key, std::max(until, earlier->until), earlier->payer, id});
    return true;
  }
  const Quota* quota = leadership_.namespaces().QuotaOf(object.key.name_space);
  const Wish wish{until, quota != nullptr ? quota->id : tenant, object.stored_bytes(), id};
  if ((quota != nullptr && !FitsUnder(*quota, wish.bytes)) ||
      !space_.TryAdd(wish, ShareOf(leadership_.fleet().capacity_bytes() * kPartOfPool))) {
    KVTARN_REACHED("wish_declined");
    ++leadership_.counters().hints_keep_declined;
    return false;
  }
  ++leadership_.counters().hints_keep;
  leadership_.Commit(SetWish{object.key, until, wish.payer, wish.id});
  KVTARN_INVARIANT(table_.Find(object.key) != nullptr);
  return true;
}

void Wishes::PassOn(Wish wish, uint64_t replaced_bytes, const Object& heir) {
  if (wish.until <= leadership_.now()) return;
  KVTARN_REACHED("wish_passed_on");
  if (heir.size_bytes > replaced_bytes) return void(Keep(heir, wish.until - leadership_.now(), wish.payer));
  wish.bytes = heir.stored_bytes();
  space_.Add(wish);
  leadership_.Commit(SetWish{heir.key, wish.until, wish.payer, wish.id});
}

uint64_t Wishes::TakeBack(const Key& key, uint64_t id) {
  if (id == 0) ++takings_back_[key.low % kMostMarks];
  const Wish* wish = table_.Find(key);
  if (wish == nullptr) return 0;
  if (id == 0) return wish->id;
  if (id == wish->id) leadership_.Commit(EraseWish{key});
  return 0;
}

Duration Wishes::TimeLeft(const Key& key) const {
  const Wish* wish = table_.Find(key);
  return wish == nullptr ? 0s : std::max<Duration>(wish->until - leadership_.now(), 0s);
}

// The limit may have been cut since the wish was granted. Only the whole pool's figure shows that, since
// shards that change servers take uneven parts of what is kept with them.
bool Wishes::Spares(const Quota& quota, const Key& key) const {
  const Wish* wish = table_.Find(key);
  return wish != nullptr && wish->payer == quota.id &&
         leadership_.quotas().WishedUnder(quota) <= quota.limit_bytes / 4 * 3;
}

Instant Wishes::Poll() {
  const Instant now = leadership_.now();
  for (int i = 0; i < kMostEndedPerTurn && table_.First().first <= now; ++i) {
    if (!leadership_.Admits(Leadership::Priority::kBackground))
      return now + leadership_.timing().copy_heartbeat;
    KVTARN_REACHED("wish_ended");
    leadership_.Commit(EraseWish{table_.First().second});
  }
  return std::max<Instant>(table_.First().first, now + 1ms);
}

uint64_t Wishes::ShareOf(double bytes) const {
  const SharedState& state = leadership_.shared_state();
  return static_cast<uint64_t>(std::min(bytes, 0x1p62) * state.shards_led / state.shard_count);
}

// Shares alone would let wishes grow with each new deal of the shards.
bool Wishes::FitsUnder(const Quota& quota, uint64_t bytes) const {
  const double room = static_cast<double>(quota.limit_bytes) * kPartOfQuota;
  return space_.Of(quota.id) + bytes <= ShareOf(room) &&
         static_cast<double>(leadership_.quotas().WishedUnder(quota) + bytes) <= room;
}

}  // namespace kvtarn::meta
