#include "cli/patterns.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "base/namespaces.h"
#include "kvtarn/limits.h"

namespace kvtarn::cli {

absl::Status CheckPattern(const std::string& pattern) {
  if (pattern.empty() || pattern.size() > kMaxKeyBytes)
    return absl::InvalidArgumentError(absl::StrCat("a namespace is 1 to ", kMaxKeyBytes, " bytes long"));
  if (PrefixOf(pattern).find_first_of("*?") == std::string_view::npos) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("'", pattern, "' is not a pattern that kvtarn knows: only a final * is, as in 'chat/*'"));
}

void WarnOfNameless(const std::string& pattern) {
  absl::PrintF(
      "The pool has objects whose namespace's name was lost, and any in '%s' will NOT be erased.\n"
      "`kvtarn namespaces` lists them by digest. To erase them, clear each namespace by its full name.\n",
      Printable(pattern));
}

Scope ScopeOf(const PoolFlags& flags) {
  const std::vector<std::string> tokens = flags.identity().Tokens();
  return Scope::FromText(Credential::Parse(tokens.empty() ? "" : tokens.front()).scope).value_or(Scope());
}

absl::StatusOr<net::Identity> IdentityToRead(const PoolFlags& flags, const std::string& pattern) {
  net::Identity identity = flags.identity();
  const Scope scope = ScopeOf(flags);
  if (scope.level == Scope::Level::kMonitor) return identity;
  identity.name_space = pattern;
  if (scope.Covers(pattern)) return identity;
  const auto within = [&](const std::string& own) { return Covers(pattern, own); };
  const auto own = std::ranges::find_if(scope.name_spaces, within);
  if (own == scope.name_spaces.end())
    return absl::PermissionDeniedError("this token is not for that namespace");
  identity.name_space = *own;
  return identity;
}

}  // namespace kvtarn::cli
