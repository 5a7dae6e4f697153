#include "meta/leader/nodes/fleet.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/names.h"
#include "base/probe.h"
#include "kvtarn/limits.h"
#include "wire/incarnations.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxNodes = 100'000;
// How long the status goes on listing a node that is gone.
constexpr Duration kRemembered = 1h;
// The drains of so many nodes outlast that. The pool's record has room for these, even with the longest
// names.
constexpr size_t kMostDormantDrains = 256;

bool IsLabel(std::string_view text) { return text.size() <= Fleet::kMaxNameBytes && IsPrintable(text); }

bool IsValid(const wire::Heartbeat& heartbeat) {
  return IsServerName(heartbeat.name()) && !heartbeat.address().empty() && IsLabel(heartbeat.address()) &&
         IsLabel(heartbeat.rack()) && heartbeat.incarnation() != 0;
}

// Whether any of some nodes lies outside a given rack.
class RackSet {
 public:
  void Add(const Node& node) {
    several_ |= first_ && *first_ != node.rack_id;
    first_ = node.rack_id;
  }
  bool HasOtherThan(const Node& node) const { return several_ || (first_ && *first_ != node.rack_id); }

 private:
  std::optional<uint64_t> first_;
  bool several_ = false;
};

// A node that has not been read yet knows only how fast it was written to.
uint64_t LinkRateOf(const wire::NodeStats& stats) {
  const wire::LinkReport& link = stats.link();
  const uint64_t measured = link.sent_bytes_per_s() > 0 ? link.sent_bytes_per_s() : link.bytes_per_s();
  const uint64_t cap = stats.link_bytes_per_s();
  return measured > 0 && cap > 0 ? std::min(measured, cap) : std::max(measured, cap);
}

// A moving mean, in which each heartbeat's share is a quarter.
uint64_t SendingRateOf(const Node& node, const wire::LinkReport& link, Duration heartbeat) {
  constexpr uint64_t kMostBytes = uint64_t{1} << 40;
  const uint64_t before = std::min(node.stats.link().sent_bytes(), link.sent_bytes());
  const auto bytes = static_cast<double>(std::min(link.sent_bytes() - before, kMostBytes));
  return (3 * node.sending_bytes_per_s + static_cast<uint64_t>(bytes / ToSeconds(heartbeat))) / 4;
}

uint64_t LargestThatFits(const wire::NodeStats& stats) {
  return HasRoomFor(stats, kMaxObjectBytes) ? kMaxObjectBytes : RoomOf(stats);
}

}  // namespace

std::optional<NodeId> Fleet::Find(const std::string& name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<NodeId> Fleet::FindAt(const std::string& address) const {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? std::nullopt : std::optional(found->second);
}

NodeId Fleet::Expect(const std::string& name) {
  const std::optional<NodeId> known = Find(name);
  if (!known) return Add(name);
  // The last leader kept its session, so it may have heard the node while this server did not.
  if (Node& node = (*this)[*known]; node.presence == Node::Presence::kGone) {
    node.gone_by_hearsay = false;
    node.presence = Node::Presence::kAbsent;
    node.silence = timing_.node_absent;
  }
  return *known;
}

NodeId Fleet::Add(const std::string& name) {
  if (vacant_.empty()) {
    vacant_.push_back(NodeId{size()});
    nodes_.emplace_back();
  }
  const NodeId id = vacant_.back();
  vacant_.pop_back();
  Node& node = (*this)[id] = Node();
  node.name = name;
  node.silence = timing_.node_absent;
  node.time_to_attach = UsualTimeToAttach();
  by_name_[name] = id;
  ApplyOrder(node);
  return id;
}

std::optional<Fleet::Heard> Fleet::Hear(const Address& from, const wire::Heartbeat& heartbeat) {
  std::optional<NodeId> id = Find(heartbeat.name());
  if (!IsValid(heartbeat) || (!id && by_name_.size() >= kMaxNodes)) {
    KVTARN_LOG(kWarn, "ignoring a node: its heartbeat is invalid or the pool is full", {"peer", from});
    return std::nullopt;
  }
  if (!id) id = Add(heartbeat.name());
  Node& node = (*this)[*id];

  if (node.present() && node.address != heartbeat.address())
    node.namesake.Hear(listened_, node.address, heartbeat.address());
  const Incarnation incarnation{heartbeat.incarnation()};
  // Incarnations have no order. If the one that is believed falls silent, it was the stale one, and the other
  // must be heard before the node is called absent: a Remove does not wait for an absent node.
  if (incarnation == node.former_incarnation && node.present() && node.silence < timing_.node_absent / 2) {
    KVTARN_REACHED("heartbeat_of_former_incarnation");
    KVTARN_LOG(kWarn,
               "ignoring a heartbeat from a node's former self; if this goes on, two nodes share a name",
               {"node", node.name}, {"address", heartbeat.address()});
    return std::nullopt;
  }
  const bool arrived = incarnation != node.incarnation || !node.present();
  // It is forgotten once the node may have become smaller, or is half empty.
  if (node.overfilled)
    node.overflow_bytes += node.published_bytes - std::min(node.published_bytes.get(), RoomOf(node.stats));
  if (incarnation != node.incarnation || 2 * static_cast<double>(RoomOf(node.stats)) > node.capacity_bytes())
    node.overflow_bytes = 0;
  if (incarnation != node.incarnation) {
    if (node.incarnation != Incarnation{} && !node.said_it_restarts) may_lack_nodes_ = false;  // A real loss.
    node.former_incarnation = std::exchange(node.incarnation, incarnation);
    node.emptied = false;
    if (node.starts++ == 0) Prolong(node, node.back_within - node.silence);
  }
  if (arrived) {
    ++version_;
    node.arrived_after = listened_;
    KVTARN_LOG(kInfo, "node is present", {"node", node.name}, {"address", heartbeat.address()});
  }

  Connect(*id, from);
  heard_ += !node.present();
  node.presence = Node::Presence::kPresent;
  node.silence = {};
  if (arrived || node.address != heartbeat.address()) SetAddress(*id, heartbeat.address());
  SetRack(node, heartbeat.rack());
  node.back_within = BoundedRestart(heartbeat.back_within_us());
  node.said_it_restarts = node.restarting();
  // A heartbeat may have waited in a queue since before the node died. Only its map shows that it is later.
  if (const auto order = orders_.find(node.name);
      order != orders_.end() && order->second.kind == NodeOrder::Kind::kRetire &&
      (heartbeat.map_version() >= order->second.given_in || KVTARN_MUTANT("old_heartbeat_ends_retirement"))) {
    KVTARN_REACHED("retired_node_returned");
    LapseOrder(node.name);
  }
  if (const auto order = orders_.find(node.name);
      order != orders_.end() && order->second.only_for != Incarnation{} &&
      !ServedThroughout(order->second.only_for, incarnation) &&
      heartbeat.map_version() >= order->second.given_in && !KVTARN_MUTANT("departure_outlasts_restart")) {
    KVTARN_REACHED("departed_node_returned");
    LapseOrder(node.name);
  }
  ApplyOrder(node);
  node.draining |= heartbeat.draining();
  node.gone_by_hearsay = false;
  node.published_bytes = 0;
  node.lacked_room = false;
  node.unhurried = heartbeat.unhurried();
  node.has_pool = heartbeat.pool() != 0;
  node.stamp = heartbeat.stamp();
  ++node.heartbeats;
  node.unattached_shards = static_cast<uint32_t>(heartbeat.unattached_shards_size());
  node.sending_bytes_per_s =
      arrived ? 0 : SendingRateOf(node, heartbeat.stats().link(), timing_.node_heartbeat);
  // One from before the node's drives were open may be overtaken, and would make it seem small and full.
  const bool overtaken = !arrived && heartbeat.stats().ssd_bytes() < node.stats.ssd_bytes() &&
                         heartbeat.stats().ssd_failed() <= node.stats.ssd_failed();
  if (!overtaken) node.stats = heartbeat.stats();
  most_room_bytes_ = std::max(most_room_bytes_, LargestThatFits(node.stats));
  // A node that has just started counts nothing. It has read its drives by the time that it is attached.
  const bool attached = heartbeat.map_version() != 0 && node.unattached_shards == 0;
  if (attached || KVTARN_MUTANT("any_heartbeat_is_service")) {
    node.time_to_attach = UsualTimeToAttach();
    node.prolonged = false;
    node.starts = 0;
    node.overdue = false;
  }
  if (arrived || node.stats.payload_stuck() == 0) {
    node.stuck_for = {};
    node.payload = Node::Payload::kMoves;
  }
  if (node.stats.payload_stuck() > 0) node.payload = std::max(node.payload, Node::Payload::kInDoubt);
  node.still_sends = node.stats.still_sends();
  node.drive_in_doubt = node.stats.ssd_drives_in_doubt() > 0;
  node.replace_now = false;
  node.emptied = heartbeat.draining() && (attached || node.emptied) && node.stats.replicas() == 0;
  node.has_failed_drive = node.stats.ssd_failed() > 0 || (node.has_failed_drive && !attached);
  node.best_bytes_per_s = std::max(attached ? 0 : node.best_bytes_per_s, LinkRateOf(node.stats));
  node.link_bytes_per_s = node.congested ? node.best_bytes_per_s : LinkRateOf(node.stats);
  node.machine = heartbeat.machine();
  return Heard{*id, arrived};
}

void Fleet::IndexHosts() {
  by_host_.clear();
  for (uint32_t i = 0; i < size(); ++i) {
    for (const uint64_t host : {nodes_[i].host, nodes_[i].machine}) {
      if (!nodes_[i].present() || host == 0) continue;
      if (const auto [entry, added] = by_host_.try_emplace(host, NodeId{i}); !added) entry->second.reset();
    }
  }
}

std::optional<NodeId> Fleet::FindOn(uint64_t sender_host, uint64_t machine) const {
  if (sender_host == 0) return std::nullopt;
  auto found = by_host_.find(sender_host);
  if (found == by_host_.end()) found = by_host_.find(machine);
  return found == by_host_.end() ? std::nullopt : found->second;
}

void Fleet::FindUsualLink() {
  std::vector<uint64_t> rates;
  for (const Node& node : nodes_) {
    if (node.present() && node.link_bytes_per_s > 0) rates.push_back(node.link_bytes_per_s);
  }
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  usual_link_bytes_per_s_ = rates.empty() ? 0 : *median;
}

void Fleet::SetRack(Node& node, const std::string& rack) {
  if (node.rack_id != 0 && node.rack == rack) return;
  // Earlier Puts do not answer for the moves that a new label calls for.
  if (node.rack_id != 0) {
    for (Node& each : nodes_) each.overflow_bytes = 0;
  }
  node.rack = rack;
  const std::string identity = rack.empty() ? "node " + node.name : "rack " + rack;
  node.rack_id = PayloadSum({std::as_bytes(std::span(identity))}).low | 1;
  has_racks_ |= !rack.empty();
  ++racks_version_;
}

Duration Fleet::BoundedRestart(uint64_t micros) const {
  return FromMicros(std::min(micros, ToMicros(timing_.longest_restart)));
}

// Only once between two times in service, or the servers could keep renewing each other's waits.
void Fleet::Prolong(Node& node, Duration time_to_attach) const {
  if (node.prolonged || time_to_attach <= node.time_to_attach) return;
  node.prolonged = true;
  node.time_to_attach = time_to_attach;
}

void Fleet::ListDoubts(const Node& node, wire::Message& message) const {
  const bool attaching =
      node.time_to_attach > UsualTimeToAttach() && !KVTARN_MUTANT("time_to_attach_not_passed_on");
  // It asks early, so as to have the answer by the time that the node is absent.
  const bool missed = !node.present() || node.silence >= timing_.node_absent / 2;
  const bool heard = IsFresh(node) && listened_ < node.vouches_until;
  if (node.presence == Node::Presence::kGone || !(attaching || missed || heard)) return;
  wire::AwaitedNode& report = *message.add_awaited_nodes();
  report.set_name(node.name);
  report.set_incarnation(Raw(node.incarnation));
  if (attaching) report.set_attached_within_us(ToMicros(node.time_to_attach));
  report.set_missed(missed);
  report.set_heard(heard);
}

void Fleet::HearOfDoubt(Node& node, const wire::AwaitedNode& report) const {
  Prolong(node, BoundedRestart(report.attached_within_us()));
  if (report.missed()) node.vouches_until = listened_ + timing_.node_absent;
  // Another life of the node may have none of the replicas.
  const bool same_life = Incarnation{report.incarnation()} == node.incarnation;
  if (report.heard() && same_life) node.vouched_for_until = listened_ + timing_.grace;
  if (report.heard() && (same_life || node.incarnation == Incarnation{}))
    node.heard_elsewhere_until = listened_ + timing_.node_absent;
}

bool Fleet::IsVouchedFor(const Node& node) const {
  return listened_ < node.vouched_for_until && node.silence < timing_.longest_restart && !node.retired &&
         !KVTARN_MUTANT("node_that_another_hears_given_up");
}

void Fleet::ListAwaited(wire::Message& message) const {
  for (const Node& node : nodes_) {
    ListDoubts(node, message);
    const bool drained = !node.reachable() && node.emptied;
    const bool remembered = drained || node.presence == Node::Presence::kGone;
    const Duration left = (remembered ? timing_.grace + kRemembered : node.back_within) - node.silence;
    if (node.name.empty() || left <= 0s) continue;
    wire::AwaitedNode& report = *message.add_awaited_nodes();
    report.set_name(node.name);
    report.set_rack(node.rack);
    report.set_drained(drained);
    report.set_has_failed_drive(node.has_failed_drive);
    report.set_incarnation(Raw(node.incarnation));
    remembered ? report.set_remembered_for_us(ToMicros(left)) : report.set_back_within_us(ToMicros(left));
  }
}

void Fleet::HearOf(const wire::AwaitedNode& report) {
  if (!IsServerName(report.name()) || !IsLabel(report.rack())) return;
  std::optional<NodeId> id = Find(report.name());
  // By the time that this server leads a shard, those that heard the node may have restarted too.
  if (!id && report.back_within_us() > 0 && by_name_.size() < kMaxNodes) id = Add(report.name());
  if (!id && report.remembered_for_us() > 0 && by_name_.size() < kMaxNodes) {
    KVTARN_REACHED("loss_heard_of_through_a_peer");
    id = Add(report.name());
    Node& node = (*this)[*id];
    node.presence = Node::Presence::kGone;
    node.gone_by_hearsay = true;
    node.silence =
        timing_.grace + kRemembered - std::min<Duration>(FromMicros(report.remembered_for_us()), kRemembered);
  }
  if (!id) return;
  Node& node = (*this)[*id];
  if (report.back_within_us() == 0 && report.remembered_for_us() == 0) return HearOfDoubt(node, report);
  // An empty session of the node's may have come before the report.
  if (node.incarnation == Incarnation{}) {
    if (node.gone_by_hearsay && node.rack.empty()) node.rack = report.rack();
    node.emptied |= report.drained();
    node.has_failed_drive |= report.has_failed_drive();
  }
  if (report.back_within_us() == 0 || node.retired || node.presence != Node::Presence::kAbsent) return;
  // A report of another incarnation is from a server that has missed the node's return.
  if (node.incarnation != Incarnation{} && node.incarnation != Incarnation{report.incarnation()}) return;
  // The first report stands, and so does whatever has since ended the wait.
  if (std::exchange(node.said_it_restarts, true)) return;
  KVTARN_REACHED("restart_heard_of_through_a_peer");
  SetRack(node, report.rack());
  node.back_within = node.silence + BoundedRestart(report.back_within_us());
}

void Fleet::Recall(const std::string& name, const std::string& rack) {
  wire::AwaitedNode report;
  report.set_name(name);
  report.set_rack(rack);
  report.set_remembered_for_us(ToMicros(kRemembered));
  HearOf(report);
}

bool Fleet::Reaches(const std::string& name) const {
  const std::optional<NodeId> id = Find(name);
  return id && (*this)[*id].reachable();
}

void Fleet::Follow(const NodeOrders& orders, uint64_t record_version) {
  if (std::exchange(orders_version_, record_version) == record_version) return;
  const NodeOrders lapsed = std::exchange(lapsed_orders_, {});
  const NodeOrders earlier = std::exchange(orders_, {});
  for (const auto& [name, order] : orders) {
    const auto ended = lapsed.find(name);
    (ended != lapsed.end() && ended->second == order ? lapsed_orders_ : orders_)[name] = order;
  }
  for (Node& node : nodes_) {
    if (earlier.contains(node.name) || orders_.contains(node.name)) ApplyOrder(node);
  }
}

void Fleet::ApplyOrder(Node& node) {
  const auto order = orders_.find(node.name);
  const auto is = [&](NodeOrder::Kind kind) { return order != orders_.end() && order->second.kind == kind; };
  node.draining = is(NodeOrder::Kind::kDrain);
  node.retired = is(NodeOrder::Kind::kRetire) && !node.reachable();
  if (node.retired) node.back_within = {};
}

void Fleet::LapseOrder(const std::string& name) {
  if (const auto order = orders_.extract(name)) lapsed_orders_[name] = order.mapped();
}

void Fleet::Connect(NodeId id, const Address& connection) {
  Node& node = (*this)[id];
  if (node.connected && node.connection == connection) return;
  if (node.connected) by_connection_.erase(node.connection);
  node.connected = true;
  node.connection = connection;
  by_connection_[connection] = id;
}

void Fleet::SetAddress(NodeId id, const std::string& address) {
  Node& node = (*this)[id];
  if (FindAt(node.address) == id) by_address_.erase(node.address);
  node.address = address;
  if (!address.empty()) by_address_[address] = id;
}

void Fleet::Disconnected(const Address& connection) {
  const auto found = by_connection_.extract(connection);
  if (!found) return;
  Node& node = (*this)[found.mapped()];
  node.connected = false;
  if (orders_.contains(node.name)) ApplyOrder(node);
  reconnection_due_ = listened_ + 3 * timing_.node_heartbeat;
}

std::vector<NodeId> Fleet::Tick(Instant now, Duration unread) {
  if (now < next_tick()) return {};
  // Silence counts only while this server is listening: if it was paused, the heartbeats are still queued.
  const Duration elapsed = std::min<Duration>(now - std::exchange(last_tick_, now), timing_.node_heartbeat);
  listened_ += elapsed;
  ++version_;

  size_t expected = 0;
  double roomy_less_full = 0;
  double awaited_room = 0;
  Fullness::Census census;
  capacity_bytes_ = 0;
  most_room_bytes_ = 0;
  for (const Node& node : nodes_) {
    expected += node.present() || (node.presence != Node::Presence::kGone && !node.emptied);
    if (node.present()) most_room_bytes_ = std::max(most_room_bytes_, LargestThatFits(node.stats));
    const bool may_return = node.presence != Node::Presence::kGone && !node.draining && !node.retired;
    if (!node.takes_replicas() && may_return && !node.full()) awaited_room += node.capacity_bytes();
    if (!node.takes_replicas()) continue;
    roomy_less_full += node.full() ? -node.capacity_bytes() : node.capacity_bytes();
    capacity_bytes_ += node.capacity_bytes();
    census.Add(node.stats);
  }
  most_have_room_ = roomy_less_full > 0;
  half_have_room_ = roomy_less_full + awaited_room >= 0;
  fullness_.Update(census,
                   /*room_may_return=*/awaited_room >= kLeastShareToFill * (capacity_bytes_ + awaited_room));
  const auto may_bring_more = [&](const Node& node) {
    if (node.present())
      return node.unattached_shards > 0 || listened_ < node.arrived_after + timing_.node_absent;
    // One that has been heard may have left before its inventory.
    const bool absent = node.presence == Node::Presence::kAbsent;
    return !node.name.empty() && (node.incarnation == Incarnation{} || absent) && !node.retired &&
           !node.draining;
  };
  may_be_starting_ =
      listened_ < timing_.longest_restart && (may_lack_nodes_ || std::ranges::any_of(nodes_, may_bring_more));
  FindUsualLink();
  IndexHosts();
  // A server that hears under half the nodes is more likely cut off, or early after a power cut, than right.
  // But they may really be dead, so the grace period only slows (R11).
  const bool doubtful = 2 * heard_ < expected;
  // If it hears them again, it was cut off. Those still absent may have been running until this moment.
  const bool was_deaf = !doubtful && heard_ > heard_in_doubt_;
  if (heard_ > heard_in_doubt_) hearing_due_ = listened_ + 2 * timing_.node_absent;
  heard_in_doubt_ = doubtful ? heard_ : UINT32_MAX;

  std::vector<NodeId> gone;
  for (uint32_t i = 0; i < size(); ++i) {
    Node& node = nodes_[i];
    if (node.name.empty()) continue;
    node.silence += doubtful && !node.present() ? elapsed / 10 : elapsed;
    if (was_deaf && node.presence == Node::Presence::kAbsent) node.silence = {};
    if (node.present() && node.silence - unread >= timing_.node_absent) {
      node.presence = Node::Presence::kAbsent;
      node.silence = timing_.node_absent;  // Its whole grace period lies ahead, however late this tick is.
      --heard_;
      KVTARN_LOG(kWarn, "node is absent", {"node", node.name});
    } else if (node.presence == Node::Presence::kAbsent && !IsVouchedFor(node) &&
               (node.silence - unread >= std::max(timing_.node_absent + timing_.grace, node.back_within) ||
                KVTARN_MUTANT("absent_means_gone"))) {
      if (doubtful) KVTARN_REACHED("node_gone_while_most_are_unheard");
      node.presence = Node::Presence::kGone;
      node.back_within = {};
      gone.push_back(NodeId{i});
      may_lack_nodes_ = false;  // A real loss must not wait for a node that may not exist.
      KVTARN_LOG(kWarn, "node is gone; its replicas count as lost", {"node", node.name});
    } else if (node.presence == Node::Presence::kGone && node.silence >= timing_.grace + kRemembered) {
      Forget(NodeId{i});
    }
  }
  std::vector<std::pair<uint64_t, std::string>> dormant;
  for (const auto& [name, order] : orders_) {
    if (order.kind == NodeOrder::Kind::kDrain && !Find(name)) {
      dormant.emplace_back(order.given_in, name);
      continue;
    }
    // A node must be known before it can be forgotten, which is what ends its order.
    if (!Find(name) && KnowsWhoIsAbsent()) Recall(name, "");
    if (const std::optional<NodeId> id = Find(name)) ApplyOrder((*this)[*id]);
  }
  if (dormant.size() > kMostDormantDrains && KnowsWhoIsAbsent()) LapseOrder(std::ranges::min(dormant).second);
  WeighRestarts(gone);
  WeighService(elapsed, doubtful);
  return gone;
}

// A node that is heard may still serve nothing. A trial takes two nodes and this server, so its failure is
// held against a node only if it lasts, and if most of the others pass theirs.
void Fleet::WeighService(Duration elapsed, bool doubtful) {
  const auto fails_trials = [](const Node& node) { return node.present() && node.stats.payload_stuck() > 0; };
  const bool most_pass = 2 * std::ranges::count_if(nodes_, fails_trials) < int64_t{heard_};
  for (Node& node : nodes_) {
    if (node.presence == Node::Presence::kGone) continue;
    node.time_to_attach -= std::min(node.time_to_attach, doubtful ? elapsed / 10 : elapsed);
    node.overdue = node.time_to_attach == 0s && node.starts > 0;
    node.stuck_for = fails_trials(node) && most_pass ? node.stuck_for + elapsed : 0s;
    node.payload = fails_trials(node) ? Node::Payload::kInDoubt : Node::Payload::kMoves;
    if (node.stuck_for >= 2 * timing_.node_absent && !KVTARN_MUTANT("stuck_node_is_counted_on"))
      node.payload = node.stuck_for >= timing_.grace ? Node::Payload::kLongStuck : Node::Payload::kStuck;
    node.heard_elsewhere = listened_ < node.heard_elsewhere_until && !node.retired;
    hurried_ |= node.payload == Node::Payload::kLongStuck || node.overdue;
  }
}

// Waiting for a restart saves a repair, which in a full pool evicts other objects. It is a fair bet only
// while the rest of the pool is whole, since an object can spare one rack and no more. So while a node of
// another rack is absent too, the replicas of those that are restarting are made again at once, where there
// is room; and if that node is given up, so is the wait.
void Fleet::WeighRestarts(const std::vector<NodeId>& gone) {
  RackSet absent, lost;
  for (const Node& node : nodes_) {
    // Of a node that this server has never heard, it takes a moment to learn whether it is there.
    const bool silent = node.presence == Node::Presence::kAbsent && (node.rack_id != 0 || KnowsWhoIsAbsent());
    if (silent && !node.emptied) absent.Add(node);
  }
  for (const NodeId id : gone) {
    if (!(*this)[id].emptied) lost.Add((*this)[id]);
  }
  hurried_ = false;
  for (Node& node : nodes_) {
    if (node.restarting() && lost.HasOtherThan(node)) {
      KVTARN_REACHED("wait_for_restart_ended_by_a_loss");
      node.back_within = {};
    }
    const bool spared = node.presence == Node::Presence::kAbsent && IsVouchedFor(node) &&
                        node.silence >= std::max(timing_.node_absent + timing_.grace, node.back_within);
    if (spared) KVTARN_REACHED("node_spared_on_anothers_word");
    node.replace_now = spared || (node.restarting() && !node.present() && absent.HasOtherThan(node));
    hurried_ |= node.replace_now;
  }
}

bool Fleet::AwaitsFirstHeartbeats() const {
  const auto unheard = [](const Node& node) {
    return !node.name.empty() && node.incarnation == Incarnation{} && !node.gone_by_hearsay;
  };
  return !KnowsWhoIsAbsent() && std::ranges::any_of(nodes_, unheard);
}

void Fleet::Forget(NodeId id) {
  Node& node = (*this)[id];
  if (node.connected) by_connection_.erase(node.connection);
  by_name_.erase(node.name);
  if (!node.draining) LapseOrder(node.name);
  SetAddress(id, "");
  node = Node();
  node.presence = Node::Presence::kGone;
  vacant_.push_back(id);
}

void Fleet::Report(wire::MetaStatus& status) const {
  for (const Node& node : nodes_) {
    if (node.name.empty() || node.retired) continue;
    wire::NodeStatus& out = *status.add_nodes();
    out.set_name(node.name);
    out.set_address(node.address);
    out.set_rack(node.rack);
    out.set_up(node.reachable());
    out.set_draining(node.draining);
    out.set_emptied(node.emptied);
    out.set_slow(node.slow);
    out.set_namesake(node.namesake.AddressBeside(listened_, node.address));
    out.set_incarnation(Raw(node.incarnation));
    out.set_heartbeat_stamp(node.heartbeats);
    if (node.restarting())
      out.set_back_within_us(ToMicros(std::max<Duration>(node.back_within - node.silence, 1us)));
    out.set_unattached_shards(node.unattached_shards);
    *out.mutable_stats() = node.stats;
  }
}

}  // namespace kvtarn::meta
