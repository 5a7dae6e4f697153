// An operator who looks after a pool, and does only what the pool says is safe.
//
// The nemesis breaks machines at random, so the checks of its runs must excuse an object that has lost too
// many nodes. Here nothing is excused. The pool has room for all that is put in it, and data is destroyed
// only when `kvtarn status` is healthy or the restart gate has said yes. So every object that was stored must
// be there at the end.
#pragma once

#include "sim/world.h"

namespace kvtarn::sim {

class Operator {
 public:
  static Settings DrawSettings(uint64_t seed);

  explicit Operator(World& world) : world_(world), dice_(world.scheduler) {}

  // Does one thing, and lets some time pass.
  void Act();
  // Brings every machine back, and requires every object to be read and to have no more replicas than it
  // needs.
  void CheckEnd();

 private:
  using Nodes = std::vector<NodeHost*>;

  void Store();
  void Restart();
  void Relabel();
  void LoseARackOfAHealthyPool();
  void Drain();
  void RestartMeta();
  void HaveAnAccident();

  // The node, and then those that share its label.
  Nodes RackOf(NodeHost& first);
  // A rack, or unless `whole` some of it.
  Nodes DrawNodes(bool whole);
  // Asks the gate for a while. If it says yes, so that the nodes may be stopped at this instant, that is
  // checked.
  bool AwaitYes(const Nodes& nodes);
  void CheckSpares(const Nodes& nodes, const char* whose_word);
  void StopGracefully(const Nodes& nodes);
  void Destroy(const Nodes& nodes);
  void StartLater(NodeHost& node, Duration delay);

  // Whether the object could be read from the nodes that a client can reach, but for these.
  bool IsReadable(const ObjectFacts& object, const Nodes& without);
  bool HasSurplus(const ObjectFacts& object);
  // Whether all that can be lost is known to the pool. An accident leaves pieces on nodes that it may have
  // forgotten.
  bool IsAtEase();
  Duration UntilGivenUp() const { return world_.settings.timing.node_absent + world_.settings.timing.grace; }
  Duration Absence();

  World& world_;
  Scheduler& dice_;
  std::vector<Item> items_;
  std::vector<const ObjectFacts*> objects_;  // Of each item.
  uint32_t puts_ = 0;
  uint32_t racks_ = dice_.Between(2, 7);  // That new labels are drawn from.
  bool relabelled_ = false;               // Since the pool was last seen to be ready.
  Time accident_over_at_{};
};

}  // namespace kvtarn::sim
