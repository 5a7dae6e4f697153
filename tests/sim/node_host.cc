#include "sim/node_host.h"

#include "sim/bytes.h"

namespace kvtarn::sim {
namespace {

void NoteState(const node::Replica& replica, ReplicaFacts& facts, Time now) {
  const bool published = replica.state == node::ReplicaState::kPublished;
  if (published && facts.confirmed_at == kNotYet) facts.confirmed_at = now;
  facts.offerable = published;
}

}  // namespace

NodeHost::NodeHost(Stage& stage, const Address& address)
    : Process(stage.scheduler, stage.network, address), stage_(stage), memory_(stage.settings.memory_bytes) {
  while (stage.settings.ssd_bytes > 0 && disks_.size() < stage.settings.drives)
    disks_.emplace_back(stage, *this);
}

Actor& NodeHost::Boot() {
  const std::vector<std::byte> before = std::exchange(memory_, std::vector(memory_.size(), std::byte{0xee}));
  for (const node::KeptReplica& kept : image_.replicas) {
    for (const node::Extent& extent : kept.entry.extents) {
      std::copy_n(&before[extent.offset], extent.length, &memory_[extent.offset]);
    }
  }
  node::NodeConfig config{.name = name(),
                          .address = name(),
                          .rack = stage_.ledger.RackOf(*this),
                          .machine = machine,
                          .wall_clock = [this] { return WallClock(); },
                          .meta_servers = stage_.MetaAddresses(),
                          .link_bytes_per_s = stage_.settings.link_bytes_per_s,
                          .timing = stage_.settings.timing,
                          .seed = scheduler_.random().Next()};
  config.ssd.drive_writes_per_day = stage_.settings.drive_writes_per_day;
  config.ssd.scrub_period = stage_.settings.scrub_period;
  config.ssd.lone_puts = stage_.settings.lone_puts;
  std::vector<node::Disk*> disks;
  for (SimDisk& disk : disks_) disks.push_back(&disk);
  mover_.Boot({.link = {.cap_bytes_per_s = stage_.settings.cap_bytes_per_s}}, name());
  node_.emplace(config, memory_, mover_, disks);
  node_->table().OnExposedSpaceFreed([this](std::span<std::byte> pages) { mover_.KeepLentPages(pages); });
  node_->RestoreMemory(std::exchange(image_, {}));
  return *node_;
}

void NodeHost::Terminate(Duration back_within) {
  if (!running()) return;
  scheduler_.Trace(name(), " is asked to stop");
  if (back_within > 0s) {
    node_->BeginStop(back_within);
    EndTurn();
  }
  AfterTurn();
  for (ReplicaFacts* facts : held_) {
    if (!facts->on_ssd && facts->offerable && !facts->lost) owed_.push_back(facts);
  }
  image_ = node_->KeepMemory(Now());
  // The shell verifies each replica as it loads it.
  std::erase_if(image_.replicas, [&](const node::KeptReplica& kept) {
    const node::Replica* replica = node_->table().Find(kept.entry.replica);
    if (replica == nullptr) return false;
    const node::Pin pin(node_->table(), *node_->table().Find(replica->id));
    return PayloadSum(AsConst(pin.bytes(0, replica->object.piece_bytes())), 0, replica->object.grid()) !=
           kept.entry.payload_sum;
  });
  for (size_t drive = 0; drive < disks_.size(); ++drive) {
    if (node_->drive(drive).sound()) disks_[drive].MarkClean();
  }
  terminating_ = true;
  Kill();
  terminating_ = false;
}

void NodeHost::ShrinkKeptMemory(double share) {
  for (const auto size = static_cast<size_t>(share * image_.replicas.size());
       image_.replicas.size() > size;) {
    stage_.ledger.replica(Raw(image_.replicas.back().entry.replica)).lost = true;
    image_.replicas.pop_back();
  }
}

void NodeHost::Destroy() {
  mover_.KeepLentPages(memory_);
  mover_.Abandon();
  for (SimDisk& disk : disks_) disk.Cure();
  node_.reset();
  for (ReplicaFacts* replica : std::exchange(held_, {})) {
    replica->held = false;
    if (replica->crashed_at == kNotYet) replica->crashed_at = stage_.scheduler.now();
    replica->lost |= !replica->on_ssd && std::ranges::count(owed_, replica) == 0;
  }
  if (terminating_) return;
  for (ReplicaFacts* replica : std::exchange(owed_, {})) replica->lost = true;
}

Instant NodeHost::Poll(Instant now) {
  if (arriving_ || (node_->table().size() != table_size_ && HasArrival())) arrived_at_ = now;
  const Instant next = node_->Poll(now);
  const Instant movers_next = mover_.Poll(now);
  return node_->needs_poll() ? now : std::min(next, movers_next);
}

bool NodeHost::HasArrival() {
  node::ReplicaTable& table = node_->table();
  for (auto* replica = table.FirstAfter({}); replica != nullptr; replica = table.FirstAfter(replica->id)) {
    if (replica->state >= node::ReplicaState::kPublished || replica->counterpart != ReplicaId{}) continue;
    const ReplicaFacts& facts = stage_.ledger.replica(Raw(replica->id));
    if (!facts.relayed) return true;
    // A plan may evict for one lease. The second is for its way here.
    const bool fresh = facts.no_room_at != kNotYet &&
                       stage_.scheduler.now() < facts.no_room_at + 2 * stage_.settings.timing.max_lease;
    if (fresh && disks_.empty() && replica->state < node::ReplicaState::kSealed &&
        replica->object.piece_bytes() <= memory_.size() / 3)
      return true;
  }
  return false;
}

void NodeHost::CheckProposals(Instant now) {
  if (now < arrived_at_ + stage_.settings.timing.claim_term) return;
  for (const auto& [leader, batch] : node_->outbox().batches()) {
    for (const wire::Eviction& proposal : batch->evictions()) {
      const node::Replica* replica = node_->table().Find(ReplicaId{proposal.replica()});
      if (proposal.leaving() || proposal.spare() || proposal.demotion() == wire::Eviction::WANTED ||
          replica == nullptr || replica->damaged)
        continue;
      scheduler_.Fail("evicted", name(), " would drop replica ", proposal.replica(),
                      ", and nothing is arriving");
    }
  }
}

void NodeHost::AfterTurn() {
  // As a shell would measure its link.
  wire::LinkReport link;
  link.set_sent_bytes_per_s(
      step_pause > 0s ? 1 + static_cast<uint64_t>(static_cast<double>(step_bytes) / ToSeconds(step_pause))
                      : 1 << 30);
  node_->NoteLink(link);
  node::ReplicaTable& table = node_->table();
  std::erase_if(held_, [&](ReplicaFacts* facts) {
    const node::Replica* replica = table.Find(facts->id);
    facts->held = replica != nullptr && replica->state >= node::ReplicaState::kSealed;
    if (!facts->held && !(facts->on_ssd && HasGivenUp(facts->drive))) stage_.leases.Freed(*facts);
    if (facts->held) NoteState(*replica, *facts, scheduler_.now());
    return !facts->held;
  });
  if (held_.size() != table.size()) NoteNewReplicas();
  table_size_ = table.size();
  arriving_ =
      (held_.size() != table_size_ || !std::ranges::all_of(held_, &ReplicaFacts::offerable)) && HasArrival();
  if (!arriving_) CheckProposals(Now());

  const auto torn =
      std::ranges::find_if(held_, [&](auto* facts) { return facts->torn && IsCorrupt(*facts); });
  if (torn != held_.end() && Stats().unchecked_replicas() == 0) {
    scheduler_.Fail("unchecked", name(), " doubts nothing, and holds torn replica ", Raw((*torn)->id));
  }
}

void NodeHost::NoteNewReplicas() {
  node::ReplicaTable& table = node_->table();
  for (auto* replica = table.FirstAfter({}); replica != nullptr; replica = table.FirstAfter(replica->id)) {
    ReplicaFacts& facts = stage_.ledger.replica(Raw(replica->id));
    if (facts.held || replica->state < node::ReplicaState::kSealed) continue;
    if (facts.node != this) return scheduler_.Fail("stray", name(), " holds replica ", Raw(replica->id));
    facts.held = true;
    facts.freed_at = kNotYet;  // A disk can bring one back.
    facts.on_ssd = replica->tier == wire::SSD;
    facts.drive = Raw(replica->drive);
    facts.lost |= facts.on_ssd && disks_[facts.drive].sick();
    NoteState(*replica, facts, scheduler_.now());
    held_.push_back(&facts);
    std::erase(owed_, &facts);
  }
}

bool NodeHost::Tidy() {
  node::ReplicaTable& table = node_->table();
  uint64_t used_bytes = 0;
  for (const ReplicaFacts* facts : held_) {
    const node::Replica* replica = table.Find(facts->id);
    if (replica == nullptr || replica->state != node::ReplicaState::kPublished || replica->pins > 0)
      return false;
    if (replica->tier == wire::MEMORY) used_bytes += table.memory().Footprint(replica->object.piece_bytes());
  }
  const wire::NodeStats stats = Stats();
  return table.size() == held_.size() && stats.reserved_bytes() == 0 &&
         stats.memory_used_bytes() == used_bytes;
}

bool NodeHost::Scrubbed() {
  const auto corrupt = [&](const ReplicaFacts* facts) { return IsCorrupt(*facts); };
  return Stats().unchecked_replicas() == 0 &&
         (stage_.settings.scrub_period > 1h || std::ranges::none_of(held_, corrupt));
}

void NodeHost::Scrub() {
  for (const ReplicaFacts* facts : held_) {
    node::Replica* replica = node_->table().Find(facts->id);
    if (replica == nullptr || replica->state < node::ReplicaState::kSealed || facts->on_ssd ||
        facts->object->garbled || facts->object->puts.empty())
      continue;
    const node::Pin pin(node_->table(), *replica);
    if (replica->object.piece_bytes() != facts->RightBytes().size() ||
        !facts->MayHave(scheduler_.now(), 0, Gather(AsConst(pin.bytes(0, replica->object.piece_bytes()))))) {
      scheduler_.Fail("overwritten", name(), " holds other bytes for replica ", Raw(facts->id));
    }
  }
}

void NodeHost::SetDraining(bool draining) {
  if (std::exchange(drain_wanted_, draining) == draining) return;
  scheduler_.Trace(name(), draining ? " is drained" : " is no longer drained");
  RepeatDrainOrder(++drain_commands_, stage_.etcd.record().orders_changed_in);
}

void NodeHost::RepeatDrainOrder(uint64_t command, uint64_t orders_changed_in) {
  const meta::PoolRecord& record = stage_.etcd.record();
  const bool ordered = std::ranges::count(meta::MapOf(record).draining(), name()) > 0;
  if (command != drain_commands_ ||
      (ordered == drain_wanted_ && record.orders_changed_in != orders_changed_in))
    return;
  const std::vector<Address> servers = stage_.MetaAddresses();
  Order(drain_wanted_ ? wire::NodeOrder::DRAIN : wire::NodeOrder::CANCEL,
        servers[scheduler_.random().Below(servers.size())]);
  scheduler_.After(stage_.settings.timing.resend,
                   [=, this] { RepeatDrainOrder(command, orders_changed_in); });
}

void NodeHost::Order(wire::NodeOrder::Kind kind, const Address& through, Incarnation only_for) {
  auto message = std::make_shared<wire::Message>();
  message->mutable_node_order()->set_node(name());
  message->mutable_node_order()->set_kind(kind);
  message->mutable_node_order()->set_only_for(Raw(only_for));
  message->mutable_node_order()->set_as_of(stage_.etcd.record().version);
  stage_.network.Send(*stage_.network.Find("client0"), through, std::move(message));
}

void NodeHost::Damage(ReplicaFacts& facts) {
  node::Replica* replica = node_->table().Find(facts.id);
  if (replica == nullptr || facts.lost) return;
  scheduler_.Trace(name(), " damages replica ", Raw(facts.id));
  facts.lost = facts.object->garbled = true;
  if (facts.on_ssd) return disks_[facts.drive].Damage(facts.id);
  const node::Pin pin(node_->table(), *replica);
  pin.bytes(scheduler_.random().Below(replica->object.piece_bytes()), 1).front()[0] ^= std::byte{0x10};
}

}  // namespace kvtarn::sim
