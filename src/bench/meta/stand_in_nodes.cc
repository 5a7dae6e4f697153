// Storage nodes with no bytes: they attach, confirm publishes, and stay exactly full by proposing evictions.
// They also test the long leases, by proposing each such object shortly before its lease ends.
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "bench/meta/stand_ins.h"
#include "wire/convert.h"

namespace kvtarn::bench {
namespace {

constexpr size_t kReplicasPerPage = 1024;
constexpr uint64_t kMemoryBytes = uint64_t{96} << 30;
// One tested object in so many is proposed until it goes, to see that its lease ends on time.
constexpr ObjectNumber kTestsPerTiming = 16;

class StandInNodes : public Actor {
 public:
  explicit StandInNodes(const Part& part) : part_(part), ledger_(part.ledger), nodes_(part.machines()) {
    for (uint32_t place = 0; place < nodes_.size(); ++place) {
      nodes_[place].number = part.MachineAt(place);
      nodes_[place].name = absl::StrCat("stand-in-", nodes_[place].number);
    }
  }

  void Receive(Instant now, const Address& from, const wire::Message& message) override {
    if (message.has_map() && leaders_.Learn(message.map())) FollowMap(now);
    const std::optional<uint32_t> machine = MachineOn(from);
    if (!machine) return;
    Node& node = NodeNumbered(*machine);
    if (!message.map().shards().empty()) node.map_version = message.map().version();
    for (const auto& request : message.inventory_requests()) List(node, from, request);
    for (const auto& attached : message.attacheds()) Attach(node, attached.scope());
    for (const auto& verdict : message.verdicts()) Obey(now, node, from, verdict);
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
      Beat(nodes_[beats_++ % nodes_.size()]);
    }
    if (part_.stage == Stage::kRunning) TestLeases(now);
    while (!resends_.empty() && resends_.begin()->first <= now) {
      const auto [due, object] = resends_.extract(resends_.begin()).value();
      const auto found = proposals_.find(object);
      if (found != proposals_.end() && found->second.resend_at == due) Resend(now, object, found->second);
    }
    part_.gauges.busy = part_.stage < Stage::kAuditing || !proposals_.empty();
    return std::min({next_beat_, now + 5ms, leaders_.Poll(now, outbox())});
  }

 private:
  struct Shard {
    uint64_t epoch = 0;
    uint64_t attachment = 0;
    bool attached = false;
    std::deque<ObjectNumber> objects;  // The next to be proposed first. Those that were freed linger.
    std::vector<ObjectNumber> listed;
  };

  struct Node {
    uint32_t number;
    std::string name;
    uint64_t map_version = 0;
    int64_t excess = 0;  // Replicas beyond what it began with, less those proposed to make room.
    std::vector<Shard> shards;
    std::vector<wire::Verdict> freed;  // To be reported with its next heartbeat.
  };

  enum class Motive { kMakeRoom, kTestLease, kTimeLease };

  struct Proposal {
    Node* node;
    Motive motive;
    Instant since = kNever;  // Of the wait for an answer.
    Instant resend_at;
    Address sent_to;
  };

  Node& NodeNumbered(uint32_t number) { return nodes_[number / part_.count]; }
  bool Plays(uint32_t number) const { return number % part_.count == part_.index; }
  ShardId ShardFor(ObjectNumber object) const {
    return ShardOf(Ledger::KeyOf(object), leaders_.shard_count());
  }
  int SideOf(const Node& node, ObjectNumber object) const { return ledger_[object].nodes[1] == node.number; }
  bool Has(const Node& node, ObjectNumber object) const {
    return !(ledger_[object].flags & Ledger::kFreed << SideOf(node, object));
  }

  wire::Message& FrameTo(const Node& node, const Address& line) {
    wire::Message& frame = outbox().To(line);
    frame.set_node(node.name);
    return frame;
  }

  void FollowMap(Instant now) {
    if (nodes_.front().shards.empty()) Fill();
    for (auto& [object, proposal] : proposals_) {
      if (proposal.sent_to != leaders_.LeaderOf(ShardFor(object))) Send(now, object, proposal);
    }
  }

  void Fill() {
    for (Node& node : nodes_) node.shards.resize(leaders_.shard_count());
    for (ObjectNumber object = 0; object < part_.options.objects; ++object) {
      const auto [first, second] = ledger_.FirstNodesOf(object);
      for (const uint32_t number : {first, second}) {
        if (Plays(number)) NodeNumbered(number).shards[Raw(ShardFor(object))].objects.push_back(object);
      }
    }
  }

  void Beat(Node& node) {
    wire::Heartbeat heartbeat;
    heartbeat.set_name(node.name);
    heartbeat.set_incarnation(1);
    heartbeat.set_address(Ledger::AddressOf(node.number));
    heartbeat.set_rack(absl::StrCat("rack-", node.number % 40));
    heartbeat.set_pool(leaders_.map().pool());
    heartbeat.set_map_version(node.map_version);
    heartbeat.mutable_stats()->set_memory_bytes(kMemoryBytes);
    heartbeat.mutable_stats()->set_memory_used_bytes(kMemoryBytes);
    heartbeat.mutable_stats()->set_eviction_age_us(ToMicros(1000s));
    for (uint32_t shard = 0; shard < node.shards.size(); ++shard) {
      if (!node.shards[shard].attached) heartbeat.add_unattached_shards(shard);
    }
    for (const Address& server : leaders_.servers()) {
      *FrameTo(node, Line(server, node.number)).mutable_heartbeat() = heartbeat;
    }
    for (const wire::Verdict& verdict : node.freed) {
      const Address& leader = leaders_.LeaderOf(ShardId{verdict.scope().shard()});
      if (!leader.empty()) Report(node, Line(leader, node.number), verdict, wire::ReplicaReport::MISSING);
    }
    node.freed.clear();
  }

  void Report(const Node& node, const Address& line, const wire::Verdict& verdict,
              wire::ReplicaReport::State state) {
    wire::ReplicaReport& report = *FrameTo(node, line).add_replica_reports();
    *report.mutable_scope() = verdict.scope();
    *report.mutable_key() = verdict.key();
    report.set_replica(verdict.replica());
    report.set_state(state);
  }

  // The shard, unless the scope is that of a deposed leader.
  Shard* Heed(Node& node, const wire::Scope& scope) {
    if (scope.shard() >= node.shards.size() || scope.epoch() < node.shards[scope.shard()].epoch)
      return nullptr;
    node.shards[scope.shard()].epoch = scope.epoch();
    return &node.shards[scope.shard()];
  }

  void List(Node& node, const Address& line, const wire::InventoryRequest& request) {
    Shard* shard = Heed(node, request.scope());
    if (shard == nullptr || request.scope().attachment() < shard->attachment) return;
    if (request.scope().attachment() > shard->attachment) {
      ledger_.Attachment(node.number, ShardId{request.scope().shard()}) = 0;
      shard->attachment = request.scope().attachment();
      shard->attached = false;
      for (const ObjectNumber object : shard->objects) __builtin_prefetch(&ledger_[object].flags);
      std::erase_if(shard->objects, [&](ObjectNumber object) { return !Has(node, object); });
      shard->listed.assign(shard->objects.begin(), shard->objects.end());
    }
    if (shard->attached) return;
    wire::Inventory& page = *FrameTo(node, line).add_inventories();
    *page.mutable_scope() = request.scope();
    page.set_page(request.page());
    const size_t end = std::min((request.page() + 1) * kReplicasPerPage, shard->listed.size());
    page.set_last(end == shard->listed.size());
    for (size_t i = request.page() * kReplicasPerPage; i < end; ++i) {
      const ObjectNumber object = shard->listed[i];
      wire::Inventory::Replica& replica = *page.add_replicas();
      replica.set_id(ledger_[object].replicas[SideOf(node, object)]);
      ledger_.Describe(object, replica.mutable_object());
    }
  }

  void Attach(Node& node, const wire::Scope& scope) {
    Shard* shard = Heed(node, scope);
    if (shard == nullptr || scope.attachment() != shard->attachment) return;
    shard->attached = true;
    shard->listed = std::vector<ObjectNumber>();
    ledger_.Attachment(node.number, ShardId{scope.shard()}) = scope.attachment();
  }

  void Obey(Instant now, Node& node, const Address& line, const wire::Verdict& verdict) {
    const ObjectNumber object = Ledger::NumberOf(verdict.key());
    Ledger::Row& row = ledger_[object];
    if (verdict.outcome() == wire::Verdict::KEEP) --row.undeclined;
    Shard* shard = Heed(node, verdict.scope());
    if (shard == nullptr || !shard->attached || verdict.scope().attachment() != shard->attachment) return;
    const int side = SideOf(node, object);
    const bool has = row.replicas[side] == verdict.replica() && Has(node, object);
    if (verdict.outcome() == wire::Verdict::FREE && has) Free(now, node, object);
    if (verdict.outcome() == wire::Verdict::FREE) node.freed.push_back(verdict);
    if (verdict.outcome() == wire::Verdict::KEEP)
      Keep(now, node, object, FromMicros(verdict.retry_after_us()));
    if (verdict.outcome() != wire::Verdict::PUBLISHED && verdict.outcome() != wire::Verdict::RECHECK) return;

    Report(node, line, verdict, has ? wire::ReplicaReport::HELD : wire::ReplicaReport::MISSING);
    const uint16_t held = Ledger::kHeld << side;
    if (!has || row.flags.fetch_or(held) & held) return;
    shard->objects.push_back(object);
    ++node.excess;
    MakeRoom(now, node);
  }

  // A reader raises the lease and then reads the flags; this does the reverse. So one of them sees a
  // violation.
  void Free(Instant now, Node& node, ObjectNumber object) {
    Ledger::Row& row = ledger_[object];
    const uint16_t before = row.flags.fetch_or(Ledger::kFreed << SideOf(node, object));
    if (ledger_.ToMillis(now) < row.leased_until) part_.gauges.Add(kLeaseViolations);
    if (!(before & Ledger::kEitherFreed)) part_.gauges.Add(kEvictions);
    --node.excess;

    const auto found = proposals_.find(object);
    if (found == proposals_.end() || found->second.node != &node) return;
    Answered(now, found->second);
    Withdraw(object);
  }

  void Keep(Instant now, Node& node, ObjectNumber object, Duration retry_after) {
    const auto found = proposals_.find(object);
    if (found == proposals_.end() || found->second.node != &node || found->second.since == kNever) return;
    Proposal& proposal = found->second;
    const Instant sent_at = proposal.since;
    Answered(now, proposal);
    if (proposal.motive == Motive::kMakeRoom) part_.gauges.Add(kEvictionsDeclined);
    // More than the lease that is being timed: another reader has come, or the shard is being rebuilt.
    if (proposal.motive != Motive::kTimeLease || retry_after > timing_.max_lease / 4) return Withdraw(object);
    // The leader measured the time left after the proposal was first sent, so its lease ends no sooner.
    const Millis kept_until = ledger_.ToMillis(sent_at + retry_after);
    RaiseTo(part_.gauges.overstay, kept_until - std::min<Millis>(kept_until, ledger_[object].asked_until));
    proposal.resend_at = now + retry_after;
    resends_.emplace(proposal.resend_at, object);
  }

  void Answered(Instant now, Proposal& proposal) {
    const Instant since = std::exchange(proposal.since, kNever);
    if (since != kNever) part_.gauges.Waited(kEvictionWait, now - since);
  }

  void Withdraw(ObjectNumber object) {
    const Proposal proposal = proposals_.extract(object).mapped();
    proposal.node->excess += proposal.motive == Motive::kMakeRoom;
  }

  // Two proposals for each Put let it catch up after some were declined.
  void MakeRoom(Instant now, Node& node) {
    for (int tries = 0, proposed = 0; tries < 64 && proposed < 2 && node.excess > 0; ++tries) {
      std::deque<ObjectNumber>& objects = node.shards[random_.Below(node.shards.size())].objects;
      while (!objects.empty() && !Has(node, objects.front())) objects.pop_front();
      if (objects.empty()) continue;
      objects.push_back(objects.front());
      objects.pop_front();
      proposed += Propose(now, node, objects.back(), Motive::kMakeRoom);
    }
  }

  void TestLeases(Instant now) {
    for (; next_pin_ < ledger_.pins(); ++next_pin_) {
      const Ledger::Pin pin = ledger_.PinAt(next_pin_);
      if (pin.asked_at == 0 || ledger_.FromMillis(pin.asked_at) + timing_.max_lease * 9 / 10 > now) return;
      const uint32_t number = ledger_[pin.object].nodes[0];
      if (!Plays(number) || !Has(NodeNumbered(number), pin.object)) continue;
      const Motive motive = pin.object % kTestsPerTiming == 0 ? Motive::kTimeLease : Motive::kTestLease;
      part_.gauges.Add(kLeasesTested, Propose(now, NodeNumbered(number), pin.object, motive));
    }
  }

  bool Propose(Instant now, Node& node, ObjectNumber object, Motive motive) {
    const auto [proposal, added] = proposals_.try_emplace(object, Proposal{&node, motive});
    if (!added) return false;
    node.excess -= motive == Motive::kMakeRoom;
    ledger_[object].flags |= Ledger::kProposed;
    Send(now, object, proposal->second);
    return true;
  }

  void Resend(Instant now, ObjectNumber object, Proposal& proposal) {
    if (proposal.since != kNever) leaders_.Doubt(proposal.sent_to);
    Send(now, object, proposal);
  }

  void Send(Instant now, ObjectNumber object, Proposal& proposal) {
    proposal.since = std::min(proposal.since, now);
    proposal.resend_at = now + std::clamp(now - proposal.since, timing_.resend, 10 * timing_.resend);
    resends_.emplace(proposal.resend_at, object);
    const Node& node = *proposal.node;
    const ShardId id = ShardFor(object);
    const Shard& shard = node.shards[Raw(id)];
    proposal.sent_to = leaders_.LeaderOf(id);
    if (!shard.attached || proposal.sent_to.empty()) return;

    ++ledger_[object].undeclined;
    wire::Eviction& eviction = *FrameTo(node, Line(proposal.sent_to, node.number)).add_evictions();
    eviction.mutable_scope()->set_shard(Raw(id));
    eviction.mutable_scope()->set_epoch(shard.epoch);
    eviction.mutable_scope()->set_attachment(shard.attachment);
    ToWire(Ledger::KeyOf(object), eviction.mutable_key());
    eviction.set_replica(ledger_[object].replicas[SideOf(node, object)]);
  }

  const Part part_;
  const Ledger& ledger_;
  const Timing timing_;
  Random random_{FreshSeed()};
  Leaders leaders_{part_.seeds, timing_, random_};
  std::vector<Node> nodes_;
  absl::flat_hash_map<ObjectNumber, Proposal> proposals_;
  absl::btree_set<std::pair<Instant, ObjectNumber>> resends_;
  Instant next_beat_{};
  uint64_t beats_ = 0;
  uint64_t next_pin_ = 0;
};

}  // namespace

std::unique_ptr<Actor> MakeStandInNodes(const Part& part) { return std::make_unique<StandInNodes>(part); }

}  // namespace kvtarn::bench
