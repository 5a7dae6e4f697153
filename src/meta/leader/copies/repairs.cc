#include "meta/leader/copies/repairs.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kMaxRepairsPerServer = 256;
constexpr uint32_t kMaxRepairsPerNode = 2 * Node::kWholeRepair;
// Several times a shard's share of one node at the target's size, so that one search can put it all in order.
constexpr size_t kMaxQueued = 4'096;
constexpr uint32_t kRowsPerStep = 512;
constexpr size_t kJobsPerStep = 16;

}  // namespace

void Repairs::MakeWayFor(const Record& record, ReplicaId leaving) { Enqueue(record, leaving); }

void Repairs::TryToBypass(const Key& key, ReplicaId slow) {
  if (leadership_.rebuilding() || !leadership_.Admits(Leadership::Priority::kBackground)) return;
  if (leadership_.shared_state().repairs < kMaxRepairsPerServer) Start(key, slow);
}

bool Repairs::CanSpare(const Record& record, const Replica& replica) const {
  const Object& object = record.object;
  const auto stands_in = [&](const Replica& other) {
    return other.slot != replica.slot && object.PieceOf(other.id) == object.PieceOf(replica.id) &&
           sessions_.IsOpen(other.slot) && sessions_.NodeOf(other.slot).takes_replicas();
  };
  return CountPieces(record, stands_in) >= (object.has_parity() ? 1 : object.wanted_replicas);
}

Instant Repairs::due() const {
  if (queue_.empty()) return SearchDue();
  return std::min(SearchDue(),
                  copies_.repairs_ended() == blocked_at_repair_ ? blocked_until_ : leadership_.now());
}

// During a rebuild most records are short only because an inventory has yet to come.
Instant Repairs::SearchDue() const {
  const bool racks = racks_in_doubt_ && leadership_.shared_state().placement.has_racks();
  if (leadership_.index().short_records() == 0 && !racks && cursor_ == 0) return kNever;
  return std::max(next_search_, *leadership_.index().grace_until());
}

void Repairs::Step() {
  if (SearchDue() <= leadership_.now()) Search();
  bool moved = false;
  auto job = queue_.begin();
  for (size_t i = 0;
       i < kJobsPerStep && job != queue_.end() && leadership_.shared_state().repairs < kMaxRepairsPerServer;
       ++i) {
    if (!Start(job->key, job->leaving)) {
      ++job;
      continue;
    }
    moved = true;
    queued_.erase(job->key);
    job = queue_.erase(job);
  }
  blocked_until_ = leadership_.now() + (moved ? Duration{} : leadership_.timing().resend / 4);
  blocked_at_repair_ = copies_.repairs_ended();
}

// A copy that fails, or finds no node, is simply found again by the next search.
void Repairs::Search() {
  const Instant now = leadership_.now();
  const RecordTable& records = leadership_.index().records();
  if (cursor_ == 0) search_began_ = now;
  for (uint32_t rows = 0; rows < kRowsPerStep && cursor_ < records.end(); ++rows, ++cursor_) {
    if (!records.Holds(cursor_)) continue;
    const Record record = records.At(cursor_);
    const bool exposed = removals_.IsTidy(record) && Crowded(record) != nullptr;
    exposed_so_far_ += exposed;
    if (exposed || IsShort(record)) Enqueue(record, ReplicaId{});
  }
  if (cursor_ < records.end()) return;

  cursor_ = 0;
  rack_exposed_ = std::exchange(exposed_so_far_, 0);
  // A repair that has yet to end may be into a rack that is shared.
  racks_in_doubt_ = rack_exposed_ > 0 || copies_.repairs_under_way() > 0;
  // Searching takes a fifth of the time at most, however large the shard.
  next_search_ = now + std::max<Duration>(leadership_.timing().claim_term, 4 * (now - search_began_));
}

void Repairs::Enqueue(const Record& record, ReplicaId leaving) {
  if (!queued_.insert(record.object.key).second) return;
  queue_.insert({.short_of_nothing = !IsShort(record),
                 .unpopularity = -static_cast<int>(std::bit_width(record.uses)),
                 .staleness = Instant{} - record.used_at,
                 .key = record.object.key,
                 .leaving = leaving});
  if (queue_.size() <= kMaxQueued) return;
  queued_.erase(queue_.rbegin()->key);
  queue_.erase(std::prev(queue_.end()));
}

// A replica on an absent node is not yet lost, so it is not replaced.
bool Repairs::IsShort(const Record& record) const {
  const uint32_t held =
      CountPieces(record, [&](const Replica& replica) { return !sessions_.IsEnded(replica.slot); });
  return held >= record.object.data_pieces && held < record.object.wanted_replicas;
}

const Replica* Repairs::Crowded(const Record& record) const {
  const Placement& placement = leadership_.shared_state().placement;
  const Object& object = record.object;
  if (!placement.has_racks() || object.wanted_replicas == 1 || CountPieces(record) < object.wanted_replicas)
    return nullptr;
  // A search asks this of every record, and nearly all have their holders in different racks.
  bool apart = true;
  for (auto one = record.replicas.begin(); one != record.replicas.end(); ++one) {
    for (auto other = record.replicas.begin(); other != one; ++other) {
      apart &= one->slot == other->slot ||
               !placement.ShareRack(sessions_.NodeIdOf(one->slot), sessions_.NodeIdOf(other->slot));
    }
  }
  if (apart) return nullptr;
  for (const Replica& replica : record.replicas) {
    const auto elsewhere = [&](const Replica& other) {
      return !placement.ShareRack(sessions_.NodeIdOf(other.slot), sessions_.NodeIdOf(replica.slot));
    };
    const auto stands_in = [&](const Replica& other) {
      return elsewhere(other) && object.PieceOf(other.id) == object.PieceOf(replica.id);
    };
    if (CountPieces(record, elsewhere) < object.data_pieces &&
        std::ranges::none_of(record.replicas, stands_in))
      return &replica;
  }
  return nullptr;
}

Replicas Repairs::SourcesFor(const Record& record, const Replica* moving) const {
  const Object& object = record.object;
  const auto load = [&](const Replica* replica) {
    return std::pair(sessions_.NodeOf(replica->slot).repairs, replica->tier);
  };
  std::array<const Replica*, kMaxDataPieces + 1> best{};  // Of each piece.
  for (const Replica& replica : record.replicas) {
    const Replica*& rival = best[object.PieceOf(replica.id)];
    if (sessions_.IsReachable(replica.slot) && (rival == nullptr || load(&replica) < load(rival)))
      rival = &replica;
  }
  if (moving != nullptr) {
    const Replica* same = best[object.PieceOf(moving->id)];
    return same != nullptr ? Replicas{*same} : Replicas{};
  }
  Replicas sources;
  for (const Replica* replica : best) {
    if (replica != nullptr) sources.push_back(*replica);
  }
  return sources.size() == object.data_pieces ? sources : Replicas{};
}

// A node holds one piece of an object at most. So in a small pool, the pieces that moves and returning nodes
// have left on two nodes can take up every node, or every rack, that a repair could use.
std::optional<Slot> Repairs::FindDuplicate(const Record& record) const {
  if (!record.object.has_parity() || confirmations_.IsAwaiting(record.object.key)) return std::nullopt;
  const Placement& placement = leadership_.shared_state().placement;
  std::optional<Slot> chosen;
  ptrdiff_t most_neighbours = -1;  // Or it would undo the spreading of a piece to another rack.
  for (const Replica& replica : record.replicas) {
    if (!CanSpare(record, replica) || !sessions_.NodeOf(replica.slot).takes_replicas()) continue;
    const ptrdiff_t neighbours = std::ranges::count_if(record.replicas, [&](const Replica& other) {
      return other.slot != replica.slot &&
             placement.ShareRack(sessions_.NodeIdOf(other.slot), sessions_.NodeIdOf(replica.slot));
    });
    if (neighbours > most_neighbours) chosen = replica.slot, most_neighbours = neighbours;
  }
  return chosen;
}

bool Repairs::Start(const Key& key, ReplicaId leaving) {
  std::optional<Record> record = removals_.Find(key);
  if (!record || copies_.IsRepairing(key)) return true;
  const Object& object = record->object;
  const Replica* moving = record->Find(leaving);
  if (moving != nullptr && CanSpare(*record, *moving)) return true;
  const bool spreading = moving == nullptr && !IsShort(*record);
  if (spreading && (moving = Crowded(*record)) == nullptr) return true;

  const Fleet& fleet = leadership_.fleet();
  const Replicas sources = SourcesFor(*record, moving);
  if (sources.empty()) return true;
  const auto busy = [&](const Replica& source) {
    return sessions_.NodeOf(source.slot).repairs >= kMaxRepairsPerNode;
  };
  if (std::ranges::any_of(sources, busy)) return false;

  // The new replica is to be apart from those that stay. A piece that moves may stay in its own rack.
  NodeList staying;
  for (const Replica& replica : record->replicas) {
    const NodeId holder = sessions_.NodeIdOf(replica.slot);
    const bool replaced = !spreading && moving != nullptr && replica.slot == moving->slot;
    if (!fleet[holder].draining && !replaced) staying.push_back(holder);
  }
  Placement& placement = leadership_.shared_state().placement;
  const auto suits = [&](NodeId node) {
    const auto holds = [&](const Replica& replica) { return sessions_.NodeIdOf(replica.slot) == node; };
    const auto beside = [&](NodeId holder) { return placement.ShareRack(holder, node); };
    const wire::NodeStats& stats = fleet[node].stats;
    const bool declines =
        stats.ssd_ailing() && stats.memory_used_bytes() + object.piece_bytes() > stats.memory_bytes() / 8 * 7;
    return sessions_.OpenOf(node) && !declines && std::ranges::none_of(record->replicas, holds) &&
           !(spreading && std::ranges::any_of(staying, beside));
  };
  std::optional<NodeId> target = placement.Choose(object, object.group, staying, suits);
  const bool drain = moving != nullptr && sessions_.NodeOf(moving->slot).draining;
  if (const std::optional<Slot> duplicate = target ? std::nullopt : FindDuplicate(*record)) {
    if (drain || spreading) {
      KVTARN_REACHED("duplicate_piece_made_way");
      removals_.Drop(*record, Cause::kDrained, [&](const Replica& each) { return each.slot == duplicate; });
      return true;
    }
    // An object that is short may yet need the duplicate, so that stays until the repair takes its place.
    if (moving == nullptr && sessions_.IsOpen(*duplicate)) target = sessions_.NodeIdOf(*duplicate);
  }
  if (!target) {
    KVTARN_REACHED("repair_finds_no_node");
    if (drain) KVTARN_LOG(kWarn, "a drain is stuck: no other node can take its replicas");
    return true;
  }
  if (fleet[*target].repairs >= kMaxRepairsPerNode) return false;
  if (spreading) KVTARN_REACHED("replica_moved_to_another_rack");
  racks_in_doubt_ |=
      std::ranges::any_of(staying, [&](NodeId holder) { return placement.ShareRack(holder, *target); });
  // The copy lands in memory, as a Put does, and its node demotes it.
  copies_.Order(object, sources, *sessions_.OpenOf(*target), Tier::kMemory, wire::CopyOrder::REPAIR);
  return true;
}

}  // namespace kvtarn::meta
