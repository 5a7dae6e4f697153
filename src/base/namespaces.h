// The names of namespaces, the tenants that they belong to, and the patterns by which tokens, quotas and
// Clears pick them out.
//
// A pattern is a name, which matches itself alone, or a prefix followed by '*', which matches every name that
// begins with the prefix. A '*' anywhere else is an ordinary character, and no name ends in one.
#pragma once

#include <absl/strings/escaping.h>

#include <string>
#include <string_view>

namespace kvtarn {

inline bool IsPrefixPattern(std::string_view pattern) { return pattern.ends_with('*'); }

// What every name that matches the pattern begins with.
inline std::string_view PrefixOf(std::string_view pattern) {
  return pattern.substr(0, pattern.size() - IsPrefixPattern(pattern));
}

// Whether `pattern` matches the name `other` or, if that is a pattern too, every name that it matches.
inline bool Covers(std::string_view pattern, std::string_view other) {
  return IsPrefixPattern(pattern) ? PrefixOf(other).starts_with(PrefixOf(pattern)) : other == pattern;
}

// What precedes the first '/', or the whole name if it has none.
inline std::string_view TenantOf(std::string_view name) { return name.substr(0, name.find('/')); }

// The pattern for the whole tenant of a name or a pattern: "chat/*" for "chat/llama" and for "chat/l*". One
// with no '/' is its own, since "chat*" spans many tenants and "chat" is a tenant with one namespace.
inline std::string TenantPattern(std::string_view pattern) {
  return TenantOf(pattern) == pattern ? std::string(pattern) : std::string(TenantOf(pattern)) + "/*";
}

// A name may be any bytes. This is safe for a terminal and for a label of a metric, and no two names share
// one.
inline std::string Printable(std::string_view name) { return absl::CHexEscape({name.data(), name.size()}); }

}  // namespace kvtarn
