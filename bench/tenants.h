// Giving a benchmark's pool many tenants, each with a quota.
#pragma once

#include <absl/status/status.h>

#include <string>

#include "net/identity.h"

namespace kvtarn::bench {

// The one namespace of each tenant. That of the first is the one that every benchmark uses.
std::string NamespaceOfTenant(uint32_t tenant);

// Tells every metadata server the tenant's name, as its clients would, and then sets its quota, unless
// `limit_bytes` is zero.
absl::Status AddTenant(const std::string& addresses, net::Identity identity, uint32_t tenant,
                       uint64_t limit_bytes);

}  // namespace kvtarn::bench
