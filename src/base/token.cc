#include "base/token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/check.h"
#include "base/memory_reserve.h"
#include "base/namespaces.h"
#include "base/openssl_use.h"

namespace kvtarn {
namespace {

constexpr size_t kSecretBytes = 32;
constexpr char kTokenPrefix[] = "kvt1";
constexpr std::array<std::string_view, 4> kLevelNames = {"monitor", "read", "write", ""};

unsigned char* Unsigned(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string Joined(std::initializer_list<std::string_view> fields) {
  std::string input;
  for (const std::string_view field : fields) input.append(std::to_string(field.size()) + ':').append(field);
  return input;
}

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext NewMacContext(std::string secret) {
  const OpenSslUse use;
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                               EVP_MAC_free);
  MacContext context(hmac ? EVP_MAC_CTX_new(hmac.get()) : nullptr, EVP_MAC_CTX_free);
  std::string digest = "SHA256";
  const std::array parameters = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                                 OSSL_PARAM_construct_end()};
  KVTARN_CHECK(use.UnlessExiting(
      context && EVP_MAC_init(context.get(), Unsigned(secret), secret.size(), parameters.data()) == 1));
  return context;
}

// For a line beside other tokens. A line that stands alone may be any passphrase.
bool LooksLikeText(const std::string& line) {
  return std::ranges::any_of(line, absl::ascii_isspace) || std::ranges::none_of(line, absl::ascii_isalnum) ||
         line.starts_with(';') || line.ends_with(':') || (line.starts_with('[') && line.ends_with(']'));
}

bool IsQuoted(const std::string& line) {
  return line.size() > 2 && line.starts_with('"') && line.ends_with('"');
}

bool WasGenerated(const std::string& line) {
  return (line.size() == 2 * kSecretBytes && std::ranges::all_of(line, absl::ascii_isxdigit)) ||
         !Credential::Parse(line).scope.empty();
}

}  // namespace

bool Scope::Covers(std::string_view name_or_pattern) const {
  return level == Level::kPool || std::ranges::any_of(name_spaces, [&](std::string_view pattern) {
           return kvtarn::Covers(pattern, name_or_pattern);
         });
}

std::string Scope::TenantFor(std::string_view name_space) const {
  std::string widest = TenantPattern(name_space);
  for (const std::string& pattern : name_spaces) {
    if (kvtarn::Covers(pattern, widest)) widest = pattern;
  }
  return widest;
}

std::string Scope::ToText() const {
  std::string text(kLevelNames[static_cast<size_t>(level)]);
  for (const std::string& name_space : name_spaces) text += '\n' + name_space;
  return text;
}

std::optional<Scope> Scope::FromText(std::string_view text) {
  if (text.empty()) return Scope{};
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  const auto name = std::ranges::find(kLevelNames, lines.front());
  if (name == kLevelNames.end() || name->empty()) return std::nullopt;
  return Scope{static_cast<Level>(name - kLevelNames.begin()), {lines.begin() + 1, lines.end()}};
}

Credential Credential::Parse(std::string_view token) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(token), '.');
  Credential derived;
  if (parts.size() == 3 && parts[0] == kTokenPrefix &&
      absl::WebSafeBase64Unescape(parts[1], &derived.scope) &&
      absl::WebSafeBase64Unescape(parts[2], &derived.secret) && !derived.scope.empty()) {
    return derived;
  }
  return {.secret = std::string(token)};
}

Credential Credential::Derive(std::string_view pool_token, std::string_view scope) {
  return {std::string(scope), scope.empty() ? std::string(pool_token) : Mac(pool_token, {"scope", scope})};
}

std::string Credential::ToToken() const {
  if (scope.empty()) return secret;
  return absl::StrCat(kTokenPrefix, ".", absl::WebSafeBase64Escape(scope), ".",
                      absl::WebSafeBase64Escape(secret));
}

absl::StatusOr<std::vector<std::string>> ParseTokens(std::string_view text,
                                                     std::span<const std::string> in_force) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    return absl::InvalidArgumentError("it is in UTF-16; save it as UTF-8");
  std::vector<std::string> tokens;
  int number = 0;
  std::vector<int> numbers;
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  for (const std::string& raw : lines) {
    // On any line, since files with a byte order mark may have been joined.
    const std::string line(absl::StripAsciiWhitespace(absl::StripPrefix(raw, "\xef\xbb\xbf")));
    ++number;
    if (line.empty() || line.starts_with('#')) continue;
    if (absl::StrContains(line, " #") || absl::StrContains(line, "\t#")) {
      return absl::InvalidArgumentError(
          absl::StrCat("line ", number, " has a comment after its token; put it on a line of its own"));
    }
    tokens.push_back(line);
    numbers.push_back(number);
  }
  const size_t least_bytes = std::ranges::any_of(tokens, WasGenerated) ? kSecretBytes : 0;
  for (size_t i = 0; tokens.size() > 1 && i < tokens.size(); ++i) {
    std::string& line = tokens[i];
    if (std::ranges::count(in_force, line) > 0 ||
        (line.size() >= least_bytes && !LooksLikeText(line) && !IsQuoted(line)))
      continue;
    if (!IsQuoted(line)) {
      return absl::InvalidArgumentError(absl::StrCat(
          "line ", numbers[i],
          " does not look like a token; begin a comment with #, and put a passphrase in double quotes"));
    }
    line = line.substr(1, line.size() - 2);
  }
  return tokens;
}

std::string Mac(std::string_view secret, std::initializer_list<std::string_view> fields) {
  std::string input = Joined(fields);
  std::string mac(kSecretBytes, '\0');
  const OpenSslUse use;
  KVTARN_CHECK(use.UnlessExiting(WithMemory([&] {
    return HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), Unsigned(input), input.size(),
                Unsigned(mac), nullptr) != nullptr;
  })));
  return mac;
}

std::string RepeatedMac(std::string_view secret, std::initializer_list<std::string_view> fields) {
  thread_local std::string last_secret;
  thread_local MacContext context(nullptr, EVP_MAC_CTX_free);
  if (!context || !SameSecret(secret, last_secret)) context = NewMacContext(last_secret = secret);
  std::string input = Joined(fields);
  std::string mac(kSecretBytes, '\0');
  size_t length = 0;
  KVTARN_CHECK(EVP_MAC_init(context.get(), nullptr, 0, nullptr) == 1 &&
               EVP_MAC_update(context.get(), Unsigned(input), input.size()) == 1 &&
               EVP_MAC_final(context.get(), Unsigned(mac), &length, mac.size()) == 1);
  return mac;
}

bool SameSecret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

std::string RandomSecret() {
  std::string secret(kSecretBytes, '\0');
  const OpenSslUse use;
  KVTARN_CHECK(
      use.UnlessExiting(WithMemory([&] { return RAND_bytes(Unsigned(secret), kSecretBytes) == 1; })));
  return secret;
}

bool MayMonitor(const std::vector<std::string>& pool_tokens, std::string_view token) {
  const std::string monitoring = Scope{.level = Scope::Level::kMonitor}.ToText();
  return std::ranges::any_of(pool_tokens, [&](const std::string& pool_token) {
    return SameSecret(token, pool_token) ||
           SameSecret(token, Credential::Derive(pool_token, monitoring).ToToken());
  });
}

}  // namespace kvtarn
