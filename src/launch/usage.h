// What namespaces or tenants hold and how they are used, added up over the metadata servers.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <string>
#include <vector>

#include "launch/find_pool.h"
#include "launch/survey.h"

namespace kvtarn::launch {

struct Listing {
  std::vector<wire::Usage> namespaces;       // By name. Those whose names are unknown come first.
  std::vector<wire::QuotaUsage> quotas;      // Those within the pattern, by pattern.
  std::map<std::string, Duration> max_ages;  // Those that bear on it.
  std::string omission;                      // What is left out and why, or nothing.
  bool has_nameless = false;  // The pattern may cover objects whose namespace's name has been lost.
};

// The namespaces that match the pattern, as far as the token covers them.
absl::StatusOr<Listing> ListNamespaces(const std::string& addresses, const net::Identity& identity,
                                       const std::string& pattern, Duration patience);

// The largest first.
std::vector<wire::Usage> TenantsOf(const Survey& survey);

// Adds every count. The name and the id stay as they are.
void operator+=(wire::Usage& total, const wire::Usage& more);
uint64_t MissesOf(const wire::Usage& usage);

}  // namespace kvtarn::launch
