// How much of something each tenant has, and each token. A tenant may have many tokens, and a token many
// tenants, so a bound has to hold for both.
#pragma once

#include <absl/container/btree_map.h>

#include "peer/mover.h"

namespace kvtarn::node {

class PartyTally {
 public:
  uint64_t OfTenant(Party party) const { return Find(by_tenant_, party.tenant); }
  uint64_t OfToken(Party party) const { return party.token == 0 ? 0 : Find(by_token_, party.token); }
  uint64_t Of(Party party) const { return std::max(OfTenant(party), OfToken(party)); }

  void Add(Party party, uint64_t amount) {
    by_tenant_[party.tenant] += amount;
    by_token_[party.token] += amount;
  }
  void Subtract(Party party, uint64_t amount) {
    if ((by_tenant_[party.tenant] -= amount) == 0) by_tenant_.erase(party.tenant);
    if ((by_token_[party.token] -= amount) == 0) by_token_.erase(party.token);
  }

 private:
  using Amounts = absl::btree_map<uint64_t, uint64_t>;

  static uint64_t Find(const Amounts& amounts, uint64_t holder) {
    const auto found = amounts.find(holder);
    return found == amounts.end() ? 0 : found->second;
  }

  Amounts by_tenant_;
  Amounts by_token_;
};

}  // namespace kvtarn::node
