#include "cli/pool_flags.h"

#include <absl/strings/ascii.h>

#include <boost/algorithm/hex.hpp>

#include "base/files.h"
#include "base/namespaces.h"
#include "base/status.h"
#include "base/token.h"
#include "kvtarn/limits.h"
#include "launch/pool_file.h"
#include "net/socket.h"

namespace kvtarn::cli {
namespace {

// Text with no token in it must not pass for a token, or a server would listen with none.
absl::Status CheckTokens(const std::string& text) {
  const auto tokens = ParseTokens(text);
  if (!tokens.ok() || !tokens->empty()) return tokens.status();
  return absl::InvalidArgumentError("it has no token; a line that begins with # is a comment");
}

}  // namespace

void AddTokenFlags(Command& command, std::string& token, std::string* token_file) {
  // A token keeps out callers who do not know it; that gain has no figure. Off, since you must make the
  // secret, and servers listen only on loopback by default. Give one for any other address, or on a shared
  // machine. Its cost was within the noise: 0.77 CPU-seconds per GB, against 0.70. See
  // journal/credentials.md.
  //
  // The two flags are one setting, so the first source that gives either wins.
  const auto take = [&token](const std::string& text) {
    if (text.empty()) return absl::InvalidArgumentError("it is empty; for no token, leave it out");
    KVTARN_TRY(CheckTokens(text));
    if (token.empty()) token = text;
    return absl::OkStatus();
  };
  const auto read = [&token, token_file](const std::string& path) {
    if (!token.empty()) return absl::OkStatus();
    const absl::StatusOr<std::string> text = ReadFile(path);
    if (!text.ok()) return text.status();
    if (token_file != nullptr) *token_file = path;
    token = *text;
    if (absl::StripAsciiWhitespace(token).empty()) return absl::InvalidArgumentError(path + " is empty");
    KVTARN_TRY(CheckTokens(token));
    absl::StripAsciiWhitespace(&token);
    return absl::OkStatus();
  };
  command
      .AddCustom({"--token", "The pool's secret; a variable or a file hides it better", "SECRET", "", take})
      .FromVariable();
  command.AddCustom({"--token-file", "A file that holds the token", "FILE", "", read}).FromVariable();
}

absl::Status CheckNoTokenWasMeant() {
  for (const char* variable : {"KVTARN_TOKEN", "KVTARN_TOKEN_FILE"}) {
    if (std::getenv(variable) != nullptr)
      return absl::InvalidArgumentError(absl::StrCat(variable, ": it is empty; for no token, unset it"));
  }
  return absl::OkStatus();
}

// TLS keeps whoever is on the network from reading or altering the traffic, which a token alone does not;
// that gain has no figure. Off, since it needs certificates and more than doubles the cost of a byte: 1.76
// CPU-seconds per GB, against 0.77. Turn it on, for all servers and clients at once, where the network is not
// trusted. See journal/credentials.md.
void AddTlsFlag(Command& command, std::string& tls_dir) {
  command
      .Add("--tls-dir", tls_dir, "Use TLS, with this folder's ca.crt and, to serve, its tls.crt and tls.key")
      .Shown("DIR")
      .FromVariable();
}

void AddEtcdFlags(Command& command, meta::EtcdAccess& etcd) {
  const auto set_urls = [&etcd](const std::string& text) {
    const auto urls = meta::ParseEtcdUrls(text);
    if (urls.ok()) etcd.urls = *urls;
    return urls.status();
  };
  command.AddCustom({"--etcd", "The client URL of each etcd member", "URL[,...]", "", set_urls}).Required();
  // Lets etcd admit only callers with a certificate; whoever can write to etcd decides who leads the pool.
  // Neither gain nor cost was measured. Off, since etcd must be set up for it. Turn it on wherever others can
  // reach etcd. journal/credentials.md says why `kvtarn up` does so for a pool with a token.
  command
      .Add("--etcd-tls-dir", etcd.tls_dir,
           "For https: a folder with etcd's ca.crt, and our tls.crt and tls.key")
      .Shown("DIR");
}

absl::Status CheckEtcd(const meta::EtcdAccess& etcd) {
  if (etcd.tls_dir.empty()) return absl::OkStatus();
  if (!std::ranges::all_of(etcd.urls, [](const std::string& url) { return url.starts_with("https://"); })) {
    return absl::InvalidArgumentError("with --etcd-tls-dir, each URL of --etcd must begin with https://");
  }
  KVTARN_TRY(net::LoadTls(etcd.tls_dir, net::TlsSide::kCaller).status());
  return net::LoadTls(etcd.tls_dir, net::TlsSide::kServer).status();
}

Option& AddAddressList(Command& command, std::string name, std::string& addresses, std::string help) {
  return command.AddCustom({name, help, "HOST:PORT[,...]", addresses, [&addresses](const std::string& text) {
                              addresses = text;
                              return net::ParseAddressList(text).status();
                            }});
}

void AddPoolFlags(Command& command, PoolFlags& flags) {
  command.Add("--dir", flags.dir, "The folder of a pool that `kvtarn up` started").Shown("DIR");
  AddAddressList(command, "--address", flags.address, "Any of the pool's metadata servers").FromVariable();
  AddTokenFlags(command, flags.token, &flags.token_file);
  AddTlsFlag(command, flags.tls_dir);
}

void AddKey(Command& command, KeyFlags& key) {
  command.Add("KEY", key.bytes, "Up to 512 bytes").Required();
  command.Add("--hex", key.hex, "KEY is in hexadecimal, as for the binary keys that engines' adapters make");
  command.Add("--namespace", key.name_space, "The key's namespace").Shown("NAME");
}

absl::Status Resolve(KeyFlags& key) {
  if (key.name_space.empty() || key.name_space.size() > kMaxKeyBytes || IsPrefixPattern(key.name_space))
    return absl::InvalidArgumentError("--namespace takes one name, of 1 to 512 bytes, and not a pattern");
  if (key.hex && !IsHex(key.bytes))
    return absl::InvalidArgumentError("with --hex, KEY must be two hexadecimal digits for each byte");
  if (key.hex) key.bytes = boost::algorithm::unhex(key.bytes);
  if (key.bytes.empty() || key.bytes.size() > kMaxKeyBytes)
    return absl::InvalidArgumentError(absl::StrCat("a key is 1 to ", kMaxKeyBytes, " bytes long"));
  return absl::OkStatus();
}

bool IsHex(const std::string& text) {
  return text.size() % 2 == 0 && std::ranges::all_of(text, absl::ascii_isxdigit);
}

absl::Status Resolve(PoolFlags& flags) {
  if (!flags.names_a_pool()) {
    return absl::InvalidArgumentError("say which pool, with --dir DIR or --address HOST:PORT[,...]");
  }
  KVTARN_TRY(flags.identity().Tls(net::TlsSide::kCaller).status());
  if (flags.dir.empty()) return absl::OkStatus();
  const absl::StatusOr<launch::PoolFile> pool = launch::LoadPoolFile(flags.dir);
  if (!pool.ok()) return pool.status();
  KVTARN_TRY(launch::CheckNoOtherPoolInItsPlace(*pool));
  flags.address = pool->address();
  if (flags.token.empty()) {
    flags.token = pool->spec.token;
    flags.token_file = pool->token_file();
  }
  if (flags.tls_dir.empty()) flags.tls_dir = pool->identity().tls_dir;
  return absl::OkStatus();
}

}  // namespace kvtarn::cli
