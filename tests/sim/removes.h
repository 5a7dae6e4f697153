// Holds a confirmed Remove to its promise: no earlier object of the key is ever shown again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/ledger.h"

namespace kvtarn::sim {

class Removes {
 public:
  explicit Removes(Scheduler& scheduler) : scheduler_(scheduler) {}

  // A leader has just confirmed a Remove that first reached a server at `began_at`.
  void Confirmed(const Key& key, Time began_at) { removes_[key].push_back({began_at, scheduler_.now()}); }
  void ForgetSince(Time since);
  void CheckShown(const Key& key, const ObjectFacts& object, Time asked_at);

 private:
  struct Remove {
    Time began_at;
    Time confirmed_at;
  };

  Scheduler& scheduler_;
  absl::flat_hash_map<Key, std::vector<Remove>> removes_;
};

}  // namespace kvtarn::sim
