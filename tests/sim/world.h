// A whole pool on one stage, and the things that a test does to it and asks of it.
#pragma once

#include "launch/survey.h"
#include "sim/client_host.h"
#include "sim/keeper_host.h"
#include "sim/meta_host.h"
#include "sim/node_host.h"

namespace kvtarn::sim {

class World : public Stage {
 public:
  // No process has started yet.
  World(uint64_t seed, const Settings& chosen, bool tracing);
  ~World();

  // Keys that make a run if they are published together. Each needs kLeastMemberBytes.
  std::vector<Item> NewGroup(size_t keys, uint32_t size_bytes, NamespaceId name_space = NamespaceId{1});
  Item NewItem(NamespaceId name_space = NamespaceId{1});
  // As etcd has it. Null if that server is gone.
  MetaHost* LeaderOf(ShardId shard);

  // The clients and the nodes.
  std::vector<Process*> Callers();

  // Ends every fault: starts and resumes each process, and mends each link.
  void Heal();
  // R12: stops every metadata server, and recovers etcd from a backup that held this. No call is lost, and
  // the hold is released at once, so that every check still applies. restores.h does without both.
  void Recover(const meta::PoolRecord& backup);
  // What `kvtarn release` does. Returns whether it was confirmed.
  bool ReleaseHold(uint64_t hold);
  // What `kvtarn retire` does.
  void Retire(MetaHost& server, MetaHost& through, bool dead);
  // And with --dead, for a node.
  void RetireDead(NodeHost& node);
  // What `kvtarn status` learns on the first client's machine, if no answer takes any time.
  launch::Survey TakeSurvey();
  // And what it then says to --may-restart.
  bool MayRestart(const std::set<std::string>& names);
  // What `kvtarn quota` does for kLimitedNamespace, but only once. Zero removes the limit.
  void SetQuota(MetaHost& through, uint64_t limit_bytes);
  // The same for `kvtarn max-age`.
  void SetMaxAge(MetaHost& through, Duration age);
  // As etcd has it.
  uint64_t QuotaLimit() const;
  // The space that a namespace's objects take, by what the nodes hold.
  uint64_t BytesHeld(NamespaceId name_space) const;

  // Every shard takes Puts and has all its copies, and every node that is up is attached to each.
  bool Ready();
  uint64_t UnderReplicated() { return Total(&wire::MetaStatus::Shard::under_replicated); }
  uint64_t RackExposed() { return Total(&wire::MetaStatus::Shard::rack_exposed); }
  void RunFor(Duration duration);
  // Looks at `condition` now and then. Returns false if `limit` passes first.
  bool Await(Duration limit, const std::function<bool()>& condition);

  // These run the world until the call ends, or its client dies.
  PutResult Put(ClientHost& client, const Item& item, Duration timeout = 5s);
  StopReason Get(ClientHost& client, const Item& item, Duration timeout = 5s);
  StopReason Lookup(ClientHost& client, const Item& item, Duration timeout = 5s);
  bool ConfirmsRemove(ClientHost& client, const Item& item, Duration timeout = 30s);
  bool ConfirmsClear(ClientHost& client, NamespaceId name_space, Duration timeout = 30s);
  // Returns whether each key was answered with a hit or a miss.
  bool LookUpEach(ClientHost& client, const std::vector<Item>& items);

  std::deque<MetaHost> metas;
  std::deque<NodeHost> nodes;
  std::deque<ClientHost> clients;
  std::deque<KeeperHost> keepers;

 private:
  uint64_t Total(uint64_t (wire::MetaStatus::Shard::*count)() const);
  template <typename Result>
  Result Wait(const std::function<void(std::function<void(Result)>)>& call, Duration timeout,
              Result otherwise);
};

}  // namespace kvtarn::sim
