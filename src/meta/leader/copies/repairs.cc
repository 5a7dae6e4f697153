#include "meta/leader/copies/repairs.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// A server keeps so many going. In a large pool it keeps one for every few nodes, unless it is overwhelmed.
constexpr uint32_t kRepairsPerServer = 256;
constexpr uint32_t kNodesPerRepair = 2;
constexpr uint32_t kMaxRepairsPerNode = 2 * Node::kWholeRepair;
// A shard's share of one rack at the target's size, so that one search can put it all in order.
constexpr size_t kMaxQueued = 65'536;
constexpr uint32_t kRowsPerStep = 512;
// A step tries the first jobs of the queue, and then some from where the last one left off. The first alone
// may all be of one prompt, and so wait for the same few nodes.
constexpr size_t kFirstJobsPerStep = 16;
constexpr size_t kLaterJobsPerStep = 64;

bool HasRoom(const Node& node, const Object& object) {
  return !node.lacked_room && HasRoomFor(node.stats, object.piece_bytes());
}

}  // namespace

void Repairs::MakeWayFor(const Record& record, ReplicaId leaving) { Enqueue(record, leaving); }

void Repairs::TryToBypass(const Key& key, ReplicaId slow) {
  if (leadership_.rebuilding() || !leadership_.Admits(Leadership::Priority::kBackground)) return;
  if (HasRoomToStart()) Start(key, slow);
}

bool Repairs::WouldExpose(const Record& record, const Replica& leaving) const {
  const Racks& racks = leadership_.racks();
  return racks.OutliveAny(record, [](const Replica&) { return true; }) &&
         !racks.OutliveAny(record, [&](const Replica& other) { return other.slot != leaving.slot; });
}

// A successor goes into a rack that is shared only for want of another. But another may have come since, and
// the pool is then reported as healthy, so that the shared rack may be taken away at any moment.
bool Repairs::MayLeave(const Record& record, const Replica& replica) {
  return CanSpare(sessions_, record, replica) &&
         !(WouldExpose(record, replica) && ChooseTarget(record, &replica, /*must_be_apart=*/true));
}

void Repairs::HoldOff() {
  const Instant now = leadership_.now();
  const Timing& timing = leadership_.timing();
  if (now >= hold_began_ + timing.grace || KVTARN_MUTANT("inventories_stop_repair")) hold_began_ = now;
  next_search_ = std::max(next_search_, std::min(now + timing.claim_term, hold_began_ + timing.grace / 4));
}

Instant Repairs::due() const {
  if (queue_.empty()) return SearchDue();
  return std::min(SearchDue(),
                  copies_.repairs_ended() == blocked_at_repair_ ? blocked_until_ : leadership_.now());
}

// During a rebuild most records are short only because an inventory has yet to come.
Instant Repairs::SearchDue() const {
  const Index& index = leadership_.index();
  const uint64_t findings = index.short_records() + index.surplus_records() + leadership_.racks().exposed();
  if (findings == 0 && !leadership_.fleet().hurried() && cursor_ == 0) return kNever;
  // Another search would mostly find what is queued already.
  if (cursor_ == 0 && queue_.size() > kMaxQueued / 16 && !queue_.begin()->short_of_nothing) return kNever;
  return std::max(next_search_, leadership_.RebuiltAt());
}

void Repairs::Step() {
  if (SearchDue() <= leadership_.now()) Search();
  const size_t queued = queue_.size();
  const auto after_first = StartSome(queue_.begin(), kFirstJobsPerStep);
  if (after_first != queue_.end()) {
    const auto next = StartSome(queue_.lower_bound(std::max(resume_at_.value_or(*after_first), *after_first)),
                                kLaterJobsPerStep);
    resume_at_ = next != queue_.end() ? std::optional(*next) : std::nullopt;
  }
  const bool moved = queue_.size() < queued;
  blocked_until_ = leadership_.now() + (moved ? Duration{} : leadership_.timing().resend / 4);
  blocked_at_repair_ = copies_.repairs_ended();
}

bool Repairs::HasRoomToStart() const {
  const SharedState& shared_state = leadership_.shared_state();
  const uint32_t by_nodes = shared_state.overwhelmed() ? 0 : shared_state.fleet.heard() / kNodesPerRepair;
  return shared_state.repairs < std::max(kRepairsPerServer, by_nodes);
}

Repairs::Queue::iterator Repairs::StartSome(Queue::iterator job, size_t most) {
  for (size_t i = 0; i < most && job != queue_.end() && HasRoomToStart(); ++i) {
    if (Start(job->key, job->leaving)) {
      queued_.erase(job->key);
      job = queue_.erase(job);
    } else {
      ++job;
    }
  }
  return job;
}

// A copy that fails, or finds no node, is simply found again by the next search.
void Repairs::Search() {
  const Instant now = leadership_.now();
  const RecordTable& records = leadership_.index().records();
  if (cursor_ == 0) {
    search_began_ = now;
    made_before_search_ = copies_.repairs_made();
  }
  for (uint32_t rows = 0; rows < kRowsPerStep && cursor_ < records.end(); ++rows, ++cursor_) {
    if (!records.Holds(cursor_)) continue;
    const Record record = records.At(cursor_);
    const bool tidy = removals_.IsTidy(record);
    if (tidy) confirmations_.Pursue(record);
    if (IsShort(record) || (tidy && leadership_.racks().Crowded(record) != nullptr)) {
      Enqueue(record, ReplicaId{});
    } else if (tidy && (surplus_.CanTrim(record) || surplus_.Knot(record) != nullptr)) {
      Enqueue(record, ReplicaId{}, /*only_surplus=*/true);
    }
  }
  if (cursor_ < records.end()) return;

  cursor_ = 0;
  // Searching in vain takes a fifth of the time at most, however large the shard.
  const Duration rest = copies_.repairs_made() > made_before_search_ ? 0s : 4 * (now - search_began_);
  next_search_ = now + std::max(leadership_.timing().claim_term, rest);
}

void Repairs::Enqueue(const Record& record, ReplicaId leaving, bool only_surplus) {
  if (!queued_.insert(record.object.key).second) return;
  queue_.insert({.only_surplus = only_surplus,
                 .short_of_nothing = !IsShort(record),
                 .unpopularity = -static_cast<int>(std::bit_width(record.uses)),
                 .staleness = Instant{} - record.used_at,
                 .key = record.object.key,
                 .leaving = leaving});
  if (queue_.size() <= kMaxQueued) return;
  queued_.erase(queue_.rbegin()->key);
  queue_.erase(std::prev(queue_.end()));
}

// A stuck node may only be unable to receive. If it cannot send either, its repairs must not crowd out
// others.
bool Repairs::IsLastResort(const Replica& replica) const {
  return sessions_.StandingOf(replica).source == Standing::Source::kLastResort &&
         leadership_.now() >=
             sessions_.NodeOf(replica.slot).failed_as_source_at.get() + leadership_.timing().grace;
}

bool Repairs::IsShort(const Record& record) const {
  const uint32_t held = CountPieces(record, [&](const Replica& replica) { return IsCountedOn(replica); });
  const auto readable = [&](const Replica& replica) { return IsCountedOn(replica) || IsLastResort(replica); };
  return held < record.object.wanted_replicas && CountPieces(record, readable) >= record.object.data_pieces;
}

Repairs::Recipe Repairs::RecipeFor(const Record& record, const Replica* moving) const {
  const Object& object = record.object;
  const auto load = [&](const Replica* replica) {
    const Node& node = sessions_.NodeOf(replica->slot);
    const Instant failed_at =
        KVTARN_MUTANT("repair_clings_to_source") ? Instant::min() : node.failed_as_source_at.get();
    const bool failed_lately = leadership_.now() < failed_at + leadership_.timing().grace;
    return std::tuple(sessions_.StandingOf(*replica).source, failed_lately, node.repairs.get(), failed_at,
                      replica->tier);
  };
  std::array<const Replica*, kMaxPieces> best{};  // Of each piece.
  for (const Replica& replica : record.replicas) {
    const Replica*& rival = best[object.PieceOf(replica.id)];
    if (sessions_.StandingOf(replica).source < Standing::Source::kLastResort &&
        (rival == nullptr || load(&replica) < load(rival)))
      rival = &replica;
  }
  for (const Replica& replica : record.replicas) {
    const auto found = static_cast<uint32_t>(std::ssize(best) - std::ranges::count(best, nullptr));
    const Replica*& rival = best[object.PieceOf(replica.id)];
    if (rival == nullptr && IsLastResort(replica) && (moving != nullptr || found < object.data_pieces))
      rival = &replica;
  }
  if (moving != nullptr) {
    const Replica* same = best[object.PieceOf(moving->id)];
    return {object.PieceOf(moving->id), same != nullptr ? Replicas{*same} : Replicas{}};
  }
  Recipe recipe;
  // Of two pieces that are out of reach, one may only be on a node that is absent.
  std::optional<std::pair<bool, uint32_t>> first_lacking;
  for (uint32_t piece = 0; piece < object.piece_count(); ++piece) {
    if (best[piece] != nullptr) {
      recipe.sources.push_back(*best[piece]);
      continue;
    }
    const std::pair lacking(std::ranges::any_of(record.replicas,
                                                [&](const Replica& replica) {
                                                  return object.PieceOf(replica.id) == piece &&
                                                         IsCountedOn(replica) &&
                                                         !KVTARN_MUTANT("absent_piece_rebuilt_first");
                                                }),
                            piece);
    first_lacking = std::min(first_lacking.value_or(lacking), lacking);
  }
  if (recipe.sources.size() < object.data_pieces || (object.has_parity() && !first_lacking)) return {};
  if (first_lacking) recipe.piece = first_lacking->second;
  // A source to spare is the last parity, unless another stands worse or has just failed a repair.
  if (recipe.sources.size() > object.data_pieces) {
    recipe.sources.erase(std::ranges::max_element(recipe.sources, {}, [&](const Replica& source) {
      const auto [standing, failed_lately, repairs, failed_at, tier] = load(&source);
      return std::tuple(standing, failed_lately ? failed_at : Instant::min(), object.PieceOf(source.id));
    }));
  }
  return recipe;
}

// A node holds one piece of an object at most. So in a small pool, the pieces that moves and returning nodes
// have left on two nodes can take up every node, or every rack, that a repair could use.
std::optional<Slot> Repairs::FindDuplicate(const Record& record) const {
  if (!record.object.has_parity() || confirmations_.IsAwaiting(record.object.key)) return std::nullopt;
  std::optional<Slot> chosen;
  ptrdiff_t most_neighbours = -1;  // Or it would undo the spreading of a piece to another rack.
  for (const Replica& replica : record.replicas) {
    if (!CanSpare(sessions_, record, replica) || !sessions_.NodeOf(replica.slot).takes_replicas()) continue;
    const ptrdiff_t neighbours = std::ranges::count_if(record.replicas, [&](const Replica& other) {
      return other.slot != replica.slot && leadership_.racks().Shared(other.slot, replica.slot);
    });
    if (neighbours > most_neighbours) chosen = replica.slot, most_neighbours = neighbours;
  }
  return chosen;
}

// The restart gate may be counting on the duplicate, in which case a drain has to wait for another node.
void Repairs::MakeWay(const Record& record, const Replica& duplicate) {
  if (WouldExpose(record, duplicate)) return;
  const Replicas successors = StandInsFor(sessions_, record, duplicate);
  rechecks_.Begin(record.object, successors,
                  [this, key = record.object.key, duplicate, successors](const auto&) {
                    std::optional<Record> latest = removals_.Find(key);
                    if (!latest || latest->Find(duplicate.id) == nullptr ||
                        StandInsFor(sessions_, *latest, duplicate) != successors ||
                        WouldExpose(*latest, duplicate) || confirmations_.IsAwaiting(key))
                      return;
                    KVTARN_REACHED("duplicate_piece_made_way");
                    removals_.Drop(*latest, Cause::kDrained,
                                   [&](const Replica& each) { return each.slot == duplicate.slot; });
                  });
}

std::optional<NodeId> Repairs::ChooseTarget(const Record& record, const Replica* replaced, bool must_be_apart,
                                            bool must_have_room) {
  const Object& object = record.object;
  const Fleet& fleet = leadership_.fleet();
  // A search that fails goes through hundreds of nodes, and in a full pool every piece would make one.
  if (must_have_room && !fleet.MayHaveRoomFor(object.piece_bytes())) return std::nullopt;
  NodeList staying;  // Each once, though it may have a replica in both tiers.
  for (const Replica& replica : record.replicas) {
    const NodeId holder = sessions_.NodeIdOf(replica.slot);
    if (!fleet[holder].draining && IsCountedOn(replica) &&
        (replaced == nullptr || replica.slot != replaced->slot) &&
        (std::ranges::count(staying, holder) == 0 || KVTARN_MUTANT("two_tiers_fill_a_rack")))
      staying.push_back(holder);
  }
  Placement& placement = leadership_.shared_state().placement;
  const auto suits = [&](NodeId node) {
    const auto holds = [&](const Replica& replica) { return sessions_.NodeIdOf(replica.slot) == node; };
    const auto beside = [&](NodeId holder) { return placement.ShareRack(holder, node); };
    if (IsBlockedFor(fleet[node].stats, object.piece_bytes())) return false;
    if (must_have_room && !HasRoom(fleet[node], object)) return false;
    return sessions_.OpenOf(node) && std::ranges::none_of(record.replicas, holds) &&
           !(must_be_apart && std::ranges::count_if(staying, beside) >= object.most_in_a_rack());
  };
  bool passed_over = false;
  const std::optional<NodeId> chosen = placement.Choose(object, object.group, staying, [&](NodeId node) {
    if (!suits(node)) return false;
    const bool avoided = leadership_.now() < fleet[node].avoided_until.get();
    passed_over |= avoided;
    return !avoided;
  });
  return chosen || !passed_over ? chosen : placement.Choose(object, object.group, staying, suits);
}

bool Repairs::MayEvictOn(const Node& node, const Object& object, bool precaution) const {
  if (KVTARN_MUTANT("repair_evicts_beside_room")) return true;
  if (precaution || node.stats.ssd_ailing()) return false;
  // The nodes that are up may be full only because the others have yet to return.
  if (!leadership_.fleet().half_have_room() && !leadership_.fleet().may_be_starting()) return true;
  // Puts that cannot do without this node evict only objects that have a piece on it. One that has none would
  // stay short for ever.
  return node.overflow_bytes >= object.piece_bytes();
}

bool Repairs::Start(const Key& key, ReplicaId leaving) {
  std::optional<Record> record = removals_.Find(key);
  if (!record || copies_.IsRepairing(key)) return true;
  const Object& object = record->object;
  const Replica* moving = record->Find(leaving);
  // A copy that is about to count may be all that is needed.
  if ((moving != nullptr || !IsShort(*record)) && confirmations_.Pursue(*record)) return true;
  const bool has_successor = moving != nullptr && CanSpare(sessions_, *record, *moving);
  if (has_successor && !WouldExpose(*record, *moving)) return true;
  const bool spreading = moving == nullptr && !IsShort(*record);
  if (spreading) moving = leadership_.racks().Crowded(*record);
  if (spreading && moving == nullptr) moving = surplus_.Knot(*record);
  if (spreading && moving == nullptr) return surplus_.Trim(*record);

  const auto [piece, sources] = RecipeFor(*record, moving);
  if (sources.empty()) return true;
  const auto busy = [&](const Replica& source) {
    return sessions_.NodeOf(source.slot).repairs >= kMaxRepairsPerNode;
  };
  // A node that is being emptied limits its own copies. If they waited here as well, in the queues of many
  // shards, the most used would no longer go first. But it must not crowd out the repair of what has been
  // lost.
  const bool repairs_wait = !queue_.empty() && !queue_.begin()->short_of_nothing;
  const bool paced = !repairs_wait && moving != nullptr && moving->id == leaving &&
                     sources.front().slot == moving->slot && sessions_.StandingOf(*moving).leaving;
  if (!paced && std::ranges::any_of(sources, busy)) return false;

  // A piece that leaves its node may stay in its own rack.
  std::optional<NodeId> target =
      ChooseTarget(*record, spreading ? nullptr : moving, spreading || has_successor);
  if (!target && has_successor) return true;
  const bool drain = moving != nullptr && sessions_.NodeOf(moving->slot).draining;
  if (const std::optional<Slot> duplicate = target ? std::nullopt : FindDuplicate(*record)) {
    if (spreading || (moving != nullptr && sessions_.StandingOf(*moving).leaving))
      MakeWay(*record, *std::ranges::find(record->replicas, *duplicate, &Replica::slot));
    // An object that is short may yet need the duplicate, so that stays until the repair takes its place.
    if (moving == nullptr && sessions_.IsOpen(*duplicate)) target = sessions_.NodeIdOf(*duplicate);
  }
  if (!target) {
    KVTARN_REACHED("repair_finds_no_node");
    if (drain) KVTARN_LOG(kWarn, "a drain is stuck: no other node can take its replicas");
    if (drain) leadership_.shared_state().drain_lacked_node_at = leadership_.now();
    return true;
  }
  SharedState& shared_state = leadership_.shared_state();
  const bool protects = IsShort(*record) || leadership_.racks().Crowded(*record) != nullptr;
  const auto may_return = [&](const Replica& each) { return !sessions_.NodeOf(each.slot).fails_to_start(); };
  const bool precaution = moving == nullptr && CountPieces(*record, may_return) >= object.wanted_replicas;
  if (const Node& first = shared_state.fleet[*target]; !HasRoom(first, object)) {
    // An object that is only being spread has lost nothing, so it evicts only where Puts do.
    const bool can_wait = spreading && !drain && first.overflow_bytes < object.piece_bytes();
    const bool may_evict = MayEvictOn(first, object, precaution || can_wait);
    // Only a piece that is lost, and would otherwise wait, gains by going into a shared rack.
    const std::optional<NodeId> roomy =
        ChooseTarget(*record, spreading ? nullptr : moving,
                     /*must_be_apart=*/moving != nullptr || may_evict, /*must_have_room=*/true);
    if (!roomy && !may_evict) {
      KVTARN_REACHED("repair_waits_for_room");
      if (protects || drain) shared_state.repairs_lacked_room_at = leadership_.now();
      return true;
    }
    // A node into which repairs fail keeps its room for good, and must not draw them all.
    if (roomy && !(may_evict && leadership_.now() < shared_state.fleet[*roomy].avoided_until.get()))
      target = roomy;
  }
  Node& node = shared_state.fleet[*target];
  if (node.repairs >= kMaxRepairsPerNode) return false;
  const bool into_room = HasRoom(node, object);
  if (!into_room) node.overflow_bytes.Reduce(object.piece_bytes());
  if (spreading) KVTARN_REACHED("replica_moved_to_another_rack");
  if (precaution) KVTARN_REACHED("restarting_node_replaced_at_once");
  // The copy lands in memory, as a Put does, and its node demotes it.
  copies_.Order(object, piece, sources, *sessions_.OpenOf(*target), Tier::kMemory, wire::CopyOrder::REPAIR,
                protects, into_room, paced);
  return true;
}

}  // namespace kvtarn::meta
