// Random faults. Each run draws a few kinds, and strikes both at random times and in ambush: at the moment
// when some process sends or gets a message on which much depends.
#pragma once

#include "sim/world.h"

namespace kvtarn::sim {

class Nemesis {
 public:
  explicit Nemesis(World& world);

  // How long it needs for its longest faults to play out.
  Duration length() const { return 1500ms + 3 * longest_ / 2; }
  // For a run that restores etcd by itself.
  void NeverRecover() { recovers_ = false; }
  void Start();
  // Faults in progress stay until World::Heal.
  void Stop() {
    stopped_ = true;
    for (KeeperHost& keeper : world_.keepers) keeper.on_answer = nullptr;
  }

 private:
  // Each undoes itself after a while. Those that do not suit the victim choose their own.
  using Fault = void (Nemesis::*)(Process& victim);
  using Bait = bool (*)(const wire::Message& message);

  // One kind of message is lost for a while, or held back and then delivered, while all else flows.
  struct Block {
    Bait kind;
    const Process* at;  // Null for everywhere.
    Time until;
    bool delivers;
  };

  void Plan();
  void TroubleNearCopies(KeeperHost& keeper, uint64_t kinds);
  bool Passes(const Packet& packet);
  void Spring(const Packet& packet, Process& victim);
  void Strike(Process& victim);
  Process& Anyone();
  Duration Length();
  void Later(Duration delay, std::function<void()> action);
  void Sever(Process& from, Process& to, Duration length);
  void Stop(Process& victim, Duration length);

  void Crash(Process& victim);
  void Pause(Process& victim);
  void Isolate(Process& victim);
  void CutLink(Process& victim);
  void Partition(Process& victim);
  void StrandMeta(Process& victim);
  void SplitRacks(Process& victim);
  void Clog(Process& victim);
  void ResetConnections(Process& victim);
  void Storm(Process& victim);
  void Squeeze(Process& victim);
  void DropKind(Process& victim);
  void Echo(Process& victim);
  void Haunt(Process& victim);
  void LoseEtcd(Process& victim);
  void SplitMetas(Process& victim);
  void DelaySwaps(Process& victim);
  void CrashMetas(Process& victim);
  void CutAllPower(Process& victim);
  void RecoverPool(Process& victim);
  void RestartNode(Process& victim);
  void Terminate(Process& victim);
  void Retire(Process& victim);
  void Drain(Process& victim);
  void Damage(Process& victim);
  void Sicken(Process& victim);
  void Crawl(Process& victim);

  World& world_;
  Scheduler& dice_;
  std::vector<Fault> faults_;  // Each as often as it should be drawn.
  Duration gap_;
  Duration longest_;
  Bait keep_;  // The kind of message that is being kept for an echo.
  std::vector<Packet> keepsakes_;
  std::vector<Packet> heartbeats_;  // The latest few.
  Bait unlucky_ = nullptr;          // Most messages of this kind are lost, throughout.
  std::vector<Block> blocks_;
  Bait bait_ = nullptr;
  bool ambush_etcd_ = false;
  meta::PoolRecord backup_;
  bool recovers_ = true;
  bool stopped_ = false;
};

}  // namespace kvtarn::sim
