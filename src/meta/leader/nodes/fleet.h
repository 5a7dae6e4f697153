// The storage nodes, as this server hears them. It is no part of any shard: every server gets every
// heartbeat.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/timing.h"
#include "meta/control/node_order.h"
#include "meta/leader/nodes/fullness.h"
#include "meta/leader/nodes/namesake.h"
#include "meta/leader/nodes/standing.h"
#include "meta/leader/relaxed.h"
#include "wire/actor.h"
#include "wire/room.h"

namespace kvtarn::meta {

// A node's place in the fleet's table. It means nothing to another server.
enum class NodeId : uint32_t {};

// What a lookup reads comes first, in one cache line. A leader may change only what is Relaxed.
//
// Its health is private, so that no part of a leader can judge a replica by a rule of its own.
struct alignas(64) Node : private Health {
  static constexpr uint32_t kWholeRepair = 12;

  // Without a holding, it is that of a replica which the node might be given.
  Standing standing(const Holding& holding = {}) const { return StandingOf(*this, holding); }
  bool takes_replicas() const { return standing().write <= Standing::Write::kIfNeeded; }

  // These are for talking to it, and for following the operator's orders.
  using Health::draining;
  using Health::gone;
  using Health::present;
  using Health::reachable;
  using Health::restarting;
  using Health::retired;

  bool on_leave(Instant now) const { return now < leave_until && incarnation == incarnation_on_leave; }
  // It has died in a start, and has been out of service for as long as a node may be silent.
  bool fails_to_start() const { return overdue && starts > 1; }
  double capacity_bytes() const { return static_cast<double>(CapacityOf(stats)); }
  bool full() const { return stats.eviction_age_us() > 0 || RoomOf(stats) == 0; }

  // What is on a failed drive is in no count, but comes back if the drive works again.
  bool keeps_nothing() const { return emptied && !has_failed_drive; }

  bool emptied = false;  // Its drain is known to have left no replica on it, so it is meant to leave.
  bool has_failed_drive = false;
  bool gone_by_hearsay = false;  // That is good enough for the status, but not for dropping a session.
  bool unhurried = false;
  bool has_pool = false;          // This one. Until then it may be about to join another.
  Relaxed<uint32_t> repairs = 0;  // Those in progress that it sends or receives, in parts of kWholeRepair.
  // Repairs into it that have failed in a row, and until when others are therefore tried first.
  Relaxed<uint32_t> failed_repairs = 0;
  Relaxed<Instant> avoided_until{};
  std::string address;  // Where it serves bytes.
  // How fast it sends: what it has measured, within the operator's cap. Zero until either is known.
  uint64_t link_bytes_per_s = 0;
  uint64_t best_bytes_per_s = 0;     // The most that this has been. It stands in while the node is congested.
  uint64_t sending_bytes_per_s = 0;  // How much of that it has used, in the last second or so.
  uint64_t stamp = 0;                // For its tickets.
  uint64_t heartbeats = 0;           // For the restart gate.
  // Of this server's tickets: those that are live, and those published since the last
  // heartbeat. These belong to Claims.
  Relaxed<uint64_t> claimed_bytes = 0;
  Relaxed<uint64_t> published_bytes = 0;
  // When a repair that read from it last failed, unless one has succeeded since.
  Relaxed<Instant> failed_as_source_at = Instant::min();
  // When it last gave a new page to any shard that is being rebuilt. This belongs to Rebuild.
  Relaxed<Instant> gave_page_at = Instant::min();
  Relaxed<bool> lacked_room = false;  // For a repair, since its last heartbeat.
  // How much of this server's Puts it has had no room for, less what repairs have since evicted on the
  // strength of that (copies/repairs.h).
  Relaxed<uint64_t> overflow_bytes = 0;
  Relaxed<bool> overfilled = false;  // This server's last Put on it was not into room.
  Address connection;                // Where it hears this server.
  std::string name;
  std::string rack;
  // Equal for the nodes that share a label. A node that has none is a rack of its own. Zero until this server
  // knows.
  uint64_t rack_id = 0;
  Incarnation incarnation{};
  Incarnation former_incarnation{};
  Namesake namesake{};
  // Until then, the restart gate's yes to that life of it may have been acted on unnoticed.
  Instant leave_until{};
  Incarnation incarnation_on_leave{};
  Duration silence{};
  // Until this server has listened for so long, it tells the others that it hears the node; and it takes
  // another's word that the node runs.
  Duration vouches_until{};
  Duration vouched_for_until{};
  Duration heard_elsewhere_until{};  // Likewise, that it runs just now.
  // What is left of its grace period, counted from when it was last attached to every shard. Being heard does
  // not renew it (R11).
  Duration time_to_attach{};
  bool prolonged = false;    // That includes the rest of a wait that it asked for.
  uint32_t starts = 0;       // Its incarnations since then.
  Duration stuck_for{};      // For how long it has been saying so.
  Duration arrived_after{};  // How long this server had been listening when the node last became present.
  uint32_t unattached_shards = 0;
  wire::NodeStats stats;
  bool said_it_restarts = false;  // In its last heartbeat. The wait for it may have ended since.
  uint64_t host = 0;              // The Message.sender_host of its heartbeats.
  uint64_t machine = 0;           // As in its heartbeats.

 private:
  friend class Fleet;
  friend class Stragglers;

  bool congested = false;  // What it measures is its share of a full network, and not its link.
};

class Fleet {
 public:
  static constexpr size_t kMaxNameBytes = 255;  // Also of an address or a rack.

  explicit Fleet(const Timing& timing) : timing_(timing) {}

  uint32_t size() const { return static_cast<uint32_t>(nodes_.size()); }
  Node& operator[](NodeId id) { return nodes_[Raw(id)]; }
  const Node& operator[](NodeId id) const { return nodes_[Raw(id)]; }
  std::optional<NodeId> Find(const std::string& name) const;
  // The node that arrived last with this address.
  std::optional<NodeId> FindAt(const std::string& address) const;
  // As of the last tick, the node on the machine that a message came from. There is none if several nodes
  // have that address, since it may then be a gateway's. If no node has it, as for a sender in a pod, it is
  // the only one with the sender's wire::Heartbeat.machine.
  std::optional<NodeId> FindOn(uint64_t sender_host, uint64_t machine) const;
  // Finds a node that a session names. One that this server has not heard is absent from now.
  NodeId Expect(const std::string& name);

  struct Heard {
    NodeId node;
    bool arrived;  // It is new, has restarted, or was absent.
  };
  // Returns nothing for a heartbeat that is invalid or out of date.
  std::optional<Heard> Hear(const Address& from, const wire::Heartbeat& heartbeat);
  void Disconnected(const Address& connection);
  bool Reaches(const std::string& name) const;

  // Takes the operator's orders from the pool's record, which has this version.
  void Follow(const NodeOrders& orders, uint64_t record_version);
  // Those of them that have ended: the node has been forgotten, or has lived on after its retirement.
  const NodeOrders& lapsed_orders() const { return lapsed_orders_; }

  // A server that starts while nodes are restarting, lost or emptied has missed their last
  // heartbeats, and so may one that was cut off. So the others tell it. It believes only the first report of
  // each node, so they cannot keep renewing each other's memories.
  //
  // One connection can stall for longer than a grace period, on a network that loses many packets. So a
  // server also names the nodes that it misses. It gives up none that another says it hears (R11), and lets
  // no Put replace what they hold (R3).
  void ListAwaited(wire::Message& message) const;
  void HearOf(const wire::AwaitedNode& report);
  // What the archive says of a node (meta/node_register.h). One that this server does not know is listed as
  // gone.
  void Recall(const std::string& name, const std::string& rack);

  // Lets time pass for the silent. Returns the nodes that have just gone. The last `unread` of a silence does
  // not count, since a heartbeat from then may be waiting in this server's own queue.
  std::vector<NodeId> Tick(Instant now, Duration unread = {});
  Instant next_tick() const { return last_tick_ + timing_.node_heartbeat / 2; }

  // How many nodes are present.
  uint32_t heard() const { return heard_; }
  // This server has only just started, and a session names a node whose first heartbeat is yet to come.
  // That node is probably well, so it is too early to fail a request for want of it.
  bool AwaitsFirstHeartbeats() const;
  // Likewise: a node's connection has only just ended, as every node's does when a token is replaced.
  bool AwaitsReconnection() const { return listened_ < reconnection_due_; }
  // Likewise: it has just begun to hear nodes again, after missing most or by a detour. They recover one by
  // one.
  bool RecoversHearing() const { return listened_ < hearing_due_; }
  // Call it before Hear, for a heartbeat that came through another server.
  void NoteDetour(const Address& connection) {
    if (!by_connection_.contains(connection)) hearing_due_ = listened_ + 2 * timing_.node_absent;
  }

  // This server has listened for long enough that a node which it has not heard is really silent.
  bool KnowsWhoIsAbsent() const { return listened_ >= timing_.node_absent; }
  bool HasListenedFor(Duration time) const { return listened_ >= time; }

  // So lately that a client's news of it may be older.
  bool HasJustArrived(NodeId id) const { return listened_ < (*this)[id].arrived_after + timing_.node_absent; }

  // Whether a node is reachable, and has not missed a heartbeat.
  bool IsFresh(const Node& node) const {
    return node.reachable() && node.silence < 2 * timing_.node_heartbeat;
  }
  // Whether any node is to be replaced now, or is overdue.
  bool hurried() const { return hurried_; }

  // As of the last tick, over half of capacity_bytes was on nodes that were not full.
  bool most_have_room() const { return most_have_room_; }
  // Likewise, but half will do, and the room of nodes that may yet return counts.
  bool half_have_room() const { return half_have_room_; }
  const Fullness& fullness() const { return fullness_; }
  // False only if wire::HasRoomFor is false of every node that is present.
  bool MayHaveRoomFor(uint64_t bytes) const { return bytes <= most_room_bytes_; }
  // Whether this server is young, and knows of a node that has yet to say what it holds, as after a power
  // cut.
  bool may_be_starting() const { return may_be_starting_; }
  // A restored etcd may not list every node, so that it can have one to wait for without knowing it.
  void set_may_lack_nodes(bool may) { may_lack_nodes_ = may; }
  // Meanwhile the inventories of a rebuild are turned away (control/witnesses.h).
  void set_awaits_notebooks(bool awaits) { awaits_notebooks_ = awaits; }
  bool awaits_notebooks() const { return awaits_notebooks_; }
  // What the nodes that take replicas can hold together.
  double capacity_bytes() const { return capacity_bytes_; }

  // As of the last tick, the median of the present nodes' links, of those that are known. Zero if none is.
  uint64_t usual_link_bytes_per_s() const { return usual_link_bytes_per_s_; }

  // Whether any node has ever had a label.
  bool has_racks() const { return has_racks_; }
  // Grows whenever a node's rack_id changes.
  uint64_t racks_version() const { return racks_version_; }

  // Grows with every tick, and whenever a node arrives.
  uint64_t version() const { return version_; }

  void Report(wire::MetaStatus& status) const;

 private:
  NodeId Add(const std::string& name);
  void ApplyOrder(Node& node);
  void LapseOrder(const std::string& name);
  void Connect(NodeId id, const Address& connection);
  void SetAddress(NodeId id, const std::string& address);
  void SetRack(Node& node, const std::string& rack);
  void ListDoubts(const Node& node, wire::Message& message) const;
  void HearOfDoubt(Node& node, const wire::AwaitedNode& report) const;
  bool IsVouchedFor(const Node& node) const;
  Duration UsualTimeToAttach() const { return timing_.node_absent + timing_.grace; }
  void Prolong(Node& node, Duration time_to_attach) const;
  Duration BoundedRestart(uint64_t micros) const;
  void WeighService(Duration elapsed, bool doubtful);
  void WeighRestarts(const std::vector<NodeId>& gone);
  void FindUsualLink();
  void IndexHosts();
  void Forget(NodeId id);

  Timing timing_;
  std::vector<Node> nodes_;  // A vacant place is gone, and has no name.
  std::vector<NodeId> vacant_;
  absl::flat_hash_map<std::string, NodeId> by_name_;
  absl::flat_hash_map<std::string, NodeId> by_address_;
  absl::flat_hash_map<Address, NodeId> by_connection_;
  absl::flat_hash_map<uint64_t, std::optional<NodeId>> by_host_;
  NodeOrders orders_;  // Those in force.
  NodeOrders lapsed_orders_;
  uint64_t orders_version_ = 0;
  Instant last_tick_{};
  Duration listened_{};
  Duration reconnection_due_{};
  Duration hearing_due_{};
  uint32_t heard_ = 0;
  uint32_t heard_in_doubt_ = UINT32_MAX;  // At the last tick, if that was under half.
  uint64_t usual_link_bytes_per_s_ = 0;
  uint64_t version_ = 0;
  uint64_t racks_version_ = 0;
  double capacity_bytes_ = 0;
  Fullness fullness_;
  uint64_t most_room_bytes_ = 0;  // A heartbeat raises it, and a tick lowers it.
  bool has_racks_ = false;
  bool hurried_ = false;
  bool most_have_room_ = true;
  bool half_have_room_ = true;
  bool may_be_starting_ = false;
  bool may_lack_nodes_ = false;
  bool awaits_notebooks_ = false;
};

}  // namespace kvtarn::meta
