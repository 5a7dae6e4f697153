#include <absl/strings/escaping.h>

#include <iostream>

#include "base/status.h"
#include "base/token.h"
#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "net/identity.h"

namespace kvtarn::cli {
namespace {

struct TokenFlags {
  PoolFlags pool;
  std::vector<std::string> read;
  std::vector<std::string> write;
  bool monitor = false;
  bool fresh = false;
};

absl::StatusOr<std::string> MakeToken(TokenFlags& flags) {
  if (flags.fresh + flags.monitor + !flags.read.empty() + !flags.write.empty() != 1) {
    return absl::InvalidArgumentError("give one of --new, --read, --write and --monitor");
  }
  if (flags.fresh) return absl::BytesToHexString(RandomSecret());

  if (!flags.pool.dir.empty()) {
    KVTARN_TRY(Resolve(flags.pool));
  }
  const std::vector<std::string> tokens = net::Identity{.token = flags.pool.token}.Tokens();
  if (tokens.empty() || !Credential::Parse(tokens.front()).scope.empty()) {
    return absl::InvalidArgumentError(
        "give the pool's own token, with --token-file, or with the --dir of a pool that was started with "
        "one");
  }
  const Scope scope = flags.monitor        ? Scope{Scope::Level::kMonitor}
                      : flags.read.empty() ? Scope{Scope::Level::kWrite, flags.write}
                                           : Scope{Scope::Level::kRead, flags.read};
  for (const std::string& name_space : scope.name_spaces) {
    if (name_space.empty() || name_space.find('\n') != std::string::npos) {
      return absl::InvalidArgumentError("a token's namespace must not be empty or hold a line break");
    }
  }
  return Credential::Derive(tokens.front(), scope.ToText()).ToToken();
}

}  // namespace

void AddTokenCommand(Command& kvtarn) {
  Command& token = kvtarn.Subcommand("token", "Print a new pool token, or a narrower one derived from it");
  auto& flags = token.Keep<TokenFlags>();
  token.Add("--new", flags.fresh, "A random token for a pool");
  token.Add("--read", flags.read, "A client token that reads this namespace; a final * matches any ending")
      .Shown("NAMESPACE");
  token.Add("--write", flags.write, "A client token that reads, writes, removes and clears it")
      .Shown("NAMESPACE");
  token.Add("--monitor", flags.monitor, "A token for status and metrics only");
  token.Add("--dir", flags.pool.dir, "Take the pool's token from the folder of `kvtarn up`").Shown("DIR");
  AddTokenFlags(token, flags.pool.token);
  token.Run([&flags] {
    const absl::StatusOr<std::string> made = MakeToken(flags);
    if (made.ok()) std::cout << *made << '\n';
    return made.status();
  });
}

}  // namespace kvtarn::cli
