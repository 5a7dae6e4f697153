// How a command is told which pool to talk to, and with what token.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "cli/command.h"

namespace kvtarn::cli {

// --token and --token-file, or their variables. Either leaves the secret itself in `token`.
void AddTokenFlags(Command& command, std::string& token, std::string* token_file = nullptr);

// One HOST:PORT or more, separated by commas.
Option& AddAddressList(Command& command, std::string name, std::string& addresses, std::string help);

struct PoolFlags {
  std::string dir;
  std::string address;  // Of metadata servers, separated by commas.
  std::string token;

  bool names_a_pool() const { return !dir.empty() || !address.empty(); }
};

// --dir, --address and the token's flags.
void AddPoolFlags(Command& command, PoolFlags& flags);

// KEY and --namespace.
void AddKey(Command& command, std::string& key, std::string& name_space);

// Fills in `address` from the folder, if one was named, and `token` too unless one was given.
absl::Status Resolve(PoolFlags& flags);

}  // namespace kvtarn::cli
