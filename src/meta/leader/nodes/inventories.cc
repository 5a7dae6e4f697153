#include "meta/leader/nodes/inventories.h"

#include "base/probe.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

// A page is half a millisecond's work, and all of a server's shards may be asking at once.
constexpr size_t kPagesAwaited = 2;
constexpr int kReplicasAtOnce = 32;
constexpr int kMaxReplicasPerPage = 1'024;

bool SessionListsOtherPiece(const Record& record, const Replica& replica) {
  return std::ranges::any_of(record.replicas, [&](const Replica& other) {
    return other.slot == replica.slot && record.object.PieceOf(other.id) != record.object.PieceOf(replica.id);
  });
}

bool FillsGap(const Record& record, const Replica& replica) {
  const auto same_piece = [&](const Replica& other) {
    return record.object.PieceOf(other.id) == record.object.PieceOf(replica.id);
  };
  return record.replicas.size() < kMaxReplicasPerRecord &&
         std::ranges::none_of(record.replicas, same_piece) && !SessionListsOtherPiece(record, replica) &&
         !KVTARN_MUTANT("departed_drive_keeps_its_place");
}

}  // namespace

Inventories::Inventories(Leadership& leadership, Sessions& sessions, Removals& removals, Bars& bars,
                         Rebuild& rebuild)
    : leadership_(leadership), sessions_(sessions), removals_(removals), bars_(bars), rebuild_(rebuild) {
  for (uint32_t i = 0; i < leadership.fleet().size(); ++i) {
    if (leadership.fleet()[NodeId{i}].gone()) sessions.Drop(NodeId{i});
    Review(NodeId{i});
  }
}

bool Inventories::IsAttached(NodeId node) const {
  const std::optional<Slot> slot = sessions_.OpenOf(node);
  return slot && leadership_.index().session(*slot).incarnation == leadership_.fleet()[node].incarnation;
}

bool Inventories::settled() const {
  const auto present = [&](const Taking& taking) { return leadership_.fleet()[taking.node].present(); };
  return waiting_.empty() && std::ranges::none_of(taking_, present);
}

void Inventories::Review(NodeId node) {
  if (!leadership_.fleet()[node].present() || IsAttached(node)) return;
  // A restarted node may have lost everything, so its replicas are hidden now, not when its turn comes.
  if (sessions_.OpenOf(node)) sessions_.Begin(node);
  if (enlisted_.insert(node).second) waiting_.push_back(node);
}

void Inventories::Unattached(NodeId node) {
  const auto taking = std::ranges::find(taking_, node, &Taking::node);
  if (taking != taking_.end() && std::exchange(taking->awaits_pool, false)) {
    taking->asks = 0;
    taking->ask_at = {};
  }
  if (!IsAttached(node)) return Review(node);
  if (leadership_.Admits(Leadership::Priority::kWorkUnderWay)) TellAttached(*sessions_.OpenOf(node));
}

void Inventories::TellAttached(Slot slot) {
  sessions_.Tell<wire::Attached>(slot).set_withheld(sessions_.WithheldAt(slot));
}

void Inventories::Receive(Slot from, const wire::Inventory& page) {
  const auto taking = std::ranges::find(taking_, sessions_.IdOf(from), &Taking::session);
  if (taking == taking_.end() || taking->page != page.page() ||
      std::max(page.replicas_size(), page.names_size()) > kMaxReplicasPerPage)
    return;
  rebuild_.NotePage(taking->node, page.page(), page.last());

  for (int begin = 0; begin < page.replicas_size(); begin += kReplicasAtOnce) {
    const int end = std::min(begin + kReplicasAtOnce, page.replicas_size());
    Prefetcher prefetcher;
    for (int i = begin; i < end; ++i)
      prefetcher.Add(leadership_.index().records(), FromWire(page.replicas(i).object().key()));
    prefetcher.Finish();
    for (int i = begin; i < end; ++i) {
      const wire::Inventory::Replica& offered = page.replicas(i);
      if (Withholds(offered)) {
        KVTARN_REACHED("replica_withheld");
        ++taking->withheld;
      } else {
        Adopt(from, offered);
        if (bars_.Reconcile(offered)) taking->untold.push_back(FromWire(offered.object().key()));
      }
    }
  }
  for (const std::string& name : page.names()) {
    if (name.size() > kMaxKeyBytes) continue;
    const NamespaceId id = HashNamespace(name);
    leadership_.namespaces().Found(id, name);
    leadership_.LogName(id);
  }

  if (!page.last()) {
    KVTARN_REACHED("inventory_of_several_pages");
    ++taking->page;
    taking->asks = 0;
    return Ask(from, *taking);
  }
  const NodeId node = taking->node;
  const uint32_t withheld = taking->withheld;
  const std::vector<Key> untold = std::move(taking->untold);
  enlisted_.erase(node);
  taking_.erase(taking);
  sessions_.Open(from, withheld);
  TellAttached(from);
  for (const Key& run : untold) bars_.TellDropped(run, from);
  Review(node);  // It may have restarted again.
}

// One that a bar or a Clear covers is refused for good, and so need not wait.
bool Inventories::Withholds(const wire::Inventory::Replica& offered) {
  if (!offered.in_doubt()) return false;
  const Object object = FromWire(offered.object());
  const std::optional<Record> record = removals_.Find(object.key);
  return (!record || record->object.birth() != object.birth()) && object.has_list() &&
         Barred(object) != FirstMembers(object.key_count()) && !leadership_.IsCleared(object) &&
         !leadership_.IsExpired(object);
}

// What a node offers may be old news, since it may have been away for any length of time. The first of these
// that applies decides:
//   1. The index lists the replica already. It moves to the new session, and so survives the end of the old
//      one. But if a drive has changed nodes, this inventory may have offered another piece of the object
//      too. Then it is dropped, and repaired elsewhere. The node that it was listed on is told to free it,
//      since the drive may have been copied. But it may as well have been moved, and come back once the
//      replica is lost here. So that node may offer it again, unless it has been dropped on purpose since.
//   2. It is damaged, or condemned on this node, or its object has been removed or cleared. It is refused: a
//   FREE may be on its way,
//      or a client may have been told that the key is gone.
//   3. The key holds another object. The younger stays, since its writer is the last that can have been told
//      "stored".
//   4. The record has no room for it, or its node holds another piece of the object. It is refused. What an
//      earlier session lists does not count against a piece that the record lacks: that drive may have left.
//   5. It is adopted, with any lease that its tombstone kept. A claim on the key goes on, since its publish
//      decides (writes/occupancy.h).
// Of a run, 2 and 3 apply to each member, and it is adopted with those that are left.
// A refused replica is condemned, so its node is told to free it once no lease can remain.
void Inventories::Adopt(Slot slot, const wire::Inventory::Replica& offered) {
  const Object object = FromWire(offered.object());
  const Replica replica{ReplicaId{offered.id()}, slot, FromWire(offered.tier())};
  if (ShardOf(object.key, leadership_.shared_state().shard_count) != leadership_.shard()) return;
  std::optional<Record> record = removals_.Find(object.key);
  const std::string& node = sessions_.NodeOf(slot).name;

  if (const Replica* listed = record ? record->Find(replica.id) : nullptr) {
    KVTARN_REACHED("replica_moved_to_new_session");
    if (sessions_.NodeIdOf(listed->slot) != sessions_.NodeIdOf(slot) &&
        !KVTARN_MUTANT("moved_replica_left_behind")) {
      // It may be moving back. No FREE from an earlier session counts at its node.
      removals_.Excuse(replica.id, node);
      removals_.Condemn(object.key, replica.id, sessions_.NodeOf(listed->slot).name, Cause::kSuperseded,
                        record->leased_until, /*made_way=*/!KVTARN_MUTANT("moved_replica_cannot_return"));
    }
    record->replicas[listed - record->replicas.data()] = replica;
    if (!SessionListsOtherPiece(*record, replica)) return leadership_.Commit(SetRecord{*record});
    return removals_.DropOne(*record, Cause::kSuperseded, replica.id);
  }

  const auto refuse = [&](Cause cause) {
    ++leadership_.counters().replicas_not_adopted;
    removals_.Condemn(object.key, replica.id, node, cause);
  };
  const auto& tombstones = leadership_.index().tombstones();
  const Tombstone tombstone = tombstones.contains(replica.id) ? tombstones.at(replica.id) : Tombstone{};
  if (!object.IsValid() || !object.has_list()) return refuse(Cause::kSuperseded);
  if (Barred(object) == FirstMembers(object.key_count())) {
    KVTARN_REACHED("offered_replica_was_removed");
    return refuse(Cause::kRemoved);
  }
  if (tombstone.stays == Tombstone::Until::kFreed) return refuse(Cause::kDamaged);
  const bool made_way = tombstone.stays == Tombstone::Until::kFreedOrOffered;
  if ((tombstone.IsCondemnedOn(node) && !made_way) || leadership_.IsCleared(object))
    return refuse(Cause::kSuperseded);
  if (leadership_.IsExpired(object)) return refuse(Cause::kExpired);

  if (record && record->object.id != object.id && Supersedes(object, record->object)) {
    removals_.DropAll(*record, Cause::kSuperseded);
    record.reset();
  }
  const bool foreign = record && !leadership_.index().WithList(record->object).IsSameAs(object) &&
                       !(object.has_parity() && KVTARN_MUTANT("pieces_of_two_puts"));
  const bool fits = record ? !foreign && (sessions_.MayAdd(*record, replica) || FillsGap(*record, replica))
                           : (record = MakeWayFor(object)).has_value();
  if (!fits) {
    KVTARN_REACHED("offered_replica_displaced");
    return refuse(Cause::kSuperseded);
  }

  if (made_way) removals_.Excuse(replica.id, node);
  KVTARN_REACHED("replica_adopted");
  ++leadership_.counters().replicas_adopted;
  record->replicas.push_back(replica);
  if (record->replicas.size() > 1 && record->leased_until >= tombstone.leased_until &&
      record->object.waited_ms >= object.waited_ms) {
    leadership_.CommitLastReplica(*record);
  } else {
    record->object.waited_ms = std::max(record->object.waited_ms, object.waited_ms);
    record->leased_until = std::max(record->leased_until, tombstone.leased_until);
    leadership_.Commit(SetRecord{*record});
  }
}

MemberSet Inventories::Barred(const Object& object) const {
  if (object.is_run() && KVTARN_MUTANT("barred_member_adopted")) return 0;
  return KeysWhere(object, [&](const Key& key) { return bars_.Covers(object, key); });
}

// The order in which nodes report must not decide between two objects, however late the last of them is:
//   1. A node is away for so long that its object is given up, and the key is put again on other nodes.
//   2. Every copy of the shard is lost.
//   3. The node returns and is the first to report, so the old object is adopted.
//   4. The others offer the younger object, which is the one that a writer was last told is stored.
bool Inventories::Supersedes(const Object& offered, const Object& listed) const {
  const bool younger = leadership_.shared_state().log.eras().Before(listed.birth(), offered.birth()) !=
                       KVTARN_MUTANT("older_object_wins");
  return younger && (leadership_.rebuilding() || !KVTARN_MUTANT("late_younger_freed"));
}

// Takes the keys of an object that the index lacks from the older objects that have them. Returns its record,
// without replicas, unless none of its keys is left to it.
std::optional<Record> Inventories::MakeWayFor(const Object& object) {
  if (!HasSoundList(object, leadership_.shared_state().shard_count)) return std::nullopt;
  leadership_.index().records().PrefetchHomes(object);
  Record record{.object = object, .dropped = Barred(object)};
  MemberSet won = 0;
  MemberSet lost = 0;
  ForEachPlace(record.live(), [&](uint32_t place) {
    const std::optional<Removals::Found> other = removals_.FindKey(object.KeyAt(place));
    if (!other) return;
    const bool wins = Supersedes(object, other->record.object) || KVTARN_MUTANT("offered_member_always_wins");
    (wins ? won : lost) |= OnlyMember(place);
  });
  record.dropped |= lost;
  if (record.live() == 0) return std::nullopt;
  bars_.BarMembers(object, lost);
  bars_.Supersede(object, won, Cause::kSuperseded);
  return record;
}

Instant Inventories::Poll() {
  const Instant now = leadership_.now();
  if ((waiting_.empty() && taking_.empty()) || !bars_.known()) return kNever;
  if (!leadership_.Admits(Leadership::Priority::kBackground))
    return now + leadership_.timing().copy_heartbeat;

  std::vector<NodeId> interrupted;
  std::erase_if(taking_, [&](Taking& taking) {
    const std::optional<Slot> slot = SlotOf(taking);
    if (slot && taking.ask_at <= leadership_.shared_state().heard_until()) Ask(*slot, taking);
    if (!slot) interrupted.push_back(taking.node);
    return !slot;
  });
  for (const NodeId node : interrupted) {
    KVTARN_REACHED("inventory_interrupted");
    enlisted_.erase(node);
    Review(node);
  }

  // A node that is slow to answer keeps its session, but not its turn.
  auto awaited = static_cast<size_t>(std::ranges::count(taking_, 1, &Taking::asks));
  for (; awaited < kPagesAwaited && !waiting_.empty(); waiting_.pop_front()) {
    const NodeId node = waiting_.front();
    if (!leadership_.fleet()[node].present()) {
      enlisted_.erase(node);
      continue;
    }
    // Always a new session, even if one is opening: whoever began that may have taken part of its
    // inventory.
    const Slot slot = sessions_.Begin(node);
    Ask(slot, taking_.emplace_back(Taking{.node = node, .session = sessions_.IdOf(slot)}));
    ++awaited;
  }
  if (taking_.empty()) return kNever;
  return std::ranges::min(taking_, {}, &Taking::ask_at).ask_at + leadership_.shared_state().unread;
}

// Nothing if the inventory can no longer be finished. An absence only suspends it (R15).
std::optional<Slot> Inventories::SlotOf(const Taking& taking) const {
  const Node& node = leadership_.fleet()[taking.node];
  const std::optional<Slot> slot = sessions_.CurrentOf(taking.node);
  const bool intact = slot && (node.present() || !KVTARN_MUTANT("absence_voids_inventory")) &&
                      sessions_.IdOf(*slot) == taking.session &&
                      leadership_.index().session(*slot).incarnation == node.incarnation;
  return intact ? slot : std::nullopt;
}

void Inventories::Ask(Slot slot, Taking& taking) {
  // A page queues behind those of all the nodes that are answering, and each late one adds a node to those.
  // With a fixed patience, one delay would make every later page late, and so be sent several times.
  // But a lost page must be asked for again long before a rebuild stops waiting for it (rebuild.h).
  const auto answering = std::ranges::count_if(taking_, [](const Taking& each) { return each.page > 0; });
  const Duration least = 3 * leadership_.timing().resend;
  const Duration queued = std::min(least * answering / int{kPagesAwaited}, leadership_.timing().grace / 5);
  taking.ask_at = leadership_.now() + std::max(least, queued);
  ++taking.asks;
  const Node& node = sessions_.NodeOf(slot);
  // A node that has meanwhile joined another pool would still obey.
  taking.awaits_pool = !node.has_pool && !KVTARN_MUTANT("undecided_node_is_admitted");
  if (!node.present() || taking.awaits_pool) return;
  auto& request = sessions_.Tell<wire::InventoryRequest>(slot);
  request.set_incarnation(Raw(leadership_.index().session(slot).incarnation));
  request.set_page(taking.page);
  if (bars_.horizon() != Birth{}) ToWire(bars_.horizon(), request.mutable_horizon());
  request.set_first_rebuild(bars_.in_first_rebuild());
  request.set_stamp(node.stamp);
}

}  // namespace kvtarn::meta
