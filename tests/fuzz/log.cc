// A shard's log, entry by entry into a copy of the shard. A snapshot of that copy must make another that
// holds the same objects.
#include "fuzz/target.h"
#include "meta/index/apply_queue.h"

namespace kvtarn::fuzz {
namespace {

constexpr Instant kNow = Instant() + 1h;

bool Apply(meta::Index& index, std::string_view entries) {
  meta::ApplyQueue queue;
  const bool valid = queue.Add(kNow, index, entries);
  queue.Flush();
  return valid;
}

}  // namespace

void Fuzz(std::string_view input) {
  static meta::PagePool pages;
  meta::Index index(pages);
  Apply(index, input);
  // A high slot is valid, but makes a snapshot of a million entries.
  if (index.slot_count() > 4096) return;

  meta::Index copy(pages);
  uint64_t cursor = 0;
  for (bool more = true; more;) {
    std::string part;
    more = index.Snapshot(kNow, cursor, part);
    KVTARN_CHECK(Apply(copy, part));
  }
  KVTARN_CHECK(copy.records().size() == index.records().size() &&
               copy.short_records() == index.short_records());
  for (meta::RecordTable::Position row = 0; row < index.records().end(); ++row) {
    if (!index.records().Holds(row)) continue;
    const meta::Record record = index.records().At(row);
    const std::optional<meta::Record> copied = copy.Find(record.object.key);
    KVTARN_CHECK(copied && copy.WithList(copied->object) == index.WithList(record.object) &&
                 copied->replicas == record.replicas && copied->dropped == record.dropped);
    const Object object = index.WithList(record.object);
    meta::ForEachPlace(record.live(),
                       [&](uint32_t place) { KVTARN_CHECK(copy.records().HomeOf(object.KeyAt(place))); });
  }
}

}  // namespace kvtarn::fuzz
