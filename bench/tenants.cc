#include "bench/tenants.h"

#include <absl/strings/str_cat.h>

#include "base/namespaces.h"
#include "base/status.h"
#include "launch/set_quota.h"
#include "launch/usage.h"

namespace kvtarn::bench {
namespace {

constexpr Duration kPatience = 10s;

}  // namespace

std::string NamespaceOfTenant(uint32_t tenant) {
  return tenant == 0 ? "bench" : absl::StrCat("tenant-", tenant, "/bench");
}

absl::Status AddTenant(const std::string& addresses, net::Identity identity, uint32_t tenant,
                       uint64_t limit_bytes) {
  identity.name_space = NamespaceOfTenant(tenant);
  const absl::StatusOr<wire::ShardMap> map = launch::AskForMap(addresses, identity, kPatience);
  KVTARN_TRY(map.status());
  for (const wire::ShardMap::Server& server : map->servers())
    KVTARN_TRY(launch::AskForMap(server.address(), identity, kPatience).status());
  if (limit_bytes == 0) return absl::OkStatus();
  return launch::SetQuota(*map, identity, TenantPattern(identity.name_space), limit_bytes, kPatience);
}

}  // namespace kvtarn::bench
