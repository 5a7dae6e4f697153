#include "meta/tenants/charges.h"

#include <algorithm>
#include <vector>

#include "meta/tenants/quotas.h"

namespace kvtarn::meta {

void Charges::Add(const Name& name, const Item& item) {
  const auto [found, is_new] = items_.try_emplace(name, item);
  found->second.until = std::max(found->second.until, item.until);
  if (!is_new) return;
  if (item.until != kNever) expiries_.emplace(item.until, name);
  item.quota->account[name.first] += item.bytes;
  if (name.first != Charge::kPlannedCopy) changed_(*item.quota);
}

const Charges::Item* Charges::Find(const Name& name) const {
  const auto found = items_.find(name);
  return found == items_.end() ? nullptr : &found->second;
}

void Charges::End(const Name& name) {
  const auto ended = items_.extract(name);
  if (!ended) return;
  const Item& item = ended.mapped();
  item.quota->account[name.first] -= item.bytes;
  if (name.first != Charge::kPlannedCopy) changed_(*item.quota);
}

void Charges::EndIf(absl::FunctionRef<bool(const Item&)> ends) {
  std::vector<Name> names;
  for (const auto& [name, item] : items_) {
    if (ends(item)) names.push_back(name);
  }
  std::ranges::sort(names);  // So that a simulation can be replayed.
  for (const Name& name : names) End(name);
}

void Charges::Expire(Instant now) {
  while (next_expiry() <= now) {
    const Name name = expiries_.extract(expiries_.begin()).value().second;
    const auto found = items_.find(name);
    if (found == items_.end()) continue;
    if (found->second.until > now) {
      expiries_.emplace(found->second.until, name);
    } else {
      End(name);
    }
  }
}

}  // namespace kvtarn::meta
