// What a leader tells an operator, about one key or the whole shard.
#include <absl/strings/str_format.h>

#include "base/units.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

std::string SummariseRecord(const Leader& leader, const Record& record) {
  const Object& object = record.object;
  const bool may_have_expired = leader.leadership.MayHaveExpired(object);
  if (may_have_expired && !leader.leadership.IsUnvoted(object.epoch))
    return "It is held, since it has expired by some of the pool's wall clocks. Set them right.";
  if (may_have_expired || leader.leadership.IsUnwitnessed(object.epoch)) {
    return "It is held until half of the nodes have reported, since all metadata servers have restarted. "
           "Start "
           "them, or run `kvtarn retire NODE --dead` for those that are gone.";
  }
  if (leader.leadership.IsHeld(object) && !IsFragment(record)) {
    return "It is held, since etcd may have lost a Remove or a Clear that took it. It misses until it is put "
           "again, or "
           "an operator runs `kvtarn release`.";
  }
  const uint32_t holders = CountPieces(record, [&](const Replica& replica) {
    const Standing standing = leader.sessions.StandingOf(replica);
    return standing.visible() && standing.key != Standing::Key::kInDoubt;
  });
  if (object.has_parity()) {
    const std::string pieces = absl::StrFormat("It takes any %d of its %d pieces to read it",
                                               object.data_pieces, object.piece_count());
    if (IsFragment(record))
      return absl::StrFormat("It is lost, and may be put again. %s, and only %d %s left.", pieces,
                             CountPieces(record), CountPieces(record) == 1 ? "is" : "are");
    return absl::StrFormat(
        "It is published%s. %s, and %d can be reached.",
        holders < object.data_pieces
            ? ", but cannot be read while its nodes are absent or stuck, so a Put would replace it"
            : "",
        pieces, holders);
  }
  if (holders == 0)
    return "It is published, but every node that holds it is absent or stuck, so a Put would replace it.";
  return absl::StrFormat("It is published, and readable on %d node%s; it wants %d.", holders,
                         holders == 1 ? "" : "s", record.object.wanted_replicas);
}

std::string SummariseMiss(const Leader& leader, const Key& key) {
  if (leader.claims.Writing(key) != nullptr) return "A writer has claimed it, but has not yet published it.";
  if (const auto departure = leader.removals.Recall(key)) {
    if (departure->cause == Cause::kExpired)
      return "It has expired: it reached the greatest age that `kvtarn max-age` has set, or its age was "
             "unknown.";
    return absl::StrFormat(
        "It was %s %s ago%s.", NameOf(departure->cause),
        FormatDuration(leader.leadership.now() - departure->at),
        departure->cause == Cause::kOverQuota ? ", because its tenant was over its quota" : "");
  }
  if (leader.leadership.rebuilding()) return "Its shard is being rebuilt, and no node has offered it so far.";
  return "It was never published, or it went longer ago than its leader remembers.";
}

std::string SummariseAge(const Leadership& leadership, const Object& object) {
  const std::optional<Duration> age = leadership.TodayFor(object).AgeOf(object);
  const Duration max_age = leadership.namespaces().AgeLimitOf(object.key.name_space).age;
  if (!age || max_age == kNoMaxAge) return "";
  return absl::StrFormat(" It is %s old, and expires in %s.", FormatDuration(*age),
                         FormatDuration(max_age - *age));
}

uint64_t HeldRecords(const Leadership& leadership) {
  uint64_t records = 0;
  leadership.index().records().spaces().ForEach([&](const Spaces::Name& name, const Holdings& holdings) {
    if (leadership.IsHeld(name.epoch) && !leadership.IsCleared(name.name_space, name.generation, name.epoch))
      records += holdings.objects;
  });
  return records;
}

}  // namespace

void Explain(Leader& leader, const Address& from, const wire::Explain& request) {
  const Key key = FromWire(request.key());
  const std::optional<Removals::Found> found = leader.removals.FindKey(key);
  auto& explanation = leader.leadership.Say<wire::Explanation>(from);
  if (!found) return explanation.set_summary(SummariseMiss(leader, key));

  const Instant now = leader.leadership.now();
  const Record& record = found->record;
  explanation.set_summary(SummariseRecord(leader, record));
  if (record.object.is_run()) {
    absl::StrAppendFormat(explanation.mutable_summary(), " It is key %d of the %d in run %s.",
                          found->home.place + 1, record.object.member_count, ToString(record.object.key));
  }
  if (const Duration left = leader.wishes.TimeLeft(record.object.key); left > 0s)
    absl::StrAppendFormat(explanation.mutable_summary(), " It is kept for another %s.", FormatDuration(left));
  explanation.mutable_summary()->append(SummariseAge(leader.leadership, record.object));
  ToWire(record.object, explanation.mutable_object());
  explanation.set_held(leader.leadership.IsHeld(record.object));
  explanation.set_leased_for_us(ToMicros(record.leased_until - now));
  if (record.used_at > kLongAgo)
    explanation.set_idle_us(ToMicros(std::max<Duration>(now - record.used_at, 1us)));
  for (const Replica& replica : record.replicas) {
    const Node& node = leader.sessions.NodeOf(replica.slot);
    wire::Explanation::Replica& out = *explanation.add_replicas();
    out.set_node_name(node.name);
    out.set_node_up(leader.sessions.IsReachable(replica.slot));
    ToWire(replica, node.address, out.mutable_location());
  }
}

// The counts come from running totals, not from the records. So an object that misses two holders may count
// twice, until the sweeper has seen it; but the count is never zero while any object is short.
void Describe(const Leader& leader, wire::MetaStatus::Shard& status) {
  const Index& index = leader.leadership.index();
  uint64_t short_records = index.short_records(), awaiting_repair = short_records;
  for (uint32_t i = 0; i < index.slot_count(); ++i) {
    const uint64_t listed = index.RecordsAt(Slot{i});
    if (listed == 0) continue;
    if (leader.sessions.IsEnded(Slot{i})) {
      short_records += listed;
      awaiting_repair += listed;
      continue;
    }
    const Node& node = leader.sessions.NodeOf(Slot{i});
    const bool away = leader.sessions.StandingOf({.slot = Slot{i}}).away;
    if (away) short_records += listed;
    if (away || !leader.leadership.fleet().IsFresh(node)) status.add_unreachable_holders(node.name);
    if (node.draining) status.add_draining_holders(node.name);
  }
  const uint64_t records = index.records().spaces().objects();
  const uint64_t objects = records - std::min(records, leader.sweeper.ClearedRecords() + index.fragments());
  const Racks& racks = leader.leadership.racks();
  status.set_racks_counted(racks.counted());
  status.set_rack_exposed(std::max<uint64_t>(racks.exposed(), !status.racks_counted()));
  if (leader.sessions.AwaitsLostNodes()) status.set_fragments_lack(index.LeastThatAFragmentLacks());
  status.set_objects(objects);
  status.set_held_objects(std::min(HeldRecords(leader.leadership), objects));
  status.set_under_replicated(std::min(short_records, objects));
  status.set_awaiting_repair(std::min(awaiting_repair, objects));
  status.set_rebuilding(leader.leadership.rebuilding());
  status.set_settled(!leader.leadership.rebuilding() && leader.inventories.settled());
}

}  // namespace kvtarn::meta
