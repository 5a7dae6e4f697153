// Random traffic on a few keys, so that callers keep meeting each other and the pool stays full.
#pragma once

#include "sim/world.h"

namespace kvtarn::sim {

class Workload {
 public:
  // Before the clients start, because it draws their settings too.
  explicit Workload(World& world);

  void Start() {
    stopped_ = false;
    Arrive();
  }
  void Stop() { stopped_ = true; }
  // Those that no other key collides with.
  const std::vector<Item>& items() const { return items_; }

 private:
  using Action = void (Workload::*)(ClientHost& client);

  void GroupItems();
  void ChooseLayouts();
  void Arrive();
  ClientHost::Items Prompt();
  Duration Timeout();
  void MaybeCancel(ClientHost& client, CallId call);

  void Serve(ClientHost& client);
  void Get(ClientHost& client);
  void Lookup(ClientHost& client);
  void Prefetch(ClientHost& client);
  void Keep(ClientHost& client);
  void Publish(ClientHost& client);
  void Storm(ClientHost& client);
  void Remove(ClientHost& client);
  void Clear(ClientHost& client);
  void ChangeQuota(ClientHost& client);
  void SetWrongClock(ClientHost& client);
  void SetMaxAge(ClientHost& client);

  World& world_;
  Scheduler& dice_;
  std::vector<Item> items_;
  std::vector<Item> counterparts_;  // Two keys with one digest, or none.
  std::vector<Action> actions_;     // Each as often as it should be drawn.
  Duration gap_;
  uint64_t namespaces_ = 2;  // Or three, the last of which gets a quota or a greatest age.
  Duration max_age_{};
  Process* wrong_clock_ = nullptr;  // The one whose wall clock may be wrong, under that age.
  bool roomy_quota_ = false;
  bool stopped_ = false;
};

}  // namespace kvtarn::sim
