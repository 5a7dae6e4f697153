// Storage nodes with no bytes. They say to the leaders all that real ones would: they attach, confirm
// publishes, and keep both tiers exactly full, by demoting what their write budget admits and evicting the
// rest. They promote what is read again, make the copies that they are ordered to, drain, and answer Removes.
//
// They also test the long leases, by proposing each such object shortly before its lease ends.
#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "bench/meta/stand_ins.h"
#include "bench/tape.h"
#include "wire/convert.h"
#include "wire/histogram.h"

namespace kvtarn::bench {
namespace {

using Life = Ledger::Life;
using Replica = Ledger::Replica;
using State = Replica::State;

constexpr size_t kReplicasPerPage = 256;
constexpr uint64_t kSsdBytes = 2'000'000'000'000;
// The write budget's bucket, in replicas. A real one is far larger, but stays near empty under this load.
constexpr double kMostWritesSaved = 4;
// A draining node offers this much at a time.
constexpr uint64_t kDrainWindowBytes = uint64_t{1} << 30;
constexpr uint64_t kDrainWindowReplicas = 64;
// One tested object in so many is proposed until it goes, to see that its lease ends on time.
constexpr ObjectNumber kTestsPerTiming = 16;

wire::Tier OtherThan(uint8_t tier) { return tier == wire::SSD ? wire::MEMORY : wire::SSD; }

class StandInNodes : public Actor {
 public:
  explicit StandInNodes(const Part& part) : part_(part), ledger_(part.ledger), nodes_(part.machines()) {
    for (uint32_t place = 0; place < nodes_.size(); ++place) {
      nodes_[place].number = part.MachineAt(place);
      nodes_[place].name = Ledger::NameOf(nodes_[place].number);
      nodes_[place].writes_saved = random_.Fraction() * BytesOf(0);
    }
    Fill();
  }

  void Receive(Instant now, const Address& from, const wire::Message& message) override {
    if (message.has_map() && leaders_.Learn(message.map())) FollowMap(now);
    const std::optional<uint32_t> machine = MachineOn(from);
    if (!machine || !Runs(*machine)) return;
    Node& node = NodeNumbered(*machine);
    if (!message.map().shards().empty()) node.map_version = message.map().version();
    for (const auto& request : message.inventory_requests()) List(node, from, request);
    for (const auto& attached : message.attacheds()) Attach(node, attached.scope());
    for (const auto& order : message.copy_orders()) BeginCopy(now, node, order);
    for (const auto& verdict : message.verdicts()) Obey(now, node, verdict);
    // A node waits for its heartbeat only until a quarter of its headroom has gone
    // (node/eviction/headroom.cc).
    const auto slack_bytes =
        static_cast<int64_t>(std::min<uint64_t>(part_.options.node_memory_bytes / 32, 512 << 20));
    if (!part_.unhurried() || node.tiers[wire::MEMORY].excess > slack_bytes) MakeRoom(now, node);
  }

  void Disconnected(Instant, const Address& peer) override { leaders_.Doubt(ServerOn(peer)); }

  Instant Poll(Instant now) override {
    if (leaders_.shard_count() == 0) {
      leaders_.Doubt({});
      return std::min(leaders_.Poll(now, outbox()), now + timing_.resend);
    }
    // Heartbeats are spread evenly. After a stall, at most one round of them is made up.
    next_beat_ = std::max(next_beat_, now - timing_.node_heartbeat);
    for (; next_beat_ <= now; next_beat_ += timing_.node_heartbeat / nodes_.size()) {
      Node& node = nodes_[beats_++ % nodes_.size()];
      if (Runs(node.number)) Beat(now, node);
    }
    if (running()) {
      TestLeases(now);
      Promote();
    }
    while (!copies_.empty() && copies_.begin()->first <= now) {
      const Copy copy = copies_.extract(copies_.begin()).mapped();
      if (copy.repairs || !part_.unhurried()) {
        ReportSealed(now, copy);
      } else {
        copy.node->sealed.push_back(copy);
      }
    }
    while (!resends_.empty() && resends_.begin()->first <= now) {
      const auto [due, id] = resends_.extract(resends_.begin()).value();
      const auto found = proposals_.find(id);
      if (found != proposals_.end() && found->second.resend_at == due) Resend(now, id, found->second);
    }
    part_.gauges.busy = part_.controls.stage < Stage::kAuditing || !proposals_.empty();
    return std::min({next_beat_, now + 5ms, leaders_.Poll(now, outbox())});
  }

 private:
  struct Shard {
    uint64_t epoch = 0;
    uint64_t session_began_in = 0;
    uint64_t session = 0;
    bool attached = false;
    std::vector<ObjectNumber> listed;  // For an inventory. It may name some that have been freed.
    bool listed_all = false;
  };

  struct Queued {
    ObjectNumber object;
    Millis used_at;     // Zero if that was before the run.
    Millis rank;        // That, or when it was last proposed.
    uint32_t turn = 0;  // Orders those of one rank.

    std::pair<Millis, uint32_t> Warmth() const { return {rank, turn}; }
  };

  struct Tier {
    void Add(const Queued& replica) {
      queue.emplace_back(replica).turn = ++turns;
      std::ranges::push_heap(queue, std::greater(), &Queued::Warmth);
    }
    std::optional<Queued> TakeColdest() {
      if (queue.empty()) return std::nullopt;
      std::ranges::pop_heap(queue, std::greater(), &Queued::Warmth);
      const Queued coldest = queue.back();
      queue.pop_back();
      return coldest;
    }

    std::vector<Queued> queue;  // A heap. Those that were freed linger.
    uint32_t turns = 0;
    int64_t excess = 0;  // Bytes beyond its capacity, less those proposed to make room.
  };

  struct Node;
  struct Copy {
    Node* node;
    ObjectNumber object;
    uint64_t replica;
    bool repairs = false;
    int reports = 0;
  };

  struct Node {
    uint32_t number;
    std::string name;
    uint64_t map_version = 0;
    std::vector<Shard> shards;
    Tier tiers[2];
    double writes_saved = 0;  // In bytes. It is negative when the node has followed others into debt.
    uint32_t leaving = 0;     // The proposals of a drain.
    bool drained = false;     // Now, or earlier in the run.
    // These wait for its next heartbeat.
    std::vector<std::pair<ObjectNumber, uint64_t>> freed;
    std::vector<Copy> sealed;
    std::vector<std::pair<ObjectNumber, wire::Tier>> to_test;
    std::vector<ObjectNumber> to_promote;
  };

  enum class Motive { kMakeRoom, kTestLease, kTimeLease, kDrain };

  struct Proposal {
    Node* node;
    ObjectNumber object;
    wire::Tier tier;
    Motive motive;
    Millis used_at;
    wire::Eviction::Demotion demotion = wire::Eviction::NONE;
    Instant since = kNever;  // Of the wait for an answer.
    Instant resend_at;
    uint64_t sent_in_epoch = 0;
  };

  // A leader's latest KEEP of a replica.
  struct Decline {
    Instant until;
    Millis looked_up_at = 0;
  };

  bool running() const { return part_.controls.stage == Stage::kRunning; }
  Node& NodeNumbered(uint32_t number) { return nodes_[number / part_.count]; }
  bool Plays(uint32_t number) const { return number % part_.count == part_.index; }
  bool Runs(uint32_t number) const {
    return ledger_.LifeOf(number) == Life::kRunning || ledger_.LifeOf(number) == Life::kDraining;
  }
  // Of each of its replicas.
  uint32_t BytesOf(ObjectNumber object) const { return ledger_.ShapeOf(object).piece_bytes(); }
  ShardId ShardFor(ObjectNumber object) const {
    return ShardOf(ledger_.KeyOf(object), leaders_.shard_count());
  }
  uint64_t EpochFor(ObjectNumber object) const {
    return leaders_.map().shards(static_cast<int>(Raw(ShardFor(object)))).epoch();
  }
  Replica* PublishedAt(const Node& node, ObjectNumber object, wire::Tier tier) const {
    Replica* replica = ledger_[object].Find(node.number, tier);
    return replica != nullptr && replica->state == State::kPublished ? replica : nullptr;
  }

  wire::Message& FrameTo(const Node& node, const Address& line) {
    wire::Message& frame = outbox().To(line);
    frame.set_node(node.name);
    return frame;
  }

  // An item for the object's leader, with its scope and key filled in. Null if there is no telling it.
  template <typename Item>
  Item* Tell(const Node& node, ObjectNumber object, Item* (wire::Message::*add)()) {
    const ShardId id = ShardFor(object);
    const Shard& shard = node.shards[Raw(id)];
    if (!shard.attached || leaders_.LeaderOf(id).empty()) return nullptr;
    Item* item = (FrameTo(node, Line(leaders_.LeaderOf(id), node.number)).*add)();
    item->mutable_scope()->set_shard(Raw(id));
    item->mutable_scope()->set_epoch(shard.epoch);
    item->mutable_scope()->set_session(shard.session);
    ToWire(ledger_.KeyOf(object), item->mutable_key());
    return item;
  }

  void FollowMap(Instant now) {
    for (Node& node : nodes_) node.shards.resize(leaders_.shard_count());
    for (auto& [id, proposal] : proposals_) {
      if (proposal.sent_in_epoch != EpochFor(proposal.object)) Send(now, id, proposal);
    }
  }

  void Fill() {
    const MetaBenchOptions& options = part_.options;
    for (ObjectNumber object = ledger_.first_objects(); object-- > 0;) {
      for (const uint32_t number : ledger_.FirstNodesOf(object)) {
        if (Plays(number)) NodeNumbered(number).tiers[ledger_.FirstTierOf(object)].Add({object, 0, 0});
      }
    }
    const auto per_node = static_cast<int64_t>(part_.stored_bytes_per_key * options.objects / options.nodes);
    for (Node& node : nodes_) {
      ledger_.ReplicasAt(node.number) = node.tiers[0].queue.size() + node.tiers[1].queue.size();
      if (node.number < options.nodes) continue;
      node.tiers[wire::MEMORY].excess = -per_node / 8;
      node.tiers[wire::SSD].excess = per_node / 8 - per_node;
    }
  }

  void Beat(Instant now, Node& node) {
    ledger_.NoteHeartbeat(node.number, now);
    wire::Heartbeat heartbeat;
    heartbeat.set_name(node.name);
    heartbeat.set_incarnation(1);
    heartbeat.set_stamp(ToMicros(now - Instant{}));
    heartbeat.set_address(Ledger::AddressOf(node.number));
    heartbeat.set_rack(absl::StrCat("rack-", node.number % Ledger::kRacks));
    heartbeat.set_pool(leaders_.map().pool());
    heartbeat.set_map_version(node.map_version);
    heartbeat.set_draining(ledger_.LifeOf(node.number) == Life::kDraining);
    heartbeat.set_unhurried(part_.unhurried());
    *heartbeat.mutable_stats() = StatsOf(node);
    for (uint32_t shard = 0; shard < node.shards.size(); ++shard) {
      if (!node.shards[shard].attached) heartbeat.add_unattached_shards(shard);
    }
    for (const Address& server : leaders_.servers()) {
      *FrameTo(node, Line(server, node.number)).mutable_heartbeat() = heartbeat;
    }
    for (const auto& [object, replica] : node.freed)
      Report(node, object, replica, wire::ReplicaReport::MISSING);
    node.freed.clear();

    const double earned =
        part_.options.drive_writes_per_day * kSsdBytes * ToSeconds(timing_.node_heartbeat) / ToSeconds(24h);
    node.writes_saved = std::min(node.writes_saved, kMostWritesSaved * BytesOf(0)) + earned;
    for (const Copy& copy : std::exchange(node.sealed, {})) ReportSealed(now, copy);
    for (const auto& [object, tier] : std::exchange(node.to_test, {})) {
      if (running()) part_.gauges.Add(kLeasesTested, Propose(now, {&node, object, tier, Motive::kTestLease}));
    }
    RequestPromotions(node);
    MakeRoom(now, node);
    if (heartbeat.draining()) Drain(now, node);
  }

  // The counters are made up, but as long as those of a node that has run for a while.
  wire::NodeStats StatsOf(const Node& node) const {
    static const wire::NodeStats kFull = [] {
      wire::NodeStats stats;

      stats.set_ssd_bytes(kSsdBytes);
      stats.set_ssd_used_bytes(kSsdBytes);
      stats.set_eviction_age_us(ToMicros(1000s));
      for (const auto set :
           {&wire::NodeStats::set_payload_bytes_sent, &wire::NodeStats::set_payload_bytes_received,
            &wire::NodeStats::set_ssd_bytes_written, &wire::NodeStats::set_reserved_bytes,
            &wire::NodeStats::set_replicas, &wire::NodeStats::set_evictions,
            &wire::NodeStats::set_memory_reads, &wire::NodeStats::set_ssd_reads}) {
        (stats.*set)(100'000'000);
      }
      for (Duration wait = 100us; wait < 1s; wait += wait / 100) Observe(*stats.mutable_read_latency(), wait);
      return stats;
    }();
    wire::NodeStats stats = kFull;
    stats.set_memory_bytes(part_.options.node_memory_bytes);
    stats.set_memory_used_bytes(part_.options.node_memory_bytes);
    const Tier& ssd = node.tiers[wire::SSD];
    if (-ssd.excess > static_cast<int64_t>(ssd.queue.size() / 8 + 64) * BytesOf(0))
      stats.clear_eviction_age_us();
    return stats;
  }

  void Report(const Node& node, ObjectNumber object, uint64_t replica, wire::ReplicaReport::State state) {
    if (wire::ReplicaReport* report = Tell(node, object, &wire::Message::add_replica_reports)) {
      report->set_replica(replica);
      report->set_state(state);
    }
  }

  // The shard, unless the scope is that of a deposed leader.
  Shard* Heed(Node& node, const wire::Scope& scope) {
    if (scope.shard() >= node.shards.size() || scope.epoch() < node.shards[scope.shard()].epoch)
      return nullptr;
    node.shards[scope.shard()].epoch = scope.epoch();
    return &node.shards[scope.shard()];
  }

  bool Accepts(Node& node, const wire::Scope& scope) {
    const Shard* shard = Heed(node, scope);
    return shard != nullptr && shard->attached && scope.session() == shard->session;
  }

  void List(Node& node, const Address& line, const wire::InventoryRequest& request) {
    Shard* shard = Heed(node, request.scope());
    const std::pair asked(request.scope().epoch(), request.scope().session());
    if (shard == nullptr || asked < std::pair(shard->session_began_in, shard->session)) return;
    if (asked > std::pair(shard->session_began_in, shard->session)) {
      shard->session_began_in = asked.first;
      const ShardId id{request.scope().shard()};
      ledger_.Session(node.number, id) = 0;
      shard->session = request.scope().session();
      shard->attached = false;
      if (!shard->listed_all) ListAll(node);
    }
    if (shard->attached) return;
    wire::Inventory& page = *FrameTo(node, line).add_inventories();
    *page.mutable_scope() = request.scope();
    page.set_page(request.page());
    const size_t begin = std::min(request.page() * kReplicasPerPage, shard->listed.size());
    const auto objects =
        std::span(shard->listed).subspan(begin, std::min(kReplicasPerPage, shard->listed.size() - begin));
    page.set_last(begin + objects.size() == shard->listed.size());
    for (const ObjectNumber object : objects) {
      for (size_t byte = 0; byte < sizeof(Ledger::Row); byte += 64)
        __builtin_prefetch(reinterpret_cast<const char*>(&ledger_[object]) + byte);
    }
    for (const ObjectNumber object : objects) {
      for (const Replica& replica : ledger_[object].replicas) {
        if (replica.node != node.number || replica.state != State::kPublished) continue;
        wire::Inventory::Replica& listed = *page.add_replicas();
        listed.set_id(replica.id);
        listed.set_tier(static_cast<wire::Tier>(replica.tier));
        ledger_.Describe(object, listed.mutable_object());
      }
    }
  }

  // Every shard is about to ask, and one pass serves them all.
  void ListAll(Node& node) {
    for (Shard& shard : node.shards) {
      if (!shard.listed_all) shard.listed.clear();
    }
    for (const Tier& tier : node.tiers) {
      for (const Queued& queued : tier.queue) {
        Shard& shard = node.shards[Raw(ShardFor(queued.object))];
        if (!shard.listed_all) shard.listed.push_back(queued.object);
      }
    }
    for (Shard& shard : node.shards) {
      if (std::exchange(shard.listed_all, true)) continue;
      std::ranges::sort(shard.listed);
      shard.listed.erase(std::ranges::unique(shard.listed).begin(), shard.listed.end());
    }
  }

  void Attach(Node& node, const wire::Scope& scope) {
    Shard* shard = Heed(node, scope);
    if (shard == nullptr || scope.session() != shard->session) return;
    shard->attached = true;
    shard->listed = std::vector<ObjectNumber>();
    shard->listed_all = false;
    ledger_.Session(node.number, ShardId{scope.shard()}) = scope.session();
  }

  void Obey(Instant now, Node& node, const wire::Verdict& verdict) {
    const ObjectNumber object = Ledger::NumberOf(verdict.key());
    if (verdict.outcome() == wire::Verdict::KEEP) Declined(object);
    if (!Accepts(node, verdict.scope())) return;
    Replica* replica = ledger_[object].Find(verdict.replica());
    const bool has = replica != nullptr && replica->node == node.number && replica->exists();
    if (verdict.outcome() == wire::Verdict::FREE) {
      if (has) Free(now, node, object, *replica);
      if (!verdict.needs_no_answer()) node.freed.emplace_back(object, verdict.replica());
    } else if (verdict.outcome() == wire::Verdict::KEEP) {
      Keep(now, verdict);
    } else if (verdict.outcome() != wire::Verdict::PENDING) {
      if (!has || !verdict.needs_no_answer())
        Report(node, object, verdict.replica(),
               has ? wire::ReplicaReport::HELD : wire::ReplicaReport::MISSING);
      if (has && replica->state == State::kSealed) Publish(now, node, object, *replica);
    }
  }

  void Publish(Instant now, Node& node, ObjectNumber object, Replica& replica) {
    replica.state = State::kPublished;
    node.shards[Raw(ShardFor(object))].listed_all = false;
    Tier& tier = node.tiers[replica.tier];
    tier.Add({object, ledger_.ToMillis(now), ledger_.ToMillis(now)});
    tier.excess += BytesOf(object);
    ++ledger_.ReplicasAt(node.number);
    // The replica that was demoted has become a spare, unless this frame frees it.
    const Replica* source = replica.tier == wire::SSD ? PublishedAt(node, object, wire::MEMORY) : nullptr;
    if (const auto found = source ? proposals_.find(source->id) : proposals_.end();
        found != proposals_.end()) {
      ResendAt(now, found->first, found->second);
    }
  }

  // A reader raises the lease and then reads the state; this does the reverse. So one of them sees a
  // violation.
  void Free(Instant now, Node& node, ObjectNumber object, Replica& replica) {
    Ledger::Row& row = ledger_[object];
    const uint64_t id = replica.id;
    declined_.erase(id);
    const uint8_t tier = replica.tier;
    const bool was_published = replica.state.exchange(State::kFreed) == State::kPublished;
    if (ledger_.ToMillis(now) < replica.leased_until) part_.gauges.Add(kLeaseViolations);
    if (!was_published) return;
    node.tiers[tier].excess -= BytesOf(object);
    --ledger_.ReplicasAt(node.number);

    const auto found = proposals_.find(id);
    const bool made_way = row.flags & Ledger::kDrained && node.drained;
    const bool spare = PublishedAt(node, object, OtherThan(tier)) != nullptr;
    if (!spare && !made_way && !(row.flags.fetch_or(Ledger::kEvicted) & Ledger::kEvicted))
      part_.gauges.Add(kEvictions, row.keys.count);
    if (found == proposals_.end()) return;
    if ((spare || made_way) && found->second.since != kNever) Declined(object);
    Answered(now, found->second);
    EndProposal(id);
  }

  // An Eviction has been answered, and the object stays.
  void Declined(ObjectNumber object) {
    std::atomic<uint16_t>& undeclined = ledger_[object].undeclined;
    for (uint16_t count = undeclined; count > 0 && !undeclined.compare_exchange_weak(count, count - 1);) {
    }
  }

  void Keep(Instant now, const wire::Verdict& verdict) {
    const uint64_t id = verdict.replica();
    const Duration retry_after = FromMicros(verdict.retry_after_us());
    const auto found = proposals_.find(id);
    if (found == proposals_.end() || found->second.since == kNever) return;
    Proposal& proposal = found->second;
    const Instant sent_at = proposal.since;
    Answered(now, proposal);
    if (proposal.motive == Motive::kMakeRoom) {
      part_.gauges.Add(kEvictionsDeclined);
      declined_[id] = {now + retry_after, ledger_.ToMillis(std::max(now - FromMicros(verdict.idle_us()),
                                                                    ledger_.FromMillis(0)))};
    }
    if (proposal.motive == Motive::kDrain)
      return ResendAt(now + std::max(retry_after, timing_.resend / 2), id, proposal);
    // More than the lease that is being timed: another reader has come, or the shard is being rebuilt.
    if (proposal.motive != Motive::kTimeLease || retry_after > timing_.max_lease / 4) return EndProposal(id);
    // The leader measured the time left after the proposal was first sent, so its lease ends no sooner.
    const Millis kept_until = ledger_.ToMillis(sent_at + retry_after);
    RaiseTo(part_.gauges.overstay,
            kept_until - std::min<Millis>(kept_until, ledger_[proposal.object].asked_until));
    ResendAt(now + retry_after, id, proposal);
  }

  void Answered(Instant now, Proposal& proposal) {
    const Instant since = std::exchange(proposal.since, kNever);
    if (since != kNever) part_.gauges.Waited(kEvictionWait, now - since);
  }

  void EndProposal(uint64_t id) {
    const Proposal proposal = proposals_.extract(id).mapped();
    if (proposal.motive == Motive::kMakeRoom)
      proposal.node->tiers[proposal.tier].excess += BytesOf(proposal.object);
    proposal.node->leaving -= proposal.motive == Motive::kDrain;
  }

  // The tier's coldest replica is proposed, unless it turns out to have been used since it was queued. Either
  // way it is queued again. Returns false if there is none.
  bool ProposeColdest(Instant now, Node& node, wire::Tier tier, Motive motive) {
    std::optional<Queued> coldest = node.tiers[tier].TakeColdest();
    while (coldest && PublishedAt(node, coldest->object, tier) == nullptr)
      coldest = node.tiers[tier].TakeColdest();
    if (!coldest) return false;
    const auto [object, used_at, rank, turn] = *coldest;
    const Millis read_at = ledger_[object].read_at;
    const Replica& replica = *PublishedAt(node, object, tier);
    const auto found = declined_.find(replica.id);
    const Decline decline = found != declined_.end() ? found->second : Decline();
    const Millis last_use =
        std::max({used_at, decline.looked_up_at, IsRead(object, replica, read_at) ? read_at : 0});
    const bool cold = last_use <= rank || motive == Motive::kDrain;
    node.tiers[tier].Add({object, last_use, cold ? ledger_.ToMillis(now) : last_use});
    if (cold && (now >= decline.until || motive == Motive::kDrain))
      Propose(now, {&node, object, tier, motive, last_use});
    return true;
  }

  // Whether the read at that time took this replica. A reader takes every data piece, or one whole copy.
  bool IsRead(ObjectNumber object, const Replica& replica, Millis read_at) const {
    const Object& shape = ledger_.ShapeOf(object);
    if (shape.has_parity()) return !shape.IsParity(ReplicaId{replica.id});
    return Mix(replica.id + read_at) % shape.wanted_replicas == 0;
  }

  void MakeRoom(Instant now, Node& node) {
    for (const wire::Tier tier : {wire::MEMORY, wire::SSD}) {
      for (int tries = 0; running() && tries < 64 && node.tiers[tier].excess > 0; ++tries) {
        if (!ProposeColdest(now, node, tier, Motive::kMakeRoom)) break;
      }
    }
  }

  void Drain(Instant now, Node& node) {
    node.drained = true;
    const uint64_t window = std::min(kDrainWindowBytes / BytesOf(0), kDrainWindowReplicas);
    for (uint64_t tries = 0; tries < window && node.leaving < window; ++tries) {
      for (const wire::Tier tier : {wire::MEMORY, wire::SSD}) ProposeColdest(now, node, tier, Motive::kDrain);
    }
  }

  // The object's first node that runs, if this process plays it.
  std::optional<std::pair<Node*, wire::Tier>> FirstHolderOf(ObjectNumber object) {
    for (const Replica& replica : ledger_[object].replicas) {
      if (replica.state != State::kPublished || !Runs(replica.node)) continue;
      if (!Plays(replica.node)) break;
      return std::pair(&NodeNumbered(replica.node), static_cast<wire::Tier>(replica.tier));
    }
    return std::nullopt;
  }

  void TestLeases(Instant now) {
    for (; const auto lease = ledger_.long_leases().At(next_long_lease_); ++next_long_lease_) {
      if (ledger_.FromMillis(lease->at) + timing_.max_lease * 9 / 10 > now) return;
      const auto holder = FirstHolderOf(lease->object);
      if (!holder) continue;
      const Motive motive = lease->object % kTestsPerTiming == 0 ? Motive::kTimeLease : Motive::kTestLease;
      if (motive == Motive::kTestLease && part_.unhurried()) {  // As its other proposals do.
        holder->first->to_test.emplace_back(lease->object, holder->second);
        continue;
      }
      part_.gauges.Add(kLeasesTested, Propose(now, {holder->first, lease->object, holder->second, motive}));
    }
  }

  void Promote() {
    for (; const auto reread = ledger_.rereads().At(next_reread_); ++next_reread_) {
      Ledger::Row& row = ledger_[reread->object];
      for (const Replica& source : row.replicas) {
        const bool ours = source.state == State::kPublished && Plays(source.node) && Runs(source.node);
        if (!ours || !IsRead(reread->object, source, reread->at) ||
            row.Find(source.node, wire::MEMORY) != nullptr)
          continue;
        Node& node = NodeNumbered(source.node);
        if (std::ranges::count(node.to_promote, reread->object) == 0)
          node.to_promote.push_back(reread->object);
        if (!part_.unhurried()) RequestPromotions(node);
      }
    }
  }

  void RequestPromotions(Node& node) {
    for (const ObjectNumber object : std::exchange(node.to_promote, {})) {
      const Replica* source = PublishedAt(node, object, wire::SSD);
      if (source == nullptr || ledger_[object].Find(node.number, wire::MEMORY) != nullptr) continue;
      if (auto* request = Tell(node, object, &wire::Message::add_copy_requests))
        request->set_source(source->id);
    }
  }

  bool Propose(Instant now, Proposal proposal) {
    Node& node = *proposal.node;
    const Replica* replica = PublishedAt(node, proposal.object, proposal.tier);
    if (replica == nullptr || proposals_.contains(replica->id)) return false;
    if (proposal.motive == Motive::kMakeRoom && proposal.tier == wire::MEMORY) {
      const bool admitted = node.writes_saved > 0 || part_.options.drive_writes_per_day == 0;
      proposal.demotion = admitted ? wire::Eviction::WANTED : wire::Eviction::TO_MATCH;
    }
    if (proposal.motive == Motive::kMakeRoom) node.tiers[proposal.tier].excess -= BytesOf(proposal.object);
    node.leaving += proposal.motive == Motive::kDrain;
    Send(now, replica->id, proposals_[replica->id] = proposal);
    return true;
  }

  void Resend(Instant now, uint64_t id, Proposal& proposal) {
    const Life life = ledger_.LifeOf(proposal.node->number);
    const bool called_off = proposal.motive == Motive::kDrain && life != Life::kDraining;
    if (life == Life::kDead || (called_off && proposal.since == kNever)) return EndProposal(id);
    if (proposal.since != kNever) leaders_.Doubt(leaders_.LeaderOf(ShardFor(proposal.object)));
    Send(now, id, proposal);
  }

  void ResendAt(Instant when, uint64_t id, Proposal& proposal) {
    resends_.emplace(proposal.resend_at = when, id);
  }

  void Send(Instant now, uint64_t id, Proposal& proposal) {
    const Node& node = *proposal.node;
    if (!Runs(node.number)) return;
    proposal.since = std::min(proposal.since, now);
    const bool routine = proposal.motive == Motive::kMakeRoom || proposal.motive == Motive::kTestLease;
    const bool can_wait = routine && part_.unhurried();  // As node/eviction/evictor.cc.
    const Duration patience = can_wait ? timing_.claim_term : timing_.resend;
    ResendAt(now + std::clamp(now - proposal.since, patience, 10 * timing_.resend), id, proposal);
    proposal.sent_in_epoch = EpochFor(proposal.object);
    wire::Eviction* eviction = Tell(node, proposal.object, &wire::Message::add_evictions);
    if (eviction == nullptr) return;

    Ledger::Row& row = ledger_[proposal.object];
    ++row.undeclined;
    eviction->set_replica(id);
    if (proposal.motive == Motive::kMakeRoom)
      eviction->set_idle_us(ToMicros(now - ledger_.FromMillis(proposal.used_at)));
    eviction->set_leaving(proposal.motive == Motive::kDrain);
    eviction->set_spare(PublishedAt(node, proposal.object, OtherThan(proposal.tier)) != nullptr);
    if (eviction->leaving()) row.flags |= Ledger::kDrained;
    if (eviction->spare() || eviction->leaving()) return;
    eviction->set_demotion(proposal.demotion);
    row.flags |= Ledger::kProposed;
  }

  void BeginCopy(Instant now, Node& node, const wire::CopyOrder& order) {
    part_.gauges.Add(kOrders);
    if (!Accepts(node, order.scope())) return;
    const ObjectNumber object = Ledger::NumberOf(order.object().key());
    Ledger::Row& row = ledger_[object];
    if (const auto found = proposals_.find(order.source().replica());
        found != proposals_.end() && order.tier() == wire::SSD) {
      Answered(now, found->second);
      Declined(object);
      ResendAt(now + timing_.claim_term, found->first, found->second);
    }
    if (row.Find(order.replica()) != nullptr) return;  // A repeat.
    if (row.Find(node.number, order.tier()) != nullptr ||
        !row.Seal(order.replica(), node.number, order.tier()))
      return Progress({&node, object, order.replica()}, wire::CopyProgress::FAILED);

    if (order.tier() == wire::SSD) node.writes_saved -= BytesOf(object);
    part_.gauges.Add(order.purpose() == wire::CopyOrder::REPAIR ? kRepairs
                     : order.tier() == wire::SSD                ? kDemotions
                                                                : kPromotions);
    // To rebuild a piece is to read as much as the whole object.
    const Duration takes = part_.chunk_time() * row.keys.count * (1 + order.xor_with_size()) /
                           ledger_.ShapeOf(object).data_pieces;
    copies_.emplace(now + takes,
                    Copy{&node, object, order.replica(), order.purpose() == wire::CopyOrder::REPAIR});
  }

  // Until the copy has had its verdict.
  void ReportSealed(Instant now, Copy copy) {
    const Replica* replica = ledger_[copy.object].Find(copy.replica);
    if (replica == nullptr || replica->state != State::kSealed || !Runs(copy.node->number)) return;
    Progress(copy, wire::CopyProgress::SEALED);
    ++copy.reports;
    copies_.emplace(now + timing_.ResendAfter(copy.reports), copy);
  }

  void Progress(const Copy& copy, wire::CopyProgress::State state) {
    if (wire::CopyProgress* progress = Tell(*copy.node, copy.object, &wire::Message::add_copy_progress)) {
      progress->set_replica(copy.replica);
      progress->set_state(state);
    }
  }

  const Part part_;
  const Ledger& ledger_;
  const Timing timing_;
  Random random_{FreshSeed()};
  Leaders leaders_{part_.seeds, timing_, random_};
  std::vector<Node> nodes_;
  absl::flat_hash_map<uint64_t, Proposal> proposals_;  // By replica.
  absl::flat_hash_map<uint64_t, Decline> declined_;
  absl::btree_set<std::pair<Instant, uint64_t>> resends_;
  absl::btree_multimap<Instant, Copy> copies_;  // By when each is next reported.
  Instant next_beat_{};
  uint64_t beats_ = 0;
  uint64_t next_long_lease_ = 0;
  uint64_t next_reread_ = 0;
};

}  // namespace

std::unique_ptr<Actor> MakeStandInNodes(const Part& part) { return std::make_unique<StandInNodes>(part); }

}  // namespace kvtarn::bench
