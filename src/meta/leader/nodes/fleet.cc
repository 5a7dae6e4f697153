#include "meta/leader/nodes/fleet.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxNodes = 100'000;
// How long the status goes on listing a node that is gone.
constexpr Duration kRemembered = 1h;

bool IsValid(const wire::Heartbeat& heartbeat) {
  return !heartbeat.name().empty() && !heartbeat.address().empty() && heartbeat.incarnation() != 0 &&
         std::max({heartbeat.name().size(), heartbeat.address().size(), heartbeat.rack().size()}) <=
             Fleet::kMaxNameBytes;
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
  if (const auto known = Find(name)) return *known;
  return Add(name);
}

NodeId Fleet::Add(const std::string& name) {
  if (vacant_.empty()) {
    vacant_.push_back(NodeId{size()});
    nodes_.emplace_back();
  }
  const NodeId id = vacant_.back();
  vacant_.pop_back();
  (*this)[id] = {.name = name, .silence = timing_.node_absent};
  by_name_[name] = id;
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
  if (incarnation != node.incarnation) node.former_incarnation = std::exchange(node.incarnation, incarnation);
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
  node.rack = heartbeat.rack();
  node.draining = heartbeat.draining();
  node.retired = false;
  node.unhurried = heartbeat.unhurried();
  node.unattached_shards = static_cast<uint32_t>(heartbeat.unattached_shards_size());
  node.stats = heartbeat.stats();
  node.stated_bytes_per_s = node.stats.link_bytes_per_s();
  node.measured_bytes_per_s = node.stats.link().bytes_per_s();
  return Heard{*id, arrived};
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
  (*this)[found.mapped()].connected = false;
  reconnection_due_ = listened_ + 3 * timing_.node_heartbeat;
}

std::vector<NodeId> Fleet::Tick(Instant now) {
  if (now < next_tick()) return {};
  // Silence counts only while this server is listening: if it was paused, the heartbeats are still queued.
  const Duration elapsed = std::min<Duration>(now - std::exchange(last_tick_, now), timing_.node_heartbeat);
  listened_ += elapsed;
  ++version_;

  size_t expected = 0;
  for (const Node& node : nodes_) {
    expected += node.presence != Node::Presence::kGone;
  }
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
    if (node.present() && node.silence >= timing_.node_absent) {
      node.presence = Node::Presence::kAbsent;
      node.silence = timing_.node_absent;  // Its whole grace period lies ahead, however late this tick is.
      --heard_;
      KVTARN_LOG(kWarn, "node is absent", {"node", node.name});
    } else if (node.presence == Node::Presence::kAbsent &&
               (node.silence >= timing_.node_absent + timing_.grace || KVTARN_MUTANT("absent_means_gone"))) {
      if (doubtful) KVTARN_REACHED("node_gone_while_most_are_unheard");
      node.presence = Node::Presence::kGone;
      gone.push_back(NodeId{i});
      KVTARN_LOG(kWarn, "node is gone; its replicas count as lost", {"node", node.name});
    } else if (node.presence == Node::Presence::kGone && node.silence >= timing_.grace + kRemembered) {
      Forget(NodeId{i});
    }
  }
  return gone;
}

bool Fleet::AwaitsFirstHeartbeats() const {
  const auto unheard = [](const Node& node) {
    return !node.name.empty() && node.incarnation == Incarnation{};
  };
  return !KnowsWhoIsAbsent() && std::ranges::any_of(nodes_, unheard);
}

void Fleet::Forget(NodeId id) {
  Node& node = (*this)[id];
  if (node.connected) by_connection_.erase(node.connection);
  by_name_.erase(node.name);
  SetAddress(id, "");
  node = {.presence = Node::Presence::kGone};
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
    out.set_slow(node.slow);
    out.set_unattached_shards(node.unattached_shards);
    *out.mutable_stats() = node.stats;
  }
}

}  // namespace kvtarn::meta
