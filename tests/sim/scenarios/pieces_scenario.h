// The fixture for scenarios about objects in pieces.
#pragma once

#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {

inline constexpr Duration kUntilGone = Timing{}.node_absent + Timing{}.grace + 1s;

class PiecesScenario : public Scenario {
 protected:
  // The latest Put's, if a node holds it.
  ReplicaFacts* PieceOf(const Item& item, uint32_t piece) {
    for (ReplicaFacts* replica : world().ledger.ObjectsOf(item.key.key).back()->replicas) {
      if (replica->held && replica->piece() == piece) return replica;
    }
    return nullptr;
  }
  NodeHost& HolderOf(const Item& item, uint32_t piece) {
    return static_cast<NodeHost&>(*PieceOf(item, piece)->node);
  }

  // Its bytes change, and so does the sum that its node keeps: as if the writer had sent them so.
  void Falsify(ReplicaFacts& facts) {
    auto& host = static_cast<NodeHost&>(*facts.node);
    host.Damage(facts);
    node::Replica& replica = *host.node().table().Find(facts.id);
    const node::Pin pin(host.node().table(), replica);
    replica.payload_sum = PayloadSum(AsConst(pin.bytes(0, replica.object.piece_bytes())));
  }

  bool AwaitRepair() {
    return RunUntil([&] { return world().UnderReplicated() > 0; }) &&
           world().Await(2 * kUntilGone, [&] { return world().UnderReplicated() == 0; });
  }
};

}  // namespace kvtarn::sim
