// The items behind the tenants' accounts: whose each charge is, and when it ends.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <utility>

#include "meta/tenants/account.h"

namespace kvtarn::meta {

struct Quota;

class Charges {
 public:
  // With the id of the object or the replica that it is for.
  using Name = std::pair<Charge, uint64_t>;
  struct Item {
    Quota* quota = nullptr;
    ShardId shard{};
    uint64_t bytes = 0;
    Instant until = kNever;
  };

  // `changed` is called whenever what a quota has taken changes.
  explicit Charges(std::function<void(Quota&)> changed) : changed_(std::move(changed)) {}

  // If there is such a charge already, this can only make it last longer.
  void Add(const Name& name, const Item& item);
  // Null if there is none. The pointer lasts until the next change.
  const Item* Find(const Name& name) const;
  // It need not exist.
  void End(const Name& name);
  void EndIf(absl::FunctionRef<bool(const Item&)> ends);
  void Expire(Instant now);
  Instant next_expiry() const { return expiries_.empty() ? kNever : expiries_.begin()->first; }

 private:
  std::function<void(Quota&)> changed_;
  absl::flat_hash_map<Name, Item> items_;
  absl::btree_set<std::pair<Instant, Name>> expiries_;  // Each is checked against its item when it is due.
};

}  // namespace kvtarn::meta
