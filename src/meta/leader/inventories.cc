#include "meta/leader/inventories.h"

#include "base/probe.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

// A page is half a millisecond's work, and all of a server's shards may be asking at once.
constexpr size_t kPagesAwaited = 2;
constexpr int kReplicasAtOnce = 32;
constexpr int kMaxReplicasPerPage = 1'024;

}  // namespace

Inventories::Inventories(Tenure& tenure, Attachments& attachments, Removals& removals, Claims& claims,
                         const Withdrawals& withdrawals)
    : tenure_(tenure),
      attachments_(attachments),
      removals_(removals),
      claims_(claims),
      withdrawals_(withdrawals) {
  for (uint32_t i = 0; i < tenure.fleet().size(); ++i) {
    if (tenure.fleet()[NodeId{i}].presence == Node::Presence::kGone) attachments.Drop(NodeId{i});
    Review(NodeId{i});
  }
}

bool Inventories::IsAttached(NodeId node) const {
  const std::optional<Slot> slot = attachments_.OpenOf(node);
  return slot && tenure_.index().attachment(*slot).incarnation == tenure_.fleet()[node].incarnation;
}

void Inventories::Review(NodeId node) {
  if (!tenure_.fleet()[node].present() || IsAttached(node)) return;
  // A restarted node may have lost everything, so its replicas are hidden now, not when its turn comes.
  if (attachments_.OpenOf(node)) attachments_.Begin(node);
  if (enlisted_.insert(node).second) waiting_.push_back(node);
}

void Inventories::Unattached(NodeId node) {
  if (!IsAttached(node)) return Review(node);
  if (tenure_.Admits(Tenure::Priority::kWorkUnderWay))
    attachments_.Tell<wire::Attached>(*attachments_.OpenOf(node));
}

void Inventories::Receive(Slot from, const wire::Inventory& page) {
  const auto taking = std::ranges::find(taking_, attachments_.IdOf(from), &Taking::attachment);
  if (taking == taking_.end() || taking->page != page.page() || page.replicas_size() > kMaxReplicasPerPage)
    return;
  progressed_at_ = tenure_.now();

  for (int begin = 0; begin < page.replicas_size(); begin += kReplicasAtOnce) {
    const int end = std::min(begin + kReplicasAtOnce, page.replicas_size());
    Prefetcher prefetcher;
    for (int i = begin; i < end; ++i)
      prefetcher.Add(tenure_.index().records(), FromWire(page.replicas(i).object().key()));
    prefetcher.Finish();
    for (int i = begin; i < end; ++i) Adopt(from, page.replicas(i));
  }

  if (!page.last()) {
    KVTARN_REACHED("inventory_of_several_pages");
    ++taking->page;
    taking->asks = 0;
    return Ask(from, *taking);
  }
  const NodeId node = taking->node;
  enlisted_.erase(node);
  taking_.erase(taking);
  attachments_.Open(from);
  attachments_.Tell<wire::Attached>(from);
  Review(node);  // It may have restarted again.
}

void Inventories::Adopt(Slot slot, const wire::Inventory::Replica& offered) {
  const Object object = FromWire(offered.object());
  const Replica replica{ReplicaId{offered.id()}, slot, FromWire(offered.tier())};
  if (ShardOf(object.key, tenure_.commons().shard_count) != tenure_.shard()) return;
  std::optional<Record> record = removals_.Find(object.key);

  if (const Replica* listed = record ? record->Find(replica.id) : nullptr) {
    KVTARN_REACHED("replica_moved_to_new_attachment");
    record->replicas[listed - record->replicas.data()] = replica;
    return tenure_.Commit(SetRecord{*record});
  }

  const auto refuse = [&](Cause cause) {
    ++tenure_.counters().replicas_not_adopted;
    removals_.Condemn(object.key, replica.id, attachments_.NodeOf(slot).name, cause);
  };
  const auto& ghosts = tenure_.index().ghosts();
  const Ghost ghost = ghosts.contains(replica.id) ? ghosts.at(replica.id) : Ghost{};
  if (ghost.stays == Ghost::Until::kFreed ||
      (withdrawals_.Covers(object) && !KVTARN_MUTANT("adopted_while_withdrawn"))) {
    return refuse(Cause::kRemoved);
  }
  if (ghost.condemned() || !object.IsValid() || tenure_.IsCleared(object)) return refuse(Cause::kSuperseded);

  // A node that was away may have been first to report, with an object that had been given up and put again.
  const bool younger = record && record->object.id != object.id &&
                       (object.birth() > record->object.birth()) != KVTARN_MUTANT("older_object_wins");
  if (younger && (tenure_.rebuilding() || IsFragment(*record) || KVTARN_MUTANT("superseded_after_grace"))) {
    removals_.DropAll(*record, Cause::kSuperseded);
    record.reset();
  }
  const bool foreign =
      record && record->object != object && !(object.has_parity() && KVTARN_MUTANT("pieces_of_two_puts"));
  if (foreign || (record && !attachments_.MayAdd(*record, replica))) {
    KVTARN_REACHED("offered_replica_displaced");
    return refuse(Cause::kSuperseded);
  }

  KVTARN_REACHED("replica_adopted");
  ++tenure_.counters().replicas_adopted;
  if (!record) record = Record{.object = object};
  record->replicas.push_back(replica);
  record->leased_until = std::max(record->leased_until, ghost.leased_until);
  tenure_.Commit(SetRecord{*record});
  if (claims_.Live(object.key) != nullptr) {
    KVTARN_REACHED("adoption_ends_claim");
    claims_.EndUnpublished(object.key);
  }
}

Instant Inventories::Poll() {
  const Instant now = tenure_.now();
  if (settled()) return kNever;
  ProlongRebuild();
  if (!tenure_.Admits(Tenure::Priority::kBackground)) return now + tenure_.timing().copy_heartbeat;

  std::vector<NodeId> interrupted;
  std::erase_if(taking_, [&](Taking& taking) {
    const std::optional<Slot> slot = SlotOf(taking);
    if (slot && taking.ask_at <= now) Ask(*slot, taking);
    if (!slot) interrupted.push_back(taking.node);
    return !slot;
  });
  for (const NodeId node : interrupted) {
    KVTARN_REACHED("inventory_interrupted");
    enlisted_.erase(node);
    Review(node);
  }

  // A node that is slow to answer keeps its attachment, but not its turn.
  auto awaited = static_cast<size_t>(std::ranges::count(taking_, 1, &Taking::asks));
  for (; awaited < kPagesAwaited && !waiting_.empty(); waiting_.pop_front()) {
    const NodeId node = waiting_.front();
    if (!tenure_.fleet()[node].present()) {
      enlisted_.erase(node);
      continue;
    }
    // Always a new attachment, even if one is opening: whoever began that may have taken part of its
    // inventory.
    const Slot slot = attachments_.Begin(node);
    Ask(slot, taking_.emplace_back(Taking{.node = node, .attachment = attachments_.IdOf(slot)}));
    ++awaited;
  }
  return taking_.empty() ? kNever : std::ranges::min(taking_, {}, &Taking::ask_at).ask_at;
}

// A large shard's inventories outlast the grace period. Ending it then would call saved objects missing, and
// let their keys be Put again. A node that is heard but gives no inventory holds it up for one more period at
// most.
void Inventories::ProlongRebuild() {
  const Instant now = tenure_.now();
  const Timing& timing = tenure_.timing();
  const bool ending = tenure_.rebuilding() && *tenure_.index().grace_until() - now < timing.node_absent;
  if (!ending || now - progressed_at_ > timing.grace) return;
  KVTARN_REACHED("rebuild_prolonged");
  tenure_.Commit(SetGrace{now + 2 * timing.node_absent});
}

// Nothing if the inventory can no longer be finished.
std::optional<Slot> Inventories::SlotOf(const Taking& taking) const {
  const Node& node = tenure_.fleet()[taking.node];
  const std::optional<Slot> slot = attachments_.CurrentOf(taking.node);
  const bool intact = slot && node.present() && attachments_.IdOf(*slot) == taking.attachment &&
                      tenure_.index().attachment(*slot).incarnation == node.incarnation;
  return intact ? slot : std::nullopt;
}

void Inventories::Ask(Slot slot, Taking& taking) {
  auto& request = attachments_.Tell<wire::InventoryRequest>(slot);
  request.set_incarnation(Raw(tenure_.index().attachment(slot).incarnation));
  request.set_page(taking.page);
  taking.ask_at = tenure_.now() + 3 * tenure_.timing().resend;
  ++taking.asks;
}

}  // namespace kvtarn::meta
