// Choosing nodes for new replicas, and how many pieces to cut an object into (journal/pieces.md).
//
// A prompt is worth nothing past its first missing chunk, so its chunks should fail together, and seldom.
// They all name one placement group, a number that every server turns into the same few nodes without any
// having to tell the others: a ring of hashes gives 32 candidates, however large the pool is, and rendezvous
// hashing ranks those by capacity. The group is the first few that can be used just now, so a node that comes
// or goes changes one member.
//
// Within a group nodes take turns, so that each gets bytes in proportion to its capacity. Turns, unlike dice,
// stripe each prompt evenly. An object lasts only as long as it does on the node that evicts soonest, so the
// shares are corrected to keep the nodes even (journal/even-fill.md). The correction is bounded, so an empty
// node fills at a few times its share and is not flooded.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/parity.h"
#include "base/random.h"
#include "meta/leader/nodes/fleet.h"
#include "net/brief_mutex.h"

namespace kvtarn::meta {

using NodeList = absl::InlinedVector<NodeId, 12>;

class Placement {
 public:
  using Filter = absl::FunctionRef<bool(NodeId)>;

  Placement(const Fleet& fleet, Random& random) : fleet_(fleet), random_(random) {}

  // How many nodes make a group, for objects of so many replicas in a pool of so many nodes.
  static size_t WidthFor(size_t replicas, size_t nodes);

  // After each of the node's heartbeats; and when it has gone. The rest may be called by several lanes at
  // once.
  void Hear(NodeId node);
  void Forget(NodeId node);

  struct Layout {
    uint32_t data_pieces = 1;
    NodeList nodes;  // One for each replica, in the order of their pieces.
  };
  // Nodes that `suits` accepts for a new object: for so many whole `copies` or, if that is zero, for as many
  // pieces as its size and the pool allow. Nothing if more than one replica is wanted and the object could
  // not outlive the loss of any one rack, or of a node for each parity. Zero `parities` are the pool's.
  // The `writers_node` takes a piece if it is in the group, and that piece then crosses no link.
  std::optional<Layout> Place(GroupId group, uint32_t size_bytes, uint32_t copies, Filter suits,
                              uint32_t parities = 0, std::optional<NodeId> writers_node = {},
                              Standing::Write worst = Standing::Write::kIfNeeded);

  // One more node for an object, other than its `holders` and, if there is one, in a rack that none of them
  // is in, or else in one that it would still outlive. Any node with room comes before a full one of the
  // group.
  std::optional<NodeId> Choose(const Object& object, GroupId group, std::span<const NodeId> holders,
                               Filter suits);

  // Of the pool's capacity, the share that is on nodes which are not full. Zero unless there are several.
  double ShareWithRoom();

  // The nodes that have been heard, in an order that depends only on the object's group. That group's own
  // nodes come last, and only if they are over a quarter of all.
  std::vector<NodeId> OthersFirst(const Object& object) const;

  // A node without a label is a rack of its own.
  bool ShareRack(NodeId one, NodeId other) const { return RackOf(one) == RackOf(other) || one == other; }

  const Shape& shape() const { return shape_; }
  void set_shape(const Shape& shape) { shape_ = shape; }
  // The simulator's objects are tiny.
  void set_least_piece_bytes(uint32_t bytes) { least_piece_bytes_ = bytes; }

 private:
  // What placement needs of a node, packed so that a ranking touches few cache lines.
  struct Member {
    uint64_t name = 0;  // A hash. Zero unless it is on the ring.
    uint64_t rack = 0;  // Likewise.
    double capacity = 0;
    double age = 0;  // At which it evicts, in seconds. Infinite while it has room.
  };
  // A group's candidates, the best first.
  struct Ranking {
    GroupId group{};
    uint64_t fleet_version = 0;
    absl::InlinedVector<NodeId, 32> nodes;
    double capacity = 0;
    double median_age = 0;
    double mean_age = 0;  // Of those that are full, or zero.
  };
  using Shares = absl::InlinedVector<double, 12>;

  uint64_t RackOf(NodeId node) const {
    return Raw(node) < members_.size() ? members_[Raw(node)].rack : Raw(node);
  }
  Ranking RecentRanking(GroupId group);
  void Rank(GroupId group, size_t candidates, Ranking& ranking) const;
  // Calls `attempt` with ever more nodes to choose from, until it succeeds.
  bool Widen(GroupId group, bool lone_copy, Filter suits,
             absl::FunctionRef<bool(const Ranking&, Filter)> attempt,
             Standing::Write worst = Standing::Write::kIfNeeded);
  NodeList Gather(const Ranking& ranking, size_t width, size_t places, Filter accepts,
                  size_t per_rack = 1) const;
  NodeList AnyWithRoom(GroupId group, Filter accepts) const;
  // How many of the nodes can be used, if no more than `per_rack` may share a rack.
  size_t CountPlaces(std::span<const NodeId> nodes, size_t per_rack) const;
  size_t CountBeside(NodeId node, std::span<const NodeId> others) const;
  // False if the node is too far ahead of its share already.
  bool TakeOutOfTurn(NodeId node, uint32_t size_bytes);
  double FillOf(NodeId node) const;
  // How many times its share each node of the group is to get.
  Shares ByFill(const NodeList& group) const;
  Shares ByAge(const Ranking& ranking, const NodeList& group) const;
  // Adds to `chosen` until that has `count` nodes.
  void TakeTurns(const Ranking& ranking, const NodeList& group, const Shares& shares, size_t count,
                 uint32_t size_bytes, NodeList& chosen);

  const Fleet& fleet_;
  Shape shape_;
  uint32_t least_piece_bytes_ = kLeastPieceBytes;
  std::vector<Member> members_;  // By node.
  absl::btree_set<std::pair<uint64_t, NodeId>> ring_;
  absl::btree_set<NodeId> with_room_;  // Those on the ring that do not evict.

  BriefMutex mutex_;  // For the rest.
  Random& random_;
  std::vector<double> due_;         // By node: when its next turn is, in bytes for each unit of weight.
  std::vector<double> owed_bytes_;  // By node: taken out of turn. It sits out as many.
  std::array<Ranking, 64> recent_;  // A prompt's chunks come together.
  double share_with_room_ = 0;
  uint64_t share_fleet_version_ = 0;  // When that was reckoned.
};

}  // namespace kvtarn::meta
