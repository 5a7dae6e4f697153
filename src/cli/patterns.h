// What the commands that take a pattern of namespaces have in common.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "base/token.h"
#include "cli/pool_flags.h"

namespace kvtarn::cli {

absl::Status CheckPattern(const std::string& pattern);
// After a Clear or a new greatest age, if Listing::has_nameless.
void WarnOfNameless(const std::string& pattern);

// The scope of the token that the command was given. Without one, it is the pool's own.
Scope ScopeOf(const PoolFlags& flags);

// A tenant's token is admitted only for a namespace that it covers. So to list what it may see of a wider
// pattern, it names one of its own.
absl::StatusOr<net::Identity> IdentityToRead(const PoolFlags& flags, const std::string& pattern);

}  // namespace kvtarn::cli
