// The pool's token, and the narrower tokens that are derived from it.
//
// A derived token is "kvt1.", its scope in base64, ".", and a secret: the HMAC of the scope under the pool's
// token. So servers keep no list of them, and nobody can widen one.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace kvtarn {

struct Scope {
  enum class Level { kMonitor, kRead, kWrite, kPool };

  Level level = Level::kPool;
  std::vector<std::string> name_spaces;  // For kRead and kWrite: patterns (base/namespaces.h).

  bool Covers(std::string_view name_or_pattern) const;
  // Who is charged for what a holder of this scope does in the namespace, as a pattern. That is its tenant,
  // unless the scope lets the holder make up tenants, as "team-*" does: then they are all charged as one.
  std::string TenantFor(std::string_view name_space) const;

  // The pool's own scope is the empty text.
  std::string ToText() const;
  static std::optional<Scope> FromText(std::string_view text);
};

// A token taken apart. The scope may be shown to anyone; the secret never crosses the network.
struct Credential {
  std::string scope;
  std::string secret;

  static Credential Parse(std::string_view token);
  static Credential Derive(std::string_view pool_token, std::string_view scope);
  std::string ToToken() const;
};

// The tokens in a file or a setting, one a line. Blank lines and lines that begin with "#" are skipped. Any
// line that a server takes opens the pool, so one that looks like another kind of comment or a title is an
// error, unless it is alone, in double quotes or `in_force` already. The error names the line, and never
// quotes it.
absl::StatusOr<std::vector<std::string>> ParseTokens(std::string_view text,
                                                     std::span<const std::string> in_force = {});

// HMAC-SHA-256 over the fields, each preceded by its length.
std::string Mac(std::string_view secret, std::initializer_list<std::string_view> fields);
// The same, for a server that signs with one secret again and again. Each thread keeps its latest key's
// state.
std::string RepeatedMac(std::string_view secret, std::initializer_list<std::string_view> fields);
// In constant time.
bool SameSecret(std::string_view a, std::string_view b);
std::string RandomSecret();

// Whether `token` is one of these pool tokens, or a monitoring token derived from one.
bool MayMonitor(const std::vector<std::string>& pool_tokens, std::string_view token);

}  // namespace kvtarn
