#include "meta/leader/reads/fan_out.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "base/fan_out_room.h"
#include "base/probe.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

// A copy displaces cached objects, so none is made to save a reader less than this.
constexpr Duration kTolerableWait = 100ms;
// What one object may take of a link whose speed the operator has not stated: half of 10 Gbit/s, or
// all of it if the node has found it slower than that.
constexpr uint64_t kMostBytesPerSecond = 625'000'000;
// How long past demand goes on counting.
constexpr Duration kMemory = 1s;
constexpr int kChildrenPerSource = 2;
constexpr size_t kMaxHotObjects = 4096;
// A reader is sent to the least busy of so many sources. The next reader compares the next ones.
constexpr size_t kSourcesCompared = 16;

Duration TimeToSend(const Node& node, const Object& object) {
  const uint64_t measured = node.measured_bytes_per_s;
  uint64_t speed = node.stated_bytes_per_s;
  if (speed == 0) speed = measured > 0 ? std::min(measured, kMostBytesPerSecond) : kMostBytesPerSecond;
  return Duration(static_cast<int64_t>(object.piece_bytes() * 1e9 / static_cast<double>(speed)));
}

// In the terms of TimeToSend. A link that is far faster than one object's share of it clears a short rush
// before copies could help, and making them only slows it. Demand that lasts is spread all the same.
Duration TolerableWait(const Node& node) {
  const double speed_up = static_cast<double>(node.measured_bytes_per_s) / kMostBytesPerSecond;
  if (node.stated_bytes_per_s > 0 || speed_up < 2) return kTolerableWait;
  return std::chrono::duration_cast<Duration>(2 * kTolerableWait * std::min(speed_up, 10.0));
}

// The sending time that this server has lately given the node for hot objects.
Duration LoadOf(Node& node, Instant now) {
  if (now > node.hot_load_at) {
    const double kept = std::exp(-ToSeconds(now - std::exchange(node.hot_load_at, now)) / ToSeconds(kMemory));
    node.hot_load = std::chrono::duration_cast<Duration>(node.hot_load * kept);
  }
  return node.hot_load;
}

void Charge(Node& node, const Object& object, Instant now) {
  node.hot_load = LoadOf(node, now) + TimeToSend(node, object);
}

}  // namespace

void FanOut::Direct(const Record& record, const wire::Lookup& request, wire::LookupAnswer& answer) {
  const Object& object = record.object;
  if (answer.locations(0).local() && !object.has_parity()) return;
  auto found = hot_.find(object.id);
  Demand& demand = found != hot_.end() ? found->second.demand : demands_[object.key.low % demands_.size()];
  if (demand.object != object.id) {
    if (demand.busy_until > leadership_.now() ||
        (demand.overlapping > 1 && demand.group_busy_until > leadership_.now()))
      return;
    demand = {.object = object.id};
  }
  if (!object.has_parity()) Alternate(demand, record, answer);
  const bool group_swamped = CountInGroup(demand, record);
  const bool swamped = (Count(demand, record) || group_swamped) && leadership_.shared_state().fan_out;
  if (found == hot_.end()) {
    if (!swamped || hot_.size() >= kMaxHotObjects) return;
    KVTARN_REACHED("fan_out_began");
    found = hot_.emplace(object.id, HotObject{std::exchange(demand, {})}).first;
    for (uint32_t piece = 0; piece < object.piece_count(); ++piece) found->second.trees.push_back({piece});
  }

  auto& trees = found->second.trees;
  const ReplicaId failed{request.failed_relay()};
  if (failed != ReplicaId{}) Prune(trees[object.PieceOf(failed)], failed);
  // The readers of a branch that has broken come back together, however long after the storm began.
  if (!swamped && failed == ReplicaId{}) return;
  absl::InlinedVector<uint32_t, kMaxDataPieces> wanted;
  for (int i = 0; std::cmp_less(i, object.data_pieces); ++i) {
    if (!answer.locations(i).local())
      wanted.push_back(object.PieceOf(ReplicaId{answer.locations(i).replica()}));
  }
  const std::optional<NodeId> local = leadership_.fleet().Find(request.local_node());
  for (const uint32_t piece : wanted) {
    Tree& tree = trees[piece];
    tree.tenant = request.tenant();
    tree.next_to_compare += kSourcesCompared;
    if (!IsFreshFor(tree, record, local)) Refresh(tree, record);
    if (!tree.sources.empty()) Send(tree, object, local, answer);
  }
}

// Puts the source that the reader is to use ahead of the other locations of its piece.
void FanOut::Send(Tree& tree, const Object& object, std::optional<NodeId> local, wire::LookupAnswer& answer) {
  const std::optional<size_t> at_home = local ? SourceAt(tree, object, *local) : std::nullopt;
  const size_t chosen = at_home ? *at_home : SourceAnywhere(tree, object);
  Source& source = tree.sources[chosen];
  source.used = leadership_.now();
  if (!at_home) Charge(NodeOf(source), object, leadership_.now());
  leadership_.counters().fan_out_reads += source.is_copy();
  if (Quota* quota = source.is_copy() ? leadership_.namespaces().QuotaOf(object.key.name_space) : nullptr)
    leadership_.ChargeCopy(*quota, source.replica.id, object.piece_bytes());

  auto& locations = *answer.mutable_locations();
  if (std::ranges::count(locations, Raw(source.replica.id), &wire::Location::replica) == 0) {
    Describe(source, locations.Add());
  }
  const auto first = std::find_if(locations.pointer_begin(), locations.pointer_end(),
                                  [&](auto* each) { return each->replica() == Raw(source.replica.id); });
  (*first)->set_local(at_home.has_value());
  const auto of_piece = [&](auto* each) { return object.PieceOf(ReplicaId{each->replica()}) == tree.piece; };
  std::rotate(std::find_if(locations.pointer_begin(), first, of_piece), first, first + 1);
}

bool FanOut::Count(Demand& demand, const Record& record) {
  const Instant now = leadership_.now();
  Duration transfer{};
  Duration tolerable = Duration::max();
  for (const Replica& replica : record.replicas) {
    if (!sessions_.IsVisible(replica.slot)) continue;
    const Node& node = sessions_.NodeOf(replica.slot);
    transfer = std::max(transfer, TimeToSend(node, record.object));
    tolerable = std::min(tolerable, TolerableWait(node));
  }
  const auto visible = [&](const Replica& replica) { return sessions_.IsVisible(replica.slot); };
  const Duration share = record.object.has_parity() ? transfer : transfer / CountPieces(record, visible);
  // One reader for each replica is never too many, however slow the links.
  tolerable = std::max(tolerable, transfer - share / 2);
  const Duration wait = std::max(demand.busy_until, now) - now;
  demand.busy_until = now + std::min(wait + share, tolerable + std::max(share, kMemory));
  return wait > tolerable;
}

bool FanOut::CountInGroup(Demand& demand, const Record& record) {
  SharedState& shared_state = leadership_.shared_state();
  const Object& object = record.object;
  const size_t width = Placement::WidthFor(object.wanted_replicas, shared_state.fleet.heard());
  if (shared_state.fleet.heard() <= width) return false;  // There is nowhere to spread to.

  const Instant now = leadership_.now();
  auto& [group, busy_until] =
      shared_state.group_demands[Raw(object.group) / 2 % shared_state.group_demands.size()];
  if (std::exchange(group, object.group) != object.group) busy_until = now;
  const Node& node = sessions_.NodeOf(record.replicas.front().slot);
  // This server sees only its own shards' share of the prompt's chunks.
  const Duration share = TimeToSend(node, object) * object.data_pieces * shared_state.shard_count /
                         shared_state.shards_led / width;
  const Duration wait = std::max(busy_until, now) - now;
  busy_until = now + std::min(wait + share, TolerableWait(node) + kMemory);

  demand.overlapping = now < std::exchange(demand.group_busy_until, busy_until) ? demand.overlapping + 1 : 1;
  // A few readers are held back by their own links and not by the group's, however long the prompt.
  return wait > TolerableWait(node) && demand.overlapping > width / 2;
}

// Readers whose transfers overlap take turns between the replicas, which chance alone does not ensure.
void FanOut::Alternate(Demand& demand, const Record& record, wire::LookupAnswer& answer) const {
  if (demand.busy_until > leadership_.now() && answer.locations_size() > 1 &&
      answer.locations(0).replica() == Raw(demand.last_choice) &&
      answer.locations(0).tier() == answer.locations(1).tier()) {
    const Slot second = record.Find(ReplicaId{answer.locations(1).replica()})->slot;
    if (sessions_.IsReachable(second) && !sessions_.NodeOf(second).slow)
      answer.mutable_locations()->SwapElements(0, 1);
  }
  demand.last_choice = ReplicaId{answer.locations(0).replica()};
}

// A copy on a slow node would hold up every reader below it in the tree.
bool FanOut::IsUsable(const Source& source) const {
  const Slot slot = source.replica.slot;
  if (source.is_copy() && NodeOf(source).slow) return false;
  return sessions_.IsReachable(slot) && sessions_.IdOf(slot) == source.session;
}

uint64_t FanOut::SumOfReachable(const Record& record) const {
  uint64_t sum = 0;
  for (const Replica& replica : record.replicas)
    sum += sessions_.IsReachable(replica.slot) ? Raw(replica.id) : 0;
  return sum;
}

bool FanOut::IsFreshFor(Tree& tree, const Record& record, std::optional<NodeId> local) const {
  const std::vector<Source>& sources = tree.sources;
  if (sources.empty() || tree.replicas_seen != SumOfReachable(record)) return false;
  if (const auto at_home = local ? tree.by_node.find(*local) : tree.by_node.end();
      at_home != tree.by_node.end())
    return IsUsable(sources[at_home->second]);

  const bool has_room = tree.first_with_room < sources.size();
  if (has_room && !IsUsable(sources[tree.first_with_room])) return false;
  if (has_room && local && CanCopyTo(*local, record.object, tree.tenant) && QuotaAllowsCopy(record.object))
    return true;
  for (size_t i = 0; i < std::min(kSourcesCompared, sources.size()); ++i) {
    if (!IsUsable(sources[(tree.next_to_compare + i) % sources.size()])) return false;
  }
  return true;
}

void FanOut::Reindex(Tree& tree) const {
  tree.by_node.clear();
  for (uint32_t i = 0; i < tree.sources.size(); ++i)
    tree.by_node.try_emplace(sessions_.NodeIdOf(tree.sources[i].replica.slot), i);
  tree.first_with_room = 0;
  SkipFullSources(tree);
}

void FanOut::SkipFullSources(Tree& tree) {
  while (tree.first_with_room < tree.sources.size() &&
         tree.sources[tree.first_with_room].children >= kChildrenPerSource) {
    ++tree.first_with_room;
  }
}

// Leaves the sources that can be read now: the best replica of each holder, and the copies.
void FanOut::Refresh(Tree& tree, const Record& record) const {
  const auto is_best = [&](const Replica& replica) {
    const auto better = [&](const Replica& other) {
      return other.slot == replica.slot && other.tier < replica.tier;
    };
    return record.object.PieceOf(replica.id) == tree.piece && record.Find(replica.id) != nullptr &&
           std::ranges::none_of(record.replicas, better);
  };
  std::erase_if(tree.sources, [&](const Source& source) {
    return !IsUsable(source) || (!source.is_copy() && !is_best(source.replica));
  });
  for (const Replica& replica : record.replicas) {
    const auto is_it = [&](const Source& source) { return source.replica.id == replica.id; };
    if (!sessions_.IsReachable(replica.slot) || !is_best(replica)) continue;
    if (std::ranges::any_of(tree.sources, is_it)) continue;
    // It has a reader already, or there would be no tree.
    tree.sources.insert(tree.sources.begin(), {replica, sessions_.IdOf(replica.slot), {}, 1});
  }
  tree.replicas_seen = SumOfReachable(record);
  Reindex(tree);
}

// A copy never changes its source, so all below a failed one fail too. The fault may as well be its parent's.
void FanOut::Prune(Tree& tree, ReplicaId failed) const {
  const auto id_of = [](const Source& source) { return source.replica.id; };
  const auto top = std::ranges::find(tree.sources, failed, id_of);
  if (top == tree.sources.end()) return;
  KVTARN_REACHED("fan_out_branch_failed");
  const ReplicaId parent = top->parent;
  absl::flat_hash_set<ReplicaId> branch{failed};
  for (Source& source : tree.sources) {
    if (branch.contains(source.parent)) branch.insert(source.replica.id);
    if (source.replica.id == parent) --source.children;
  }
  std::erase_if(tree.sources, [&](const Source& source) {
    return source.is_copy() && (source.replica.id == parent || branch.contains(source.replica.id));
  });
  Reindex(tree);
}

std::optional<size_t> FanOut::SourceAt(Tree& tree, const Object& object, NodeId local) {
  if (const auto found = tree.by_node.find(local); found != tree.by_node.end()) return found->second;
  if (!CanCopyTo(local, object, tree.tenant) || !QuotaAllowsCopy(object)) return std::nullopt;
  return Grow(tree, object, local);
}

// A further copy helps only on a node that is far less busy than those that have one. So a long prompt, whose
// replicas cover the pool already, gets few.
size_t FanOut::SourceAnywhere(Tree& tree, const Object& object) {
  const size_t best = LeastBusy(tree);
  Node& node = NodeOf(tree.sources[best]);
  const Duration excess =
      LoadOf(node, leadership_.now()) - std::max(kTolerableWait, TimeToSend(node, object));
  if (excess <= 0s || !QuotaAllowsCopy(object)) return best;

  const auto anywhere = static_cast<GroupId>(leadership_.shared_state().random.Next());
  const auto target = leadership_.shared_state().placement.Choose(object, anywhere, {}, [&](NodeId id) {
    return 2 * LoadOf(leadership_.fleet()[id], leadership_.now()) < excess && !tree.by_node.contains(id) &&
           CanCopyTo(id, object, tree.tenant);
  });
  return target ? Grow(tree, object, *target) : best;
}

size_t FanOut::Grow(Tree& tree, const Object& object, NodeId target) {
  const bool has_room = tree.first_with_room < tree.sources.size();
  Source& parent = tree.sources[has_room ? tree.first_with_room : LeastBusy(tree)];
  ++parent.children;
  parent.used = leadership_.now();
  Charge(NodeOf(parent), object, leadership_.now());

  const Slot slot = *sessions_.OpenOf(target);
  const Replica copy{object.NewReplicaId(tree.piece, leadership_.shared_state().random.Next()), slot};
  auto& order = sessions_.Tell<wire::CopyOrder>(slot);
  ToWire(object, order.mutable_object());
  Describe(parent, order.mutable_source());
  order.set_replica(Raw(copy.id));
  order.set_purpose(wire::CopyOrder::FAN_OUT);
  order.set_tenant(tree.tenant);
  ++leadership_.counters().fan_out_copies;

  tree.sources.push_back({copy, sessions_.IdOf(slot), parent.replica.id});
  tree.by_node.try_emplace(target, tree.sources.size() - 1);
  SkipFullSources(tree);
  return tree.sources.size() - 1;
}

size_t FanOut::LeastBusy(const Tree& tree) const {
  const size_t count = tree.sources.size();
  const auto load = [&](size_t i) {
    return std::pair(LoadOf(NodeOf(tree.sources[i]), leadership_.now()), i);
  };
  size_t best = tree.next_to_compare % count;
  for (size_t i = 1; i < std::min(kSourcesCompared, count); ++i) {
    const size_t rival = (tree.next_to_compare + i) % count;
    if (load(rival) < load(best)) best = rival;
  }
  return best;
}

bool FanOut::QuotaAllowsCopy(const Object& object) const {
  const Quota* quota = leadership_.namespaces().QuotaOf(object.key.name_space);
  return quota == nullptr || leadership_.quotas().HasRoomForCopy(*quota, object.piece_bytes());
}

bool FanOut::CanCopyTo(NodeId id, const Object& object, uint64_t tenant) const {
  const Node& node = leadership_.fleet()[id];
  return node.takes_replicas() && !node.slow && sessions_.OpenOf(id) &&
         object.piece_bytes() <= FanOutRoom(node.stats.memory_bytes(), tenant);
}

void FanOut::Describe(const Source& source, wire::Location* out) const {
  ToWire(source.replica, NodeOf(source).address, out);
  out->set_relay(source.is_copy());
}

Instant FanOut::Poll() {
  if (hot_.empty()) return kNever;
  const Instant now = leadership_.now();
  if (now < next_sweep_) return next_sweep_;
  const Duration idle = leadership_.timing().fan_out_idle;
  for (auto it = hot_.begin(); it != hot_.end();) {
    for (Tree& tree : it->second.trees) {
      const auto unused = [&](const Source& source) { return source.is_copy() && now - source.used >= idle; };
      if (std::erase_if(tree.sources, unused) > 0) Reindex(tree);
    }
    // It outlasts its copies, since their readers may take long to find that one has failed.
    it =
        now - it->second.demand.busy_until >= leadership_.timing().max_lease ? hot_.erase(it) : std::next(it);
  }
  return next_sweep_ = now + idle / 8;
}

}  // namespace kvtarn::meta
