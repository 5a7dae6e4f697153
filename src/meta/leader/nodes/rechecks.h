// Has nodes read replicas again, and gathers what they find. A node that finds one missing or damaged says
// so, and verdicts.cc drops it. This is for decisions that need to know that replicas are sound.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <vector>

#include "meta/leader/nodes/sessions.h"

namespace kvtarn::meta {

class Rechecks {
 public:
  using Reports = std::vector<wire::ReplicaReport>;
  // Gets the report on each replica, in the order in which they were given. Anything
  // may have happened to the record since.
  using Sound = std::function<void(const Reports& reports)>;

  Rechecks(Leadership& leadership, Sessions& sessions) : leadership_(leadership), sessions_(sessions) {}

  // The replicas' sessions must be open. `sound` is called if every one of them is found so within a grace
  // period. Nothing is repeated: whoever still wants to know will ask again. Returns false, having asked
  // nothing, if this key is being checked already, or too many others are.
  bool Begin(const Object& object, const Replicas& replicas, Sound sound);
  bool IsChecking(const Key& key);

  void Hear(const Key& key, ReplicaId replica, const wire::ReplicaReport& report);

 private:
  struct Check {
    std::vector<ReplicaId> unanswered;  // Each is cleared in its place.
    Reports reports;
    Sound sound;
    Instant ends_at;
  };

  Leadership& leadership_;
  Sessions& sessions_;
  absl::btree_map<Key, Check> checks_;
};

}  // namespace kvtarn::meta
