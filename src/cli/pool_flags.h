// How a command is told which pool to talk to, and with what token.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "cli/command.h"
#include "meta/control/gateway.h"
#include "net/identity.h"

namespace kvtarn::cli {

// --token and --token-file, or their variables. Either leaves the secret itself in `token`.
void AddTokenFlags(Command& command, std::string& token, std::string* token_file = nullptr);

// For a server or a new pool that has no token: fails if a token's variable is there but empty, as when the
// command that should have filled it has failed.
absl::Status CheckNoTokenWasMeant();

// --tls-dir, or its variable.
void AddTlsFlag(Command& command, std::string& tls_dir);

// --etcd, and --etcd-tls-dir. Call CheckEtcd once they are parsed.
void AddEtcdFlags(Command& command, meta::EtcdAccess& etcd);
absl::Status CheckEtcd(const meta::EtcdAccess& etcd);

// One HOST:PORT or more, separated by commas.
Option& AddAddressList(Command& command, std::string name, std::string& addresses, std::string help);

struct PoolFlags {
  std::string dir;
  std::string address;  // Of metadata servers, separated by commas.
  std::string token;
  std::string token_file;  // If the token came from one, which is then followed.
  std::string tls_dir;

  net::Identity identity() const { return {.token = token, .token_file = token_file, .tls_dir = tls_dir}; }
  bool names_a_pool() const { return !dir.empty() || !address.empty(); }
};

// --dir, --address, and the flags of the token and of TLS.
void AddPoolFlags(Command& command, PoolFlags& flags);

struct KeyFlags {
  std::string bytes;  // Until it is resolved, as it was typed.
  bool hex = false;
  std::string name_space = "default";
};

// KEY, --hex and --namespace.
void AddKey(Command& command, KeyFlags& key);
absl::Status Resolve(KeyFlags& key);
bool IsHex(const std::string& text);

// Fills in `address` from the folder, if one was named, and the credentials too unless they were given.
absl::Status Resolve(PoolFlags& flags);

}  // namespace kvtarn::cli
