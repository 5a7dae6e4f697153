#include "meta/leader/removal/sweeper.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kRowsPerStep = 1'024;
constexpr uint32_t kChangesPerStep = 64;
constexpr uint32_t kFilingsPerStep = 512;
// A walk for old objects reads every record, so a larger shard rests for longer after one.
constexpr Duration kLeastRest = 5s;
constexpr Duration kRestPerRecord = 50us;

}  // namespace

bool Sweeper::HasWork() {
  const uint64_t generations = leadership_.namespaces().clears_version();
  const bool cleared = std::exchange(generations_seen_, generations) != generations && ClearedRecords() > 0;
  const bool lost = std::exchange(losses_seen_, sessions_.losses()) != sessions_.losses();
  const Quotas& quotas = leadership_.quotas();
  const bool unfiled = std::exchange(unfiled_seen_, quotas.unfiled_version()) != quotas.unfiled_version() &&
                       quotas.HasUnfiled();
  const bool called = TakeTurnForAges() || cleared;
  calls_ += called;
  pass_wanted_ |= called || lost || unfiled;
  const bool has_work = pass_wanted_ || cursor_ > 0;
  has_losses_ = has_work && (has_losses_ || lost);
  return has_work;
}

bool Sweeper::TakeTurnForAges() {
  TenantView& namespaces = leadership_.namespaces();
  if (!namespaces.has_max_ages() || leadership_.now() < ages_due_ || KVTARN_MUTANT("old_objects_not_swept"))
    return false;
  const RecordTable& records = leadership_.index().records();
  ages_due_ = leadership_.now() + kLeastRest + kRestPerRecord * records.end();
  bool limited = false;
  uint64_t expiries = 0;
  records.spaces().ForEach([&](const Spaces::Name& name, const Holdings&) {
    const AgeLimit limit = namespaces.AgeLimitOf(name.name_space);
    limited = limited || limit.has_age();
    expiries += Raw(limit.expired_before);
  });
  return std::exchange(expiries_seen_, expiries) != expiries || limited;
}

void Sweeper::Step() {
  const RecordTable& records = leadership_.index().records();
  if (cursor_ == 0) {
    pass_wanted_ = false;
    calls_of_pass_ = calls_;
  }
  uint32_t changes = 0, filings = 0;
  for (uint32_t rows = 0; rows < kRowsPerStep && changes < kChangesPerStep && filings < kFilingsPerStep;
       ++rows, ++cursor_) {
    if (cursor_ >= records.end()) {
      cursor_ = 0;
      calls_served_ = calls_of_pass_;
      return;
    }
    if (!records.Holds(cursor_)) continue;
    Record record = records.At(cursor_);
    if (leadership_.FileUnderQuota(cursor_, record)) {
      ++filings;
      leadership_.LogName(record.object.key.name_space);  // It may have been learned since the record was.
    }
    if (removals_.IsTidy(record)) continue;
    KVTARN_REACHED("record_swept");
    removals_.Tidy(record);
    ++changes;
  }
}

uint64_t Sweeper::ClearedRecords() const {
  uint64_t records = 0;
  leadership_.index().records().spaces().ForEach([&](const Spaces::Name& name, const Holdings& holdings) {
    if (leadership_.IsCleared(name.name_space, name.generation, name.epoch)) records += holdings.objects;
  });
  return records;
}

}  // namespace kvtarn::meta
